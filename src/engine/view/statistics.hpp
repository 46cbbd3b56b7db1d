#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "view/exact.hpp"
#include "view/hindsight.hpp"
#include "view/window.hpp"

/// Figures for people to read. They are in floating point, and never decide an edge.
namespace comove {

/// The pair's correlation in the window's view. Empty if either has no variance.
std::optional<double> correlation(const Window& window, Vertex a, Vertex b);

/// Figures for groups of one window's instruments.
///
/// A window is stored a version at a time, so reading one member misses the cache at every step.
/// This copies each member's returns side by side the first time it is asked about, and can carry
/// the copies over to the next window. The figures are the same either way.
class GroupStatistics {
 public:
  /// The window is borrowed.
  explicit GroupStatistics(const Window& window)
      : window_(&window), places_(window.instruments(), kAbsent) {}

  const Window& window() const { return *window_; }
  /// Of the windows that it has moved through without a break.
  Hindsight& hindsight() { return hindsight_; }

  /// Borrows any other window instead, and keeps the members that were gathered lately if the two
  /// overlap. The window that it leaves must outlive the call.
  void move_to(const Window& next, Crew& crew = Crew::alone());

  /// Copies the returns of those members that it does not hold yet. Several threads may then ask
  /// about these groups at once.
  void gather(std::span<const Clique> groups, Crew& crew = Crew::alone());

  struct Cohesion {
    /// Over all pairs. A member without variance counts as uncorrelated. 0 if there is no pair.
    double mean_correlation = 0;
    /// The single step without which the group would not hold, from find_single_step().
    std::optional<Version> rests_on;
    /// The sum of the members' series, each scaled to a length of 1. Empty if there is no pair.
    std::vector<double> together;
  };

  /// In time proportional to members times window.
  Cohesion cohesion(const Clique& members, Crew& crew = Crew::alone());

  /// group_move_bp() of the members' Window::price_change().
  double return_bp(const Clique& members) const;

 private:
  static constexpr std::uint32_t kAbsent = UINT32_MAX;

  struct Member {
    Vertex vertex = 0;
    /// Moves of the window since it was last gathered.
    std::uint32_t idle = 0;
    Loading loading;
    std::vector<std::int32_t> returns;
  };

  void hold(const Clique& members);
  void read(std::span<Member> members, std::size_t first_place, Crew& crew) const;

  const Window* window_;
  /// Where each instrument is in `members_`.
  std::vector<std::uint32_t> places_;
  std::vector<Member> members_;
  Hindsight hindsight_;
};

}  // namespace comove
