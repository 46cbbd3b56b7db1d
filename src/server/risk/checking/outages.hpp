#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog.hpp"
#include "comove/risk.pb.h"
#include "risk/checking/closes.hpp"
#include "risk/checking/live_market.hpp"

namespace comove::risk {

/// With an owner's name.
inline const std::string kOutagePrefix = prefix_of(KeyKind::kOutage);

/// Whether it only tells that an earlier alert is over.
inline bool is_an_end(const wire::Alert& alert) {
  return alert.kind() == wire::Alert::ENDED || alert.kind() == wire::Alert::RESUMED;
}

/// As lasts(), also for the notice of an outage.
bool still_holds(const wire::Alert& alert, const Catalog& catalog);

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
  Outages(Env& env, const Cluster& cluster, std::string_view name, const Catalog& catalog,
          const LiveMarket& market)
      : catalog_(catalog), market_(market), closes_(env, cluster, name) {}

  /// Takes such interruptions, and their ends, out of the alerts.
  void fold(std::vector<wire::Alert>& alerts, UnixNanos now, Draft& draft) const;

  /// Adds the notices that are due, and the ends of those that are over. It leaves the draft's
  /// owners for the next time, unless they are only to be told. So it does with all, unless all
  /// that has been found `is_whole` in the entries and the draft.
  void review(std::vector<wire::Alert>& alerts, UnixNanos now, bool is_whole, Draft& draft);

 private:
  /// Of an owner's rules in an outage, the one that was interrupted last.
  struct Witness {
    std::string rule;
    std::int64_t from = 0;
  };
  enum class Verdict : std::uint8_t { kWait, kClosed, kTell };

  wire::Outage& entry_of(const std::string& owner, Draft& draft) const;
  wire::RuleState recorded_state(const std::string& rule) const;
  /// The first version that the rule has missed in an outage, or 0.
  std::int64_t missed_from(const std::string& rule) const;
  void find_witnesses();
  /// Sets the outage's `opens` for a usual close.
  Verdict judge(wire::Outage& outage);
  Verdict judge_close(const std::string& owner, wire::Outage& outage, UnixNanos now);
  void address(std::vector<wire::Alert>& notices, Draft& draft) const;

  const Catalog& catalog_;
  const LiveMarket& market_;
  Closes closes_;
  /// By owner.
  std::map<std::string, Witness> witnesses_;
  /// By owner: when the market was first seen to go on after what looked like its close.
  std::map<std::string, UnixNanos> reopened_at_;
};

}  // namespace comove::risk
