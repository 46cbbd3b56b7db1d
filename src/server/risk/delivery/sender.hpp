#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <stop_token>
#include <string>

#include "catalog/catalog.hpp"
#include "risk/checking/rules.hpp"
#include "risk/delivery/alert_log.hpp"
#include "risk/delivery/firing.hpp"

namespace comove::risk {

inline const std::string kDestinationPrefix = prefix_of(KeyKind::kDestination);

/// How far the destination has come by that record. Earlier alerts are not its own.
wire::Alerting::Delivery delivery_in(const wire::Alerting& alerting,
                                     const wire::CatalogEntry& destination);

/// The alerts that it has yet to take. Empty while pages are being read.
std::optional<AlertLog::Alerts> undelivered(AlertLog& log, const wire::Alerting::Delivery& delivery,
                                            std::size_t limit = SIZE_MAX);

/// Whether any of the record's destinations has yet to take it.
bool is_owed(const wire::Alert& alert, const wire::Alerting& alerting);

/// No undelivered alert is dropped. Their number is bounded thus: while more than kMostUndelivered
/// wait, an owner may have an equal share of that. Of one who has more, no rule is checked that
/// sends to a destination that fails and has yet to take more than kMostUndeliveredOfOne of theirs.
/// One that is only slow counts as failing beyond kMostUndeliveredInABurst.
inline constexpr std::size_t kMostUndelivered = 65'536;
inline constexpr std::size_t kMostUndeliveredInABurst = 4 * kMostUndelivered;
inline constexpr std::size_t kMostUndeliveredOfOne = 64;

/// Such owners and destinations. Empty while pages are being read.
std::optional<Backlogs> backlogs_in(AlertLog& log, const wire::Alerting& alerting);

/// Sends each destination its recorded alerts, in order, until it has taken them. Each has a lane
/// of its own.
class Sender {
 public:
  static constexpr std::size_t kMostInOnePost = 256;
  static constexpr std::size_t kMostBytesInOnePost = 512 << 10;
  static constexpr Duration kShortestPause = 100ms;
  static constexpr Duration kLongestPause = 2s;
  static constexpr Duration kLongestPauseForOverload = 30s;

  /// `on_sent` is called after each try.
  Sender(Env& env, std::string cluster, AlertLog& log, Transport transport,
         std::function<void()> on_sent);
  Sender(Sender&&) = delete;
  ~Sender() { stop_.request_stop(); }

  /// Starts the posts that are due.
  void send(const Catalog& catalog, const wire::Alerting& recorded, UnixNanos now);

  /// Whether an Alertmanager has yet to hear of an end.
  bool has_duties() const;

  /// Another publisher sends for now.
  void pause();

  /// Brings the record's deliveries up to date.
  void report(const Catalog& catalog, wire::Alerting& next) const;

 private:
  struct Route {
    /// Of the destination's entry.
    std::uint64_t revision = 0;
    std::uint64_t through = 0;
    /// Of the last try, if there has been one.
    std::optional<std::string> error;
    /// The revision that has answered that it is gone.
    std::uint64_t gone_in = 0;
    /// Of an Alertmanager, once it is known what other publishers have sent it.
    std::optional<Firing> firing;
    /// The most alerts in the next post. One that has failed goes again as it was, or else its
    /// half.
    std::size_t batch = kMostInOnePost;
    Duration pause{};
    Instant due;
    bool is_busy = false;
    std::unique_ptr<Lane> lane;
  };

  void send_to(Route& route, const wire::CatalogEntry& entry, const Catalog& catalog,
               const wire::Alerting& recorded, UnixNanos now);
  std::optional<Firing> recall(const wire::Alerting::Delivery& delivery, const Catalog& catalog,
                               UnixNanos now);
  void page(Route& route, const wire::Destination& destination, const AlertLog::Alerts& alerts,
            Firing::Round repeats, UnixNanos now);
  /// `make` is called on the lane. `size` is how many alerts the post has, and `on_taken` is called
  /// if it is taken.
  void post(Route& route, std::function<Post()> make, std::size_t size,
            std::function<void()> on_taken);

  Env& env_;
  std::string cluster_;
  AlertLog& log_;
  Transport transport_;
  std::function<void()> on_sent_;
  std::stop_source stop_;
  /// By the destination's key.
  std::map<std::string, Route> routes_;
};

}  // namespace comove::risk
