#pragma once

#include <optional>
#include <span>
#include <vector>

#include "figures/member_series.hpp"

namespace comove {

/// How closely a group's members move together. It is for people to read, and decides no edge.
struct Cohesion {
  /// Over all pairs. A member without variance counts as uncorrelated. 0 if there is no pair.
  double mean_correlation = 0;
  /// The version of the one step that the group rests on, if there is one: a misprint, or a jump
  /// that its members happened to share. That is the step in which they moved most together, if
  /// without it their mean correlation is under the threshold and has lost over a third of its
  /// value. Or it is the first of five steps in a row without which they lose two thirds.
  std::optional<Version> rests_on;
  /// The sum of the members' series, each scaled to a length of 1. Empty if there is no pair.
  std::vector<double> together;
};

/// Of one of the groups that `series` has. It reads each member's returns once, and again for each
/// stretch that the group may rest on. Only thousands of members are shared out to the crew.
Cohesion cohesion_of(std::span<const Vertex> members, const MemberSeries& series,
                     Crew& crew = Crew::alone());

}  // namespace comove
