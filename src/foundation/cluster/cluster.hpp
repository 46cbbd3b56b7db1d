#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "cluster/site.hpp"
#include "comove/settings.pb.h"
#include "runtime/link.hpp"
#include "wire/format.hpp"

namespace comove {

enum class RoleKind { kGateway, kCorrelator, kRelay, kSearcher, kJudge, kPublisher };

inline constexpr std::array kRoles{RoleKind::kGateway, RoleKind::kCorrelator,
                                   RoleKind::kRelay,   RoleKind::kSearcher,
                                   RoleKind::kJudge,   RoleKind::kPublisher};

std::string_view to_string(RoleKind role);

/// Throws Error, listing the roles, for any other word.
RoleKind parse_role(std::string_view name);

/// "relay-1" for the relay of rank 0, and "tokyo-gateway-1" for a site's first gateway.
std::string node_name(RoleKind role, std::size_t rank, std::string_view site = {});

/// Throws Error unless `host` is written as a DNS name or an IP address that others can dial.
void require_host(const std::string& host);

/// Throws Error unless a zone can have this name.
void require_zone_name(const std::string& name);

/// Whether `host` is localhost, ::1 or in 127.0.0.0/8. It resolves nothing.
bool is_loopback(const std::string& host);

inline constexpr std::uint32_t kMaxFanOut = 1024;

struct NodeSpec {
  std::string name;
  RoleKind role = RoleKind::kGateway;
  /// Its host also tells which nodes share a machine.
  Address address;
  /// A publisher's port for screens.
  std::uint16_t http_port = 0;
  /// The port for metrics and health checks, or 0 for none.
  std::uint16_t metrics_port = 0;
  /// How many searchers a searcher node runs, as threads that share one copy of each graph.
  std::uint32_t searchers = 1;
  /// For a gateway, the site whose log it keeps. Empty for the main log.
  std::string site;
  /// The machines of a zone, such as a data centre, may fail together. Empty if none was given.
  std::string zone;

  bool operator==(const NodeSpec&) const = default;
};

/// Every address that the node listens on.
std::vector<Address> listeners(const NodeSpec& node);

inline constexpr std::uint32_t kMaxStripes = 1024;
/// A correlator has up to eight threads, and needs some slack.
inline constexpr std::uint32_t kMaxStripeCores = 5;

/// Choices that affect time and cost but never a window's values. file_keys.hpp lists their keys.
struct Tuning {
  /// The pair matrix is cut into this many stripes. Correlator i computes stripe i % stripes.
  std::uint32_t stripes = 1;
  /// A stripe may hold as many pairs as this many cores keep up with.
  std::uint32_t stripe_cores = 1;
  /// The most children that a relay is assigned.
  std::uint32_t fan_out = 16;
  /// About how long a judge searches a new graph of 4,000 instruments. It searches a larger one
  /// for longer (farm/schedule.hpp).
  Duration search_budget = 3ms;
  /// How long after the searchers' reports are due a root relay waits for those it has not heard.
  Duration report_wait = 180ms;
  /// The share of a core that a searcher may use.
  double search_duty = 0.25;
  Duration election_timeout = 150ms;
  /// The log gives up its oldest quotes beyond this many bytes, and keeps their steps and results.
  /// Here and below, 0 sets no limit.
  std::uint64_t retention_quote_bytes = 0;
  /// It also gives up those that are older than this.
  std::uint32_t retention_quote_days = 0;
  /// The log drops its oldest files beyond this many bytes, with the steps and results in them.
  std::uint64_t retention_bytes = 0;
  /// It also drops those that are older than this.
  std::uint32_t retention_days = 0;
};

/// What a cluster that listens beyond loopback authenticates with. A client holds only the
/// authority and its own token; the other fields are then empty.
struct Credentials {
  /// PEM text. With no authority there is no TLS and no token is checked.
  std::string authority;
  std::string certificate;
  std::string private_key;
  std::string node_token;
  std::string feed_token;
  std::string view_token;
  /// The path of the file that describes single sign-on, if there is one. Only publishers read it.
  std::string sign_on_file;
  /// Where the first three came from, if from files. Certificates reads those again.
  std::string authority_file;
  std::string certificate_file;
  std::string private_key_file;

  bool secured() const { return !authority.empty(); }
};

/// What the cluster file declares of the machines. It bounds the slots.
struct Machines {
  /// By host. One that is not listed is taken to have enough.
  std::map<std::string, unsigned> memory_gb;
  /// The publishers keep memory for this many screens.
  std::uint32_t screens = 0;
};

/// The cluster file. There is no master: every assignment follows from this.
struct Cluster {
  /// Random. It keeps nodes, clients and data folders of different clusters apart.
  std::string id;
  /// The settings that a new log starts with. After that the log's own are in force.
  wire::Settings settings;
  Tuning tuning;
  Credentials credentials;
  std::vector<NodeSpec> nodes;
  /// The text of the optional file of names and sectors, whose header is symbol,name,sector.
  std::string names_csv;
  std::vector<Site> sites;
  /// The site whose log is meant by "the gateways" and "the log", or empty for the main log. So
  /// whatever runs, feeds or reads a log does the same for a site, given at_site().
  std::string site;
  Machines machines;
  /// Those of the program that has read the file. The file does not hold them.
  wire::Formats formats = wire::own_formats();
  /// Lets a test fill the catalog's rooms: each byte counts so many times. It is in no file.
  std::size_t catalog_weight = 1;

  /// The same cluster with `site` set. Throws Error, listing the sites, if there is no such one.
  Cluster at_site(std::string_view name) const;
  /// The same, at the site that stores this feed line.
  Cluster for_line(std::string_view line) const { return at_site(site_of(sites, line)); }
  std::string log_id() const { return log_id_of(id, site); }
  /// The settings of this log, if `main` are those of the main log.
  wire::Settings own_settings(const wire::Settings& main) const;

  /// In file order, as are addresses(). Of the gateways, only those of this log.
  std::vector<const NodeSpec*> with_role(RoleKind role) const;
  std::vector<Address> addresses(RoleKind role) const;

  /// Throws Error if there is no such node.
  const NodeSpec& node(std::string_view name) const;

  /// The node's place among those with its role.
  std::size_t rank(const NodeSpec& node) const;

  /// The most instruments whose sums the correlators can hold under these settings, and that fit
  /// the declared memory through a market crash. At least 1.
  std::uint32_t max_instruments(const wire::Settings& views) const;

  /// Throws Error, with the remedy, if that is fewer than `instruments`.
  void require_room(std::uint32_t instruments, const wire::Settings& views) const;

  /// The greeting of caller `name`, with the strongest token held.
  wire::Hello hello(std::string_view name, wire::Hello::Purpose purpose) const;
};

/// What founds a log that has a single gateway. `site` is empty for the main log.
std::string founding_command(std::string_view file, std::string_view site);

/// Where a browser finds a publisher's screen.
std::string screen_url(const Cluster& cluster, const NodeSpec& publisher);

}  // namespace comove
