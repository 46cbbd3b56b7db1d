#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <stop_token>
#include <string>

#include "catalog/catalog.hpp"
#include "risk/alert_log.hpp"
#include "risk/post.hpp"

namespace comove::risk {

inline const std::string kDestinationPrefix = "destination/";

/// How far the destination has come by that record. Earlier alerts are not its own.
wire::Alerting::Delivery delivery_in(const wire::Alerting& alerting,
                                     const wire::CatalogEntry& destination);

/// The alerts that it has yet to take. Empty while pages are being read.
std::optional<AlertLog::Alerts> undelivered(AlertLog& log, const wire::Alerting::Delivery& delivery,
                                            std::size_t limit = SIZE_MAX);

/// Whether any of the record's destinations has yet to take it.
bool is_owed(const wire::Alert& alert, const wire::Alerting& alerting);

/// No undelivered alert is dropped. Their number is bounded thus: while more than kMostUndelivered
/// wait, a rule with more than kMostUndeliveredOfOne of them is not checked.
inline constexpr std::size_t kMostUndelivered = 65'536;
inline constexpr std::size_t kMostUndeliveredOfOne = 64;

/// The ids of such rules. Empty while pages are being read.
std::optional<std::set<std::string>> rules_to_hold(AlertLog& log, const wire::Alerting& alerting);

/// Sends each destination its recorded alerts, in order, until it has taken them. Each has a lane
/// of its own.
class Sender {
 public:
  static constexpr std::size_t kMostInOnePost = 256;
  static constexpr Duration kShortestPause = 100ms;
  static constexpr Duration kLongestPause = 2s;

  /// `on_sent` is called after each try.
  Sender(Env& env, std::string cluster, AlertLog& log, Transport transport,
         std::function<void()> on_sent);
  Sender(Sender&&) = delete;
  ~Sender() { stop_.request_stop(); }

  /// Starts the posts that are due.
  void send(const Catalog& catalog, const wire::Alerting& recorded, UnixNanos now);

  /// Brings the record's deliveries up to date.
  void report(const Catalog& catalog, wire::Alerting& next) const;

 private:
  struct Route {
    /// Of the destination's entry.
    std::uint64_t revision = 0;
    std::uint64_t through = 0;
    /// Of the last try, if there has been one.
    std::optional<std::string> error;
    /// A failure halves it, in case the post was too large or took too long.
    std::size_t batch = kMostInOnePost;
    Duration pause{};
    Instant due;
    bool is_busy = false;
    std::unique_ptr<Lane> lane;
  };

  void post(Route& route, const wire::Destination& destination, const AlertLog::Alerts& alerts,
            UnixNanos now);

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
