#pragma once

#include <chrono>
#include <list>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "client/archive.hpp"
#include "comove/step.pb.h"

namespace comove::risk {

/// What the log's steps say of the time of a stop, on an earlier day. Results would not do, since
/// some are never computed.
struct EarlierDay {
  std::chrono::days ago{};
  /// That time: so many days before the stop, by the market's clocks.
  Version then;
  /// There were quotes within kLongestOverrun before that time.
  bool was_open = false;
  /// Prices still moved just after that time, and after the leeway too.
  bool outlasted = false;
  bool went_on = false;
  /// The first version with quotes, after those that only follow the last quote before then.
  Version next;
};

/// A closing auction, or the last stragglers, may take this much longer than on another day.
inline constexpr std::chrono::seconds kLongestOverrun = 15min;

/// How much a market's close may vary from day to day, or how much later it may open.
inline std::chrono::seconds leeway(std::chrono::seconds step) { return 1min + step; }

/// A session that opens late on a Sunday in UTC is a Monday's.
bool is_weekend(Version time);

/// The days to be asked about for a stop whose last step has that `usual`. Only their
/// first two fields are set.
std::vector<EarlierDay> days_before(Version stop, const wire::Usual& usual);

/// If prices usually stop moving at this time, the version at which they usually move again.
/// spec/api.md has the rule.
std::optional<Version> usual_opening(Version stop, std::span<const EarlierDay> days,
                                     const wire::Usual& usual, std::chrono::seconds step);

/// Reads from the log whether the market's latest stop is its usual close.
class Closes {
 public:
  /// A log that takes longer says nothing, so the owners are told.
  static constexpr Duration kPatience = 5s;

  struct Finding {
    Version stop;
    /// Empty if that is no usual close.
    std::optional<Version> opens;
  };

  Closes(Env& env, const Cluster& cluster, std::string_view name)
      : env_(env), archive_(env, cluster, name, kPatience) {}

  /// `newest` is the last version that has been sealed. Empty while the log is being read: ask
  /// again.
  std::optional<Finding> latest(const wire::Settings& settings, Version newest);

 private:
  /// One answer serves all the rules that a stop interrupts.
  static constexpr Duration kLifetime = 15s;

  void read_day(EarlierDay& day, std::chrono::seconds step, std::chrono::seconds tail);
  Archive::Done count_down(std::chrono::seconds step);

  Env& env_;
  Archive archive_;
  Version newest_;
  std::optional<Instant> asked_at_;
  Version stop_;
  wire::Usual usual_;
  std::vector<EarlierDay> days_;
  int unanswered_ = 0;
  std::optional<Finding> finding_;
  std::list<Handle> queries_;
};

}  // namespace comove::risk
