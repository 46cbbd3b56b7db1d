#include "wire/entry_set.hpp"

namespace comove::wire {

EntrySet set_of(const EntryList& list) {
  EntrySet set;
  for (const SeatReport::Entries& entries : list) set += Stretch(entries.after(), entries.last());
  return set;
}

EntryList list_of(const EntrySet& set) {
  EntryList list;
  for (const Stretch& stretch : set) {
    SeatReport::Entries& entries = *list.Add();
    entries.set_after(stretch.lower());
    entries.set_last(stretch.upper());
  }
  return list;
}

// The library's operator & draws a false warning from GCC 12.
EntrySet part_of(const EntrySet& set, const Stretch& stretch) {
  EntrySet common;
  add_intersection(common, set, stretch);
  return common;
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
