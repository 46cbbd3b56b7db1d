#pragma once

#include <cstdint>
#include <stop_token>

#include "arena/chooser.hpp"
#include "comove/result.pb.h"
#include "round/drafter.hpp"
#include "round/leads.hpp"

namespace comove {

/// One view from its window to its groups, without the whole graph. A Round checks them later.
class EarlyRound {
 public:
  /// The drafter and the crew are borrowed.
  EarlyRound(std::uint64_t seed, Drafter& drafter, Crew& crew, const ArenaLimits& limits = {})
      : drafter_(drafter), crew_(crew), chooser_(seed, crew, limits) {}

  /// Does what it can of the next decide(), which is to follow `previous` and the window `last`.
  /// It may be left out, or called again with better leads. Once it is asked to stop, it returns
  /// within a few milliseconds and keeps what it has done. `work` is as for decide().
  void prepare(const WindowPtr& last, const ResultPtr& previous, const Leads& leads, Work work,
               const std::stop_token& stop = {});

  /// A result that is `graph_pending`, after no search has done more than about `work`. Its groups
  /// resemble those of `previous`, and are looked for around those and the `leads`. The caller
  /// finishes the result as after Round::decide().
  wire::Result decide(const WindowPtr& window, const ResultPtr& previous, const Leads& leads,
                      Work work);

  /// How many slots the last decide() searched among.
  std::size_t searched() const { return searched_; }

 private:
  void move_to(const WindowPtr& window, const ResultPtr& previous);

  Drafter& drafter_;
  Crew& crew_;
  WindowPtr window_;
  Chooser chooser_;
  /// The result that the hints are from.
  ResultPtr previous_;
  Chooser::Hints hints_;
  std::size_t searched_ = 0;
};

}  // namespace comove
