#pragma once

#include <memory>
#include <span>

#include "events/trend.hpp"
#include "figures/hindsight.hpp"
#include "figures/name_order.hpp"
#include "figures/usual_correlation.hpp"
#include "groups/naming.hpp"
#include "measure/slot_series.hpp"
#include "round/result.hpp"

namespace comove {

/// Turns one view's chosen groups into its results.
///
/// All that needs no new step is done ahead, so that a draft compares no name and finds the room
/// for its members made. It remembers more than a window, so all of a view's results are to be
/// drafted with the same one.
class Drafter {
 public:
  /// Gets ready for the result that follows `previous`, whose window follows `last`. The `leads`
  /// may be any numbers that could be its groups. It may be left out, or called again.
  void prepare(const WindowPtr& last, const ResultPtr& previous,
               std::span<const Clique> leads = {});

  /// Remembers a window that gets no draft here.
  void pass(const WindowPtr& window) { hindsight_.move_to(window); }

  /// A window's groups, and what the search said of them.
  struct Chosen {
    std::span<const Clique> groups;
    /// Whether the list is full, or no further group is left.
    bool complete = true;
    /// If not null, returns are read here, which is quickest at this window or the one before.
    const SlotSeries* series = nullptr;
  };

  /// The result that follows `previous`, as name_groups() and link_to_past() would leave it. The
  /// caller adds what comes from the whole graph, `searchers` and the times after the seal.
  wire::Result draft(const WindowPtr& window, const ResultPtr& previous, const Chosen& chosen,
                     Crew& crew = Crew::alone());

  /// A result, with what is known of it in slots.
  struct Draft {
    std::shared_ptr<wire::Result> result;
    Overlaps overlaps;
    /// The members of its lapsed groups that hold a slot.
    Groups lapsed;
  };

  /// The same, and quicker for a list, whose results are each in an arena.
  Draft draft_in_place(const WindowPtr& window, const ResultPtr& previous, const Chosen& chosen,
                       Crew& crew = Crew::alone());

  /// As groups_of(). They are valid until the next call.
  std::span<const Clique> groups_in(const WindowPtr& window, const ResultPtr& previous);

 private:
  void follow(const WindowPtr& window, const ResultPtr& previous);

  Hindsight hindsight_;
  NameOrder order_;
  UsualCorrelations usual_;
  /// The rest is from this result, with the holders that `order_` knows.
  ResultPtr previous_;
  /// The next result, with the groups that it watches and those that had lapsed. Null once it is
  /// used up.
  std::shared_ptr<wire::Result> next_;
  /// Each elder's members that hold a slot.
  Groups elder_slots_;
};

}  // namespace comove
