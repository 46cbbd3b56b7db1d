#include "wire/entry_set.hpp"

#include <algorithm>
#include <cstddef>
#include <ranges>
#include <vector>

#include "wire/roster.hpp"

namespace comove::wire {
namespace {

/// A roster has to fit a Hello.
constexpr std::size_t kMaxHoles = 24;

}  // namespace

EntrySet set_of(const EntryList& list) {
  EntrySet set;
  for (const SeatReport::Entries& entries : list) set += Stretch(entries.after(), entries.last());
  return set;
}

EntryList list_of(const EntrySet& set) {
  EntryList list;
  for (const Stretch& stretch : set) list.Add(make_entries(stretch.lower(), stretch.upper()));
  return list;
}

// The library's operator & draws a false warning from GCC 12.
EntrySet part_of(const EntrySet& set, const Stretch& stretch) {
  EntrySet common;
  add_intersection(common, set, stretch);
  return common;
}

Holes make_holes(const EntrySet& lost) {
  EntrySet joined(hull(lost));
  const EntrySet between = joined - lost;
  std::vector<Stretch> sound(between.begin(), between.end());
  std::ranges::stable_sort(sound, std::greater{}, [](const Stretch& it) { return length(it); });
  for (const Stretch& stretch : sound | std::views::take(kMaxHoles - 1)) joined -= stretch;
  Holes holes;
  for (const Stretch& stretch : joined) {
    Holes::Hole& hole = *holes.add_stretches();
    hole.set_after(stretch.lower());
    hole.set_last(stretch.upper());
    hole.set_sound(length(part_of(between, stretch)));
  }
  return holes;
}

EntrySet beyond(const Holes& holes, const EntrySet& lost) {
  EntrySet more = lost;
  for (const Holes::Hole& hole : holes.stretches()) {
    const Stretch stretch(hole.after(), hole.last());
    if (length(part_of(lost, stretch)) + hole.sound() <= length(stretch)) more -= stretch;
  }
  return more;
}

}  // namespace comove::wire
