#pragma once

#include <cstddef>
#include <optional>
#include <string>

#include "client/catalog_client.hpp"
#include "risk/evaluation.hpp"
#include "risk/recorder.hpp"
#include "risk/sender.hpp"
#include "runtime/cluster_clock.hpp"

namespace comove::risk {

inline const std::string kAlertingKey = prefix_of(KeyKind::kAlerting);

/// Records alerts and sends them while its publisher holds the entry kAlertingKey, and takes that
/// over when its holder falls silent.
///
/// Each change is on the condition that the entry is as our last change left it. So of two that
/// think they hold it, only one records. After any doubt it starts again from what is recorded.
class Alerter {
 public:
  /// The holder writes at least this often. It is no whole second, so as to miss the next close.
  static constexpr Duration kBeatPeriod = 600ms;
  /// How long a silent holder is waited for. Publishers try in kTurns turns, kStagger apart.
  static constexpr Duration kPatience = 1800ms;
  static constexpr Duration kStagger = 400ms;
  static constexpr std::size_t kTurns = 3;
  /// After so long a silence no takeover is under way.
  static constexpr Duration kAbandoned = 10s;

  Alerter(Env& env, const Cluster& cluster, const NodeSpec& self, CatalogClient& catalog,
          const Evaluation::Sources& sources, AlertLog& log, Transport transport);

  /// Does soon whatever has become possible.
  void wake();
  /// Forgets all that is not recorded.
  void start_again();

  bool is_holder() const { return evaluation_.has_value(); }
  /// Whether there are rules, and no publisher has recorded anything for kAbandoned.
  bool is_abandoned() const { return env_.now() - alive_at_ > kAbandoned; }
  /// How many rules are not checked for their undelivered alerts.
  std::size_t held_rules() const { return evaluation_ ? evaluation_->held() : 0; }
  std::string describe_stopped() const {
    return evaluation_ ? evaluation_->describe_stopped() : "";
  }

 private:
  void tick();
  void review_backlog();
  void work();
  bool is_needed(const wire::Alerting& recorded);
  void claim(wire::Alerting next);
  void record(wire::Alerting next, UnixNanos now);
  void commit(wire::CatalogChange change, const wire::Alerting& next);

  Env& env_;
  std::string name_;
  Duration patience_;
  CatalogClient& catalog_;
  Evaluation::Sources sources_;
  AlertLog& log_;
  /// Ids never fall, so one from a wrong clock would misdate all later alerts.
  ClusterClock clock_;
  Recorder recorder_;
  Sender sender_;
  /// The entry's revision, and when we first saw it. The holder knows only its own.
  std::uint64_t revision_ = 0;
  Instant changed_at_;
  /// When the entry was last written, or there were no rules.
  Instant alive_at_;
  std::uint64_t alive_revision_ = 0;
  /// We have all the changes to the catalog that came before the seal of this version.
  Version sealed_;
  std::optional<Evaluation> evaluation_;
  Handle committing_;
  Handle waking_;
  Handle timer_;
  Handle backlog_timer_;
};

}  // namespace comove::risk
