#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "roles/gateway/state/ledger.hpp"
#include "runtime/dialer.hpp"
#include "runtime/env.hpp"

namespace comove {

/// The latest result and graph reports that judges have proposed for each view. A gateway that
/// comes to lead logs them at once. A follower passes one on if it does not soon turn up in the
/// log, since the judges may be unable to reach the leader.
class ProposalBox {
 public:
  /// Dials the leader as a judge would. Returns null unless another gateway is known to lead.
  using DialLeader = std::function<std::unique_ptr<Dialer>(Dialer::Handlers)>;

  ProposalBox(Env& env, const Ledger& committed, DialLeader dial_leader)
      : env_(env), committed_(committed), dial_leader_(std::move(dial_leader)) {}

  void add(wire::Result result);
  void add(const wire::GraphReport& report);

  /// Call it often with the log's term. Another term has another leader.
  void follow(std::uint64_t term);

  /// Visits what the log lacks. Reports come first and in order, since whatever makes a version
  /// whole ends the wait for the graphs before it.
  void for_each(const auto& visit) const {
    for (const auto& [view, proposals] : views_) {
      for (const auto& [version, report] : proposals.reports) {
        if (version > committed_.results().last_final(view)) visit(report);
      }
      const wire::Result& result = proposals.result;
      if (result.version() != 0 &&
          to_version(result.follows()) >= committed_.results().last(view)) {
        visit(result);
      }
    }
  }

 private:
  struct Proposals {
    wire::Result result;
    std::map<Version, wire::GraphReport> reports;
  };

  void check_soon();
  void pass_on();

  Env& env_;
  const Ledger& committed_;
  DialLeader dial_leader_;
  std::map<std::string, Proposals> views_;
  std::uint64_t term_ = 0;
  /// It is dialled when first needed, and kept for the term: over distance it is slow to open.
  std::unique_ptr<Dialer> leader_;
  Handle check_;
};

}  // namespace comove
