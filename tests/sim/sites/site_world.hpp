#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/feed_client.hpp"
#include "sim/sites/site_audit.hpp"
#include "sim/world/world.hpp"

namespace comove::sim {

struct LinePlan {
  FeedOptions options;
  /// How far behind the clock its quotes are stamped.
  Duration lag{};
  /// It sends history from this long ago, at once, before it goes live.
  Duration history{};
  /// Beside its own symbols and some that every line quotes, it has ever new ones.
  bool churns = false;
  /// It never goes live, and sends only what the test gives it.
  bool stays_past = false;
  /// The log that its cluster file gives the line to, if that is not the one that its name gives.
  std::optional<std::string> log;
  /// Where it runs, if not on the machine of the line's name.
  std::string machine;
};

/// Sends a few quotes every 10 ms while `quoting`. No two quotes of a world have the same time.
class SiteProducer {
 public:
  SiteProducer(World& world, Env& env, const Cluster& cluster, LinePlan plan, SentRun& run,
               int serial);

  void send(UnixNanos time, const std::string& symbol);
  /// Stops quoting, and ends the line cleanly.
  void end();
  FeedClient& client() { return client_; }
  bool has_ended() const { return has_ended_; }

  bool quoting = true;

 private:
  void quote_at(UnixNanos time);

  World& world_;
  LinePlan plan_;
  Cluster cluster_;
  SentRun& run_;
  int serial_;
  bool has_ended_ = false;
  FeedClient client_;
  Handle ticker_;
};

/// A main log and the sites "east" and "west", with three gateways each, and their producers. The
/// roles behind the main log see only its steps, so they are left out.
class SiteWorld {
 public:
  static inline const std::vector<std::string> kLogs{"", "east", "west"};

  /// Without `gives_lines`, the sites run and the main log stores every line. The gateways speak
  /// `formats` at first.
  explicit SiteWorld(std::uint64_t seed, const std::function<void(wire::Settings&)>& adjust = {},
                     bool gives_lines = true, wire::Formats formats = wire::own_formats());
  ~SiteWorld();

  /// Starts a run of a line, on a machine of the line's name.
  SiteProducer& run(const LinePlan& plan);
  SiteProducer& produce(const std::string& line) { return run({.options = {.line = line}}); }
  void kill_producer(const std::string& line);

  /// The hosts of a log's gateways, and that of its leader or empty text.
  std::vector<std::string> hosts(const std::string& site) const;
  std::string leader(const std::string& site) const;
  wire::NodeStatus status(const std::string& host) const;

  /// Restarts the main log's gateways with a cluster file that lists the sites.
  void list_sites();

  /// Restarts a site's gateways with a cluster file that gives it those lines. No other file does.
  void give_lines(const std::string& site, const std::vector<std::string>& lines);

  /// Restarts a site's gateways with a cluster file that has those sites.
  void give_sites(const std::string& site, const std::vector<Site>& all);

  /// Restarts a site's gateways with that `retention_bytes`.
  void limit(const std::string& site, std::uint64_t bytes);

  /// Restarts a gateway with a release that speaks those formats.
  void install(const std::string& host, wire::Formats formats);

  /// Ends a line as `comove retire` does.
  void retire(const std::string& line, const std::optional<std::string>& log = {});

  /// Nothing passes between the site and the main log, until the network is healed.
  void cut_off(const std::string& site);
  void propose(const wire::Settings& settings);

  using Backup = std::map<std::string, DiskImage>;
  Backup back_up(const std::string& site);
  /// Stops the log's producers and gateways, and starts the gateways from the backup. What they had
  /// stored since is kept for the audit.
  void restore(const std::string& site, const Backup& backup);
  /// As `comove gateways found`.
  void found(const std::string& site);
  /// As restore() with empty disks, on which a new log is founded.
  void wipe(const std::string& site);

  /// Runs until the true time is `offset` after a whole second, at least a second from now.
  void run_to_next_close(Duration offset) { world.run_for(2s - world.elapsed() % 1s + offset); }
  Version now() const { return std::chrono::floor<std::chrono::seconds>(world.true_time()); }

  std::vector<wire::Record> read_log(const std::string& site);
  /// The main log's steps, by version.
  std::map<Version, wire::Step> steps();

  /// Ends the lines, lets everything arrive, and reads all logs.
  const SiteHistory& finish();

  Cluster cluster;
  World world;
  SiteHistory history;

 private:
  struct Node;

  std::map<std::string, Cluster> views_;
  std::map<std::string, wire::Formats> installed_;
  std::map<std::string, std::weak_ptr<Node>> nodes_;
  std::map<std::string, std::weak_ptr<SiteProducer>> producers_;
};

}  // namespace comove::sim
