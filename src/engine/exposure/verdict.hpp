// What becomes of one rule, for one book, at one version.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "comove/risk.pb.h"

namespace comove::risk {

/// Why a rule has not been checked.
struct Reason {
  enum class Kind : std::uint8_t {
    /// These three pass by themselves, and an owner gets one notice of them for all rules. The
    /// first two may be a market's usual close, with no quotes or with a few.
    kSilence,
    kClosed,
    kOutage,
    /// Somebody may have to act, so each rule tells of each.
    kFault,
    /// The same, and the rule has lost what it watched, so nothing that it has raised lasts.
    kLoss
  };
  /// Of a rule on every book: how much of it meets this together.
  enum class Extent : std::uint8_t { kRule, kShard, kBook };

  bool is_outage() const { return kind <= Kind::kOutage; }
  bool may_be_close() const { return kind < Kind::kOutage; }
  bool operator==(const Reason&) const = default;

  /// As owners are told it, and as it is stored.
  std::string_view text;
  Kind kind;
  Extent extent;
};

namespace reasons {
using enum Reason::Kind;
using enum Reason::Extent;

inline constexpr Reason kStale{"stale", kSilence, kRule};
inline constexpr Reason kNoQuotes{"no quotes", kSilence, kRule};
inline constexpr Reason kMarketClosed{"market closed", kClosed, kRule};
inline constexpr Reason kBackfill{"backfill", kOutage, kRule};
inline constexpr Reason kRestored{"restored", kOutage, kRule};
inline constexpr Reason kSkipped{"skipped", kOutage, kShard};
inline constexpr Reason kBehind{"behind", kOutage, kShard};
inline constexpr Reason kWarmingUp{"warming up", kOutage, kShard};
inline constexpr Reason kWindowTooShort{"window too short", kFault, kRule};
inline constexpr Reason kTooFewSteps{"too few steps", kFault, kRule};
inline constexpr Reason kNoFactors{"no factors", kFault, kRule};
inline constexpr Reason kUndelivered{"too many undelivered", kFault, kRule};
inline constexpr Reason kTooManyBooks{"too many books", kFault, kBook};
inline constexpr Reason kBookUnreadable{"book unreadable", kFault, kBook};
inline constexpr Reason kNoDeviation{"no deviation", kFault, kBook};
inline constexpr Reason kTooManyBreaches{"too many breaches", kFault, kBook};
inline constexpr Reason kNoSuchView{"no such view", kLoss, kRule};
inline constexpr Reason kNoSuchBook{"no such book", kLoss, kRule};
inline constexpr Reason kSignInEnded{"sign-in ended", kLoss, kRule};
inline constexpr Reason kTokenEnded{"token ended", kLoss, kRule};
inline constexpr Reason kNoOwner{"no owner", kLoss, kRule};

/// The kind of the reason with that text, but kFault for a loss.
constexpr Reason::Kind kind_of(std::string_view text) {
  for (const Reason& each :
       {kStale, kNoQuotes, kMarketClosed, kBackfill, kRestored, kSkipped, kBehind, kWarmingUp}) {
    if (each.text == text) return each.kind;
  }
  return kFault;
}
constexpr bool is_outage(std::string_view text) { return kind_of(text) <= kOutage; }
constexpr bool may_be_close(std::string_view text) { return kind_of(text) < kOutage; }
}  // namespace reasons

/// There is no default, so no path can say nothing and be taken for a pass.
class [[nodiscard]] Verdict {
 public:
  using Alerts = std::vector<wire::Alert>;

  /// It has passed or is breached, as its state says. `alerts` are the news.
  static Verdict checked(Alerts alerts) { return {std::nullopt, std::move(alerts)}; }
  /// `alerts` are what is known all the same.
  static Verdict not_checked(Reason because, Alerts alerts = {}) {
    return {because, std::move(alerts)};
  }

  std::optional<Reason> not_checked_because;
  Alerts alerts;

 private:
  Verdict(std::optional<Reason> because, Alerts news)
      : not_checked_because(because), alerts(std::move(news)) {}
};

}  // namespace comove::risk
