#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/catalog_client.hpp"
#include "risk/checking/checkers.hpp"
#include "risk/checking/evaluation.hpp"
#include "risk/checking/recorder.hpp"
#include "risk/checking/shard_rules.hpp"
#include "risk/delivery/sender.hpp"
#include "runtime/cluster_clock.hpp"

namespace comove::risk {

inline const std::string kAlertingKey = prefix_of(KeyKind::kAlerting);

/// Checks the rules of the shards whose leases its publisher holds, and logs what it finds. The
/// holder of shard 0 gives all alerts their ids, and sends them. It takes over the shards that fall
/// to it: at once if their holders are gone, and otherwise when it has what they need.
///
/// Each change is on the condition that its shards' leases are as our last change left them. So of
/// two that think they hold one, only one records. After any doubt it starts again from what is
/// recorded.
class Alerter {
 public:
  /// How often it records how far it has come. It is no whole second, so as to miss the next close.
  static constexpr Duration kProgressPeriod = 600ms;
  /// After so long a silence no takeover is under way.
  static constexpr Duration kAbandoned = 10s;

  Alerter(Env& env, const Cluster& cluster, const NodeSpec& self, CatalogClient& catalog,
          const Evaluation::Sources& sources, AlertLog& log, Transport transport);

  /// Does soon whatever has become possible.
  void wake();
  /// Call it once Rules has taken a change of that rule.
  void take_rule(const std::string& id) { rules_.take(id); }
  /// The same for Books, and a book that may have been made, deleted or shared otherwise.
  void take_book(const std::string& id) { rules_.take_book(id); }
  /// Forgets all that is not recorded.
  void start_again();

  const Checkers& checkers() const { return checkers_; }
  /// Whether it is in the middle of a result.
  bool is_busy() const { return is_paused_; }
  bool is_sender() const { return shards_[0].is_held(); }
  /// Whether there are rules, and no publisher has recorded anything for kAbandoned.
  bool is_abandoned() const { return env_.now() - alive_at_ > kAbandoned; }
  /// These two are of its own shards.
  std::size_t checked_rules() const;
  /// How many rules are interrupted for each reason. It counts those that lag, also in shards that
  /// nobody holds.
  std::map<std::string_view, std::size_t> stopped_rules() const;

 private:
  /// Some owners' rules in a shard, which go at their own pace.
  struct Lane {
    Evaluation evaluation;
    /// How many of its outcomes go with the change under way.
    std::size_t committing = 0;
  };

  struct Shard {
    bool is_held() const { return !lanes.empty(); }

    /// The lease's revision and value, as the catalog has them or as our last change left them.
    std::uint64_t revision = 0;
    wire::RuleShard lease;
    /// While we hold it.
    std::deque<Lane> lanes;
    /// An owner whom the next lease is to name as costly.
    std::optional<std::string> newly_costly;
    Instant listed_at;
    /// Whether we have what it needs, so that its holder may be relieved.
    bool is_warm = false;
    /// Whether the change under way writes the lease.
    bool is_committing = false;
  };
  struct Draft;

  void tick();
  void review();
  void work();
  bool is_needed() const;
  void start_lanes(std::size_t shard);
  void set_limits();
  void read_leases();
  void list_shards(UnixNanos now);
  bool has_inputs(std::size_t shard);
  /// Returns false if it has paused with more to do.
  bool check(UnixNanos now);
  bool may_claim(std::size_t shard) const;
  void record(UnixNanos now);
  /// Returns whether none is left.
  static bool add_outcomes(Lane& lane, Draft& draft);
  /// Adds a held shard's outcomes, and gives the lease that goes with them.
  wire::RuleShard add_shard(Shard& shard, bool is_due, Draft& draft);
  /// Records the draft's alerts and those of other publishers, or else leaves them to the sender.
  void add_alerts(Draft& draft, bool is_due, UnixNanos now);
  /// One try at that, which takes up to `most` alerts and as many other owners' outages.
  wire::CatalogChange with_alerts(const Draft& draft, std::size_t most, bool makes_room,
                                  bool is_due, UnixNanos now);
  void conclude(const wire::CatalogOutcome& outcome);
  void find_orphans();
  void trim_results();

  Env& env_;
  std::string name_;
  CatalogClient& catalog_;
  Evaluation::Sources sources_;
  AlertLog& log_;
  /// Ids never fall, so one from a wrong clock would misdate all later alerts.
  ClusterClock clock_;
  Progress progress_;
  Recorder recorder_;
  Sender sender_;
  ShardRules rules_;
  Checkers checkers_;
  Evaluation::Limits limits_;
  std::array<Shard, kShards> shards_;
  /// The shard and lane that checking goes on from.
  std::size_t turn_ = 0;
  /// It has more to do, and goes on at once.
  bool is_paused_ = false;
  Instant progress_at_;
  /// How many changes in a row have been refused, and when the last one was.
  int refusals_ = 0;
  Instant refused_at_;
  Instant full_until_ = Instant::min();
  /// When any publisher last beat, or there were no rules.
  Instant alive_at_;
  std::uint64_t alive_revision_ = 0;
  /// The ids of states whose rules or parts are gone.
  std::vector<std::string> orphans_;
  Instant swept_at_;
  Handle committing_;
  Handle waking_;
  Handle timer_;
  Handle review_timer_;
};

}  // namespace comove::risk
