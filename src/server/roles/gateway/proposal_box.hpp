#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "roles/gateway/ledger.hpp"
#include "runtime/dialer.hpp"
#include "runtime/env.hpp"

namespace comove {

/// The latest result that judges have proposed for each view. A gateway that comes to lead logs
/// them at once. A follower passes one on if it does not soon turn up in the log, since the judges
/// may be unable to reach the leader.
class ProposalBox {
 public:
  /// Dials the leader as a judge would. Returns null unless another gateway is known to lead.
  using DialLeader = std::function<std::unique_ptr<Dialer>(Dialer::Handlers)>;
  using Proposals = std::map<std::string, wire::Result>;

  ProposalBox(Env& env, const Ledger& committed, DialLeader dial_leader)
      : env_(env), committed_(committed), dial_leader_(std::move(dial_leader)) {}

  void add(wire::Result result);
  const Proposals& proposals() const { return proposals_; }

 private:
  bool is_pending(const wire::Result& result) const;
  void pass_on();

  Env& env_;
  const Ledger& committed_;
  DialLeader dial_leader_;
  Proposals proposals_;
  /// It is dialled when needed, and kept for a moment.
  std::unique_ptr<Dialer> leader_;
  Handle check_;
  Handle hang_up_;
};

}  // namespace comove
