#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "arena/rings.hpp"
#include "base/random.hpp"
#include "measure/close_calls.hpp"

namespace comove {

/// Where a version's groups are likely to be.
struct Arena {
  /// Cliques too large to be searched for, as after a crash. They share no slot with each other or
  /// with the rest.
  std::vector<Candidate> vast;
  /// The slots among which to search, and the Rings::of_slot of each. Like ones are neighbours.
  std::vector<Vertex> slots;
  std::vector<std::uint64_t> rings;
  /// Sets that are nearly cliques, from which to start.
  std::vector<Clique> leads;
};

/// Draws one view's arenas. Its leads are groups of earlier versions, and may be any numbers.
///
/// A group can only be near a lead, or have been made by the step that entered the window or by the
/// one that left it. So an arena has a ring around each lead, and rings of the slots that moved
/// most in either step. When one step has changed everything, or there is no lead, new ones come
/// from sweeping the market and from sampling it.
class Drawing {
 public:
  /// The links and the crew are borrowed.
  Drawing(const Links& links, const ArenaLimits& limits, std::uint64_t seed, Crew& crew)
      : links_(links), limits_(limits), random_(seed), crew_(crew) {}

  /// Does ahead, in the window before, what it can of a draw() with these leads. Returns about how
  /// many slots that arena will have.
  std::size_t prepare(const Groups& leads, GroupRules rules);

  /// For the window that the links are at. `work` is for each search in a vast group.
  Arena draw(const Groups& leads, GroupRules rules, Work work);

 private:
  using Slots = std::vector<Vertex>;

  void begin(const Groups& leads, GroupRules rules);
  void bar(const Clique& members);
  Candidate settle(const NearClique& near);
  void follow_vast();
  void sweep_along(const Slots& bearing);
  std::array<Slots, 3> loudest() const;
  void scout();

  const Links& links_;
  ArenaLimits limits_;
  Random random_;
  Crew& crew_;

  /// What prepare() has left. The close calls are those of the largest vast group, and last until
  /// `calls_are_worn_`.
  Groups prepared_for_;
  std::optional<Rings> prepared_;
  std::optional<CloseCalls> calls_;
  bool calls_are_worn_ = false;

  /// The rest is of the call that is under way.
  GroupRules rules_;
  Work work_ = 0;
  /// The slots that can have edges and are in no vast group, in rising order.
  Slots free_;
  /// The leads that are vast, the largest first, and the others.
  Groups vast_leads_;
  Groups leads_;
  std::vector<Candidate> vast_;
};

}  // namespace comove
