#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "cluster/cluster.hpp"
#include "log/replicated_log.hpp"
#include "market/splits.hpp"
#include "roles/gateway/leader.hpp"
#include "roles/gateway/state/ledger.hpp"
#include "runtime/gateway_dialers.hpp"
#include "wire/log_identity.hpp"

namespace comove {

/// Passes a site's committed prices to the leader of the main log. Every replica of the site has
/// one and sends everything, so the loss of a replica costs no timeout. It also sends pulses. While
/// its gateway leads, it tells the leader the main log's settings and how far the other lines are.
///
/// It holds no prices. What cannot be sent at once is read from the log later, so a site that is
/// cut off or held back needs only its disk. It is in one of these states:
///
///     unlinked     no gateway of the main log has said that it leads
///     refused      the main log knows another log of this site, and is sent nothing
///     catching up  the log has parts after `sent_`, and is read a page at a time
///     in step      each part is sent as it is committed
///
/// Whenever another leadership begins, `sent_` becomes the number that its first receipt gives.
/// Nothing else is remembered, so either log may have been restored meanwhile.
class SiteUplink {
 public:
  /// Null unless the cluster is seen from a site.
  static std::unique_ptr<SiteUplink> of(Env& env, const Cluster& cluster, const NodeSpec& spec,
                                        log::ReplicatedLog& log, const Ledger& committed);

  SiteUplink(Env& env, const Cluster& cluster, const NodeSpec& spec, log::ReplicatedLog& log,
             const Ledger& committed);

  /// Null unless this gateway leads the site.
  void set_leader(Leader* leader);

  /// Takes each part as it is committed.
  void offer(wire::SitePrices prices);

  /// What retention must keep, since the main log may lack it.
  log::Mark keep_from() const { return {kPriceStream, committed_.site().key_of(acknowledged_)}; }

  /// Why no line may open, or empty text. The main log could not name a site that it does not know.
  std::string obstacle() const;

  /// For the gateway's status.
  std::string describe() const;

 private:
  /// A leadership of the main log.
  struct Target {
    std::size_t gateway = 0;
    std::uint64_t term = 0;
    bool operator==(const Target&) const = default;
  };

  /// Calls the main log, and does so anew once an empty gateway has learnt that it is a drill's.
  void dial();
  Dialer::Handlers add_gateway(std::size_t rank);
  void take_receipt(std::size_t gateway, const wire::SiteReceipt& receipt);
  void take_split(const wire::Split& split);
  void log_split(wire::Split split);
  void retarget();
  void exchange_claims();
  void tick();
  void confirm_and_pulse(UnixNanos asked_at);
  void send_pulse(std::optional<wire::SitePulse> said);
  void catch_up();
  void take_page(const log::ReadResult& page);
  void send(wire::SitePrices prices);
  void inform_leader();
  bool may_give_up_on_gap();
  bool is_refused() const;
  /// The main log's step, if it is known to differ from this log's. Otherwise 0.
  std::uint32_t other_step_s() const;
  /// A line that another log has had too, which keeps a site that is gone from coming back.
  std::string disputed_line() const;
  bool has_room() const;

  Env& env_;
  const Cluster& cluster_;
  log::ReplicatedLog& log_;
  const Ledger& committed_;
  Leader* leader_ = nullptr;

  /// The last receipt of each gateway that says that it leads.
  std::map<std::size_t, wire::SiteReceipt> receipts_;
  /// What each gateway has last claimed, and whether the leader has been given that of the target.
  std::map<std::size_t, wire::LineClaims> claims_;
  bool has_taken_claims_ = false;
  /// The ledger's serial of claims when this leader last sent the site's own to the target.
  std::optional<std::uint64_t> claimed_at_;
  /// What the main log has told, for when this gateway comes to lead.
  Splits splits_;
  std::optional<Target> target_;
  std::int64_t sent_ = 0;  ///< The target has, or has been sent, all parts up to this number.
  std::int64_t acknowledged_ = 0;
  /// Since when this replica has lacked the part after `sent_`.
  std::optional<Instant> gap_since_;
  Instant read_again_at_;
  Instant level_at_;  ///< When the main log last had all that the site had committed.
  /// As the main log has last said: which log of this site it knows, and up to which part.
  wire::LogIdentity known_as_ = 0;
  /// As its leader last gave it, or 0.
  std::uint32_t main_step_s_ = 0;
  std::optional<std::int64_t> passed_up_;
  std::string trouble_ = "no gateway has answered";

  std::string name_;
  bool dials_as_drill_ = false;
  std::optional<GatewayDialers> gateways_;
  Handle reading_;
  Handle confirming_;
  Handle ticker_;
};

}  // namespace comove
