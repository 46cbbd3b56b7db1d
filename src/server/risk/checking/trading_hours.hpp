#pragma once

#include <chrono>
#include <cstdint>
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
  struct Day {
    /// Whether the log goes back so far.
    bool is_known = false;
    int open = 0;
    int with_few_moves = 0;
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
  static Archive::Done count_down(Probe& probe);

  Env& env_;
  Archive archive_;
  std::map<Version, Probe> probes_;
};

}  // namespace comove::risk
