#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <string_view>

#include "client/archive.hpp"
#include "comove/step.pb.h"

namespace comove::risk {

/// Reads from the log whether the whole market usually trades at some time. Where a few instruments
/// go on all night, neither the last step of a day nor the first of the next tells that.
class TradingHours {
 public:
  /// All who ask within this time share an answer.
  static constexpr std::chrono::seconds kGrain = 30s;
  /// A market is trading if it is open at so many steps for each at which only a few move.
  static constexpr int kOpenForFew = 4;
  /// Prices that come once a minute stand still for less than this.
  static constexpr std::chrono::seconds kLongestStillness = 70s;

  enum class Usually : std::uint8_t { kOpen, kClosed, kUnknown };
  struct Finding {
    Usually market = Usually::kUnknown;
    /// When the next market day would begin.
    Version next_day;
  };

  TradingHours(Env& env, const Cluster& cluster, std::string_view name);

  /// By the like earlier days, at that time or up to kGrain later. `newest` is a recent
  /// version with a step. Empty while the log is being read: ask again.
  std::optional<Finding> at(Version time, Version newest, std::chrono::seconds step);

 private:
  /// A few steps of an earlier day.
  struct Sample {
    int open = 0;
    int with_few_moves = 0;

    bool is_trading() const { return open > 0 && open >= kOpenForFew * with_few_moves; }
  };
  struct Day {
    /// Whether the log goes back so far.
    bool is_known = false;
    bool has_traded = false;
  };
  struct Probe {
    Instant asked_at;
    wire::Usual usual;
    std::list<Day> days;
    int unanswered = 1;
    bool has_failed = false;
    std::list<Handle> queries;
  };

  void read_days(Version time, std::chrono::seconds step, Probe& probe);
  void read_day(Version then, std::chrono::seconds step, Day& day, Probe& probe);
  /// Counts the probe down instead if the read fails.
  void read_sample(Version from, Version end, Probe& probe, std::function<void(Sample)> take);
  static Archive::Done count_down(Probe& probe);

  Env& env_;
  Archive archive_;
  std::map<Version, Probe> probes_;
};

}  // namespace comove::risk
