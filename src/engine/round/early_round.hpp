#pragma once

#include <cstdint>

#include "arena/chooser.hpp"
#include "arena/way.hpp"
#include "comove/result.pb.h"
#include "round/leads.hpp"
#include "round/result.hpp"

namespace comove {

/// The way that suits `window`, whose view's last result is `previous`.
Way way_after(const wire::Result& previous, const Window& window, const ArenaLimits& limits = {});

/// One view from its window to its groups, without the whole graph. A Round checks them later.
class EarlyRound {
 public:
  /// The statistics and the crew are borrowed.
  EarlyRound(std::uint64_t seed, MovingStatistics& statistics, Crew& crew,
             const ArenaLimits& limits = {})
      : statistics_(statistics), crew_(crew), limits_(limits), chooser_(seed, crew, limits) {}

  /// Does what it can of the next decide(), which is to follow `previous` and the window `last`.
  /// It may be left out, or called again with better leads.
  void prepare(const WindowPtr& last, const ResultPtr& previous, const Leads& leads);

  /// A result that is `graph_pending`, after each search has done about `work`. Its groups resemble
  /// those of `previous`, and are looked for around those and the `leads`. A view that would do
  /// better to wait for its graph gets an arena too. The caller finishes the result as after
  /// Round::decide().
  wire::Result decide(const WindowPtr& window, const ResultPtr& previous, const Leads& leads,
                      Work work);

  /// How many slots the last decide() searched among.
  std::size_t searched() const { return searched_; }

 private:
  void move_to(const WindowPtr& window, const ResultPtr& previous);

  MovingStatistics& statistics_;
  Crew& crew_;
  ArenaLimits limits_;
  WindowPtr window_;
  Chooser chooser_;
  /// The result that the next two are from.
  ResultPtr previous_;
  Chooser::Hints hints_;
  events::Watched watched_;
  std::size_t searched_ = 0;
};

}  // namespace comove
