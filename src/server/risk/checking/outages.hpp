#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.hpp"
#include "comove/risk.pb.h"
#include "risk/checking/closes.hpp"
#include "risk/checking/progress.hpp"
#include "risk/checking/trading_hours.hpp"

namespace comove::risk {

/// With an owner's name.
inline const std::string kOutagePrefix = prefix_of(KeyKind::kOutage);

/// Whether it only tells that an earlier alert is over.
inline bool is_an_end(const wire::Alert& alert) {
  return alert.kind() == wire::Alert::ENDED || alert.kind() == wire::Alert::RESUMED;
}

/// As lasts(), also for the notice of an outage.
bool still_holds(const wire::Alert& alert, const Catalog& catalog);

/// Whether the owner has been told of no outage, since the market has closed as usual.
bool is_excused(const std::string& owner, const Catalog& catalog);

/// Makes one notice for each owner of the interruptions that will pass by themselves, such as those
/// of a feed that stops, and none of a market's usual close. It folds them into the catalog's
/// entries, reviews those, and tells the owners.
class Outages {
 public:
  /// Rules that are interrupted this soon after a notice are part of its outage.
  static constexpr Duration kJoinTime = 30s;

  /// The entries that one change writes, by owner. An empty one is removed.
  using Draft = std::map<std::string, std::optional<wire::Outage>>;

  /// The references outlive this.
  Outages(Env& env, const Cluster& cluster, std::string_view name,
          const Evaluation::Sources& sources, const Progress& progress)
      : catalog_(sources.catalog),
        rules_(sources.rules),
        market_(sources.market),
        progress_(progress),
        closes_(env, cluster, name),
        hours_(env, cluster, name) {}

  /// Takes such interruptions, and their ends, out of the alerts.
  void fold(std::vector<wire::Alert>& alerts, UnixNanos now, Draft& draft) const;

  /// Adds the notices that are due, and the ends of those that are over. It leaves the draft's
  /// owners for the next time, unless they are only to be told. So it does with all, unless all
  /// that has been found `is_whole` in the entries and the draft. It adds at most `most` owners to
  /// the draft.
  void review(std::vector<wire::Alert>& alerts, UnixNanos now, bool is_whole, std::size_t most,
              Draft& draft);

 private:
  enum class Decision : std::uint8_t { kWait, kClosed, kTell };

  wire::Outage& entry_of(const std::string& owner, Draft& draft) const;
  const std::set<std::string>& rules_of(const std::string& owner) const;
  /// Notes an interruption for the owners of rules in shards that lag, up to `most` in the draft.
  void note_lags(UnixNanos now, std::size_t most, Draft& draft);
  /// Whether the state of one of the owner's rules tells of an outage from that version or later.
  bool has_witness(const std::string& owner, std::int64_t from);
  /// Whether the shards of the owner's rules are past what has been told.
  bool has_passed(const std::string& owner, const wire::Outage& outage, UnixNanos now) const;
  /// Whether each of the owner's rules is known to be checked again, or stopped for another reason.
  bool is_over(const std::string& owner, const wire::Outage& outage, UnixNanos now);
  /// The same, where a usual close is such a reason.
  bool is_over_but_for_a_close(const std::string& owner, const wire::Outage& outage,
                               UnixNanos now) const;
  /// Sets the outage's `opens` for a usual close.
  Decision judge(wire::Outage& outage);
  /// The same for one in which a few instruments go on, for as long as it lasts.
  Decision judge_by_hours(wire::Outage& outage);
  Decision judge_close(const std::string& owner, wire::Outage& outage, UnixNanos now);

  const Catalog& catalog_;
  const Rules& rules_;
  const LiveMarket& market_;
  const Progress& progress_;
  Closes closes_;
  TradingHours hours_;
  UnixNanos lags_noted_at_;
  /// By owner, the rule that has_witness() has last found.
  std::map<std::string, std::string> witnesses_;
  /// By owner: when the market was first seen to go on after what looked like its close.
  std::map<std::string, UnixNanos> reopened_at_;
};

}  // namespace comove::risk
