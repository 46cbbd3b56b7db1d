#pragma once

#include <cstddef>
#include <cstdint>

namespace comove {

/// The sizes that shape an arena, and that decide which way a view's groups are chosen. They are no
/// settings. Only tests change them, so that a small market behaves as a large one.
struct ArenaLimits {
  /// A judge computes all the pairs of any view if that takes no more products than this: those of
  /// some 2,000 instruments in a window of 300, or a millisecond of one core.
  std::uint64_t cheap_products = 700'000'000;
  /// It affords this many for a view that arenas do not suit. Beyond it the correlators are
  /// quicker.
  std::uint64_t most_products = 3'000'000'000;

  /// Groups change too fast for arenas in a window with fewer places than this, and so do groups of
  /// fewer members than this, which are mostly chance.
  std::uint32_t steady_places = 100;
  std::size_t steady_members = 32;

  /// The first ring has twice as many slots around its group as that has members, up to the first
  /// of these, and as many more as the second.
  std::size_t most_around = 2400;
  std::size_t margin = 96;
  /// It also has this many of the step's largest rises, of its largest falls, and of the largest
  /// moves in the step that has left the window.
  std::size_t loud = 128;
  /// A group of this size is swept, and not searched for.
  std::size_t vast = 6000;
};

}  // namespace comove
