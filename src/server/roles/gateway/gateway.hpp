#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "cluster/cluster.hpp"
#include "log/replicated_log.hpp"
#include "roles/gateway/archive_entry.hpp"
#include "roles/gateway/attachments/carrier.hpp"
#include "roles/gateway/attachments/renewer.hpp"
#include "roles/gateway/gone_witness.hpp"
#include "roles/gateway/ingest/feed_service.hpp"
#include "roles/gateway/leader.hpp"
#include "roles/gateway/lists/list_service.hpp"
#include "roles/gateway/restored_access.hpp"
#include "roles/gateway/sealing/stall_watch.hpp"
#include "roles/gateway/serving/catalog_service.hpp"
#include "roles/gateway/serving/format_guard.hpp"
#include "roles/gateway/serving/proposal_box.hpp"
#include "roles/gateway/serving/read_service.hpp"
#include "roles/gateway/serving/seat_service.hpp"
#include "roles/gateway/sites/audit_relay.hpp"
#include "roles/gateway/sites/site_service.hpp"
#include "roles/gateway/sites/uplink.hpp"
#include "roles/gateway/state/checkpointer.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "roles/gateway/state/unpacker.hpp"
#include "runtime/cluster_clock.hpp"
#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace comove {

/// One replica of the log. It takes quotes and seals windows while it leads, and always passes on
/// what is committed.
class Gateway : public Role, private log::Listener {
 public:
  /// `weight` is for simulations. See Ledger::set_weight(). An archive needs `open_store`.
  Gateway(Env& env, const Cluster& cluster, const NodeSpec& spec, std::size_t weight = 1,
          OpenObjectStore open_store = {});

  void accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) override;
  void describe(wire::NodeStatus& status) const override;

  log::SharedRoster roster() const override;
  std::size_t seats() const override;
  bool bears_out(UnixNanos wall) const override { return clock_.bears_out(wall); }
  std::optional<wire::LogTag> log_tag() const override;

  /// For how much longer no seal or result will be waiting for this gateway, unless one is sent to
  /// it. Only a leader can know that.
  Duration calm() const;

  /// For simulations, in place of `comove gateways`.
  log::ReplicatedLog& replica() { return *log_; }

  /// Hands over the leadership first, so that a planned stop costs no election timeout.
  void leave(const std::function<void()>& done) override;

 private:
  void on_restore(log::Index index, std::string_view checkpoint) override;
  bool on_preview(log::Index index, std::shared_ptr<const std::string> payload) override;
  void on_apply(log::Index index, std::string_view payload) override;
  void on_leadership(bool leading) override;
  void on_archived(const std::string& state) override { archive_.propose(state); }
  bool can_carry() const override;
  bool has_carried(log::Index first, log::Index last) override {
    return carrier_.has_carried(first, last);
  }
  bool is_fetching_carried() const override { return carrier_.is_copying(); }

  void propose(wire::ArchiveMessage& proposal);
  std::unique_ptr<Dialer> dial_leader(const wire::Hello& hello, Dialer::Handlers handlers);
  CatalogService::Handlers catalog_handlers(const wire::Hello& hello);
  std::string finish_upgrade(std::uint32_t format);
  bool is_current() const;
  bool keeps_attachments_in_log() const;
  void after_commits();
  void tick();
  void report_later();
  void report();

  Env& env_;
  const Cluster& cluster_;
  std::string name_;
  std::size_t weight_;
  ClusterClock clock_;
  Ledger committed_;
  FormatGuard formats_{committed_, cluster_};
  log::Index applied_ = 0;
  log::Index checkpointed_ = 0;
  /// The key of the site's mark in that checkpoint, if this process has saved it.
  std::optional<std::int64_t> site_kept_from_;
  /// The oldest step that retention must keep. Empty until a seal has been applied.
  std::optional<log::Mark> keep_from_;
  std::unique_ptr<log::ReplicatedLog> log_;
  GoneWitness witness_{env_, cluster_, *log_, name_};
  AttachmentCarrier carrier_{env_, cluster_, name_, *log_, committed_};
  Unpacker unpacker_;
  Checkpointer checkpointer_;
  FeedService feeds_;
  ReadService readers_;
  std::optional<Leader> leader_;
  ProposalBox proposals_;
  StallWatch stalls_{env_.now()};
  RestoredAccess restored_access_;
  AuditRelay audit_relay_;
  CatalogService catalog_;
  AttachmentRenewer attachments_;
  ArchiveEntry archive_{env_, *log_, committed_, catalog_, attachments_};
  ListService lists_;
  SeatService seats_;
  SiteService sites_;
  std::unique_ptr<SiteUplink> uplink_;  ///< Only at a site.
  /// When a seal was last applied, and when `stalls_` last looked through the views.
  Instant sealed_at_ = Instant::min();
  Instant stalls_polled_at_ = Instant::min();
  Handle after_commits_;
  Handle ticker_;
  Duration report_phase_;
  Handle reporter_;
  Handle leaving_;
};

}  // namespace comove
