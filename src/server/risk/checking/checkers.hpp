#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <string_view>

#include "client/catalog_client.hpp"
#include "risk/checking/shard_of.hpp"

namespace comove::risk {

inline const std::string kCheckerPrefix = prefix_of(KeyKind::kChecker);

/// The shards that fall to `name`, if these publishers share them. The shares are even, and few
/// shards move as one comes or goes.
ShardSet share_of(std::string_view name, std::span<const std::string> names);

/// Tells the other publishers that this one can check rules, and finds out which of them can.
///
/// Each writes an entry at every beat. Another counts as gone once several of our own beats have
/// been logged with none of its. So no clock is compared, and an outage of the log deposes nobody.
/// It only decides who should try for which shard: leases keep the answers right.
class Checkers {
 public:
  /// It is no whole part of a second, so as to meet few closes.
  static constexpr Duration kBeatPeriod = 290ms;
  static constexpr int kMissedBeats = 4;
  /// After this many beats in a row, it may take shards from those that still check them.
  static constexpr int kSteadyBeats = 8;

  /// It beats while `is_able`. `on_beat` is called as each is logged.
  Checkers(Env& env, CatalogClient& catalog, std::string name, std::function<bool()> is_able,
           std::function<void()> on_beat);

  /// It is empty unless we are beating.
  ShardSet share() const { return share_; }
  bool is_there(const std::string& name) const;
  /// Whether our last beat is so recent that nobody can have taken us for gone, and that our copy
  /// of the catalog is as recent.
  bool is_current() const { return env_.now() < current_until_; }
  /// The cluster's time at our last beat.
  UnixNanos now() const { return beaten_at_; }
  /// In a row, up to kSteadyBeats.
  int beats() const { return beats_; }
  bool is_steady() const { return beats_ >= kSteadyBeats; }

 private:
  struct Peer {
    std::uint64_t revision = 0;
    int missed = 0;
  };

  void beat();
  void take(const wire::CatalogOutcome& outcome);

  Env& env_;
  CatalogClient& catalog_;
  std::string name_;
  std::function<bool()> is_able_;
  std::function<void()> on_beat_;
  std::map<std::string, Peer> peers_;
  ShardSet share_;
  int beats_ = 0;
  UnixNanos beaten_at_;
  Instant current_until_ = Instant::min();
  Duration round_trip_{};
  Handle next_;
};

}  // namespace comove::risk
