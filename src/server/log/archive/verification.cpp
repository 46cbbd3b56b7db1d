#include "log/archive/verification.hpp"

#include <algorithm>
#include <utility>

#include "log/storage/checkpoints.hpp"
#include "wire/format.hpp"

namespace comove::archive {
namespace {

/// A log that goes on may have let objects expire, or have made them again, during a long pass.
void recheck(Inspection& inspection, ObjectStore& place, const std::string& folder) {
  const auto name = &wire::ArchiveDamage::object;
  std::vector<wire::ArchiveDamage>& damaged = inspection.tally.damaged;
  for (std::vector<wire::ArchiveDamage> before;
       !std::ranges::equal(before, damaged, {}, name, name);) {
    before = std::exchange(damaged, {});
    const wire::ArchiveState state = load_newest(place, folder).point.state();
    Index next = 0;
    for (const wire::ArchiveDamage& damage : before) {
      inspection.check(state, {std::max(next, damage.first()), damage.last()});
      next = damage.last() + 1;
    }
    if (damaged.empty()) return;
  }
}

/// Its root may be all that the newest point lacks.
void mend_newest_index(Inspection& inspection, ObjectStore& place, const std::string& folder) {
  const std::vector<wire::RestorePoint> points = list_points(place, folder);
  if (points.empty()) return;
  const wire::ArchiveState& state = points.front().state();
  for (const std::string& name : {state.root().object(), copy_of(state.root().object())}) {
    inspection.check(Listed{name, {state.root()}});
  }
}

/// The index with the children of `lost`, made again from the leaves of another tree. Empty if that
/// lacks any of them.
std::optional<Draft> remake_index(const wire::ArchiveRun& lost, Blobs& other,
                                  const wire::ArchiveState& theirs) {
  wire::ArchiveRuns root;
  Draft index;
  for (Index next = lost.first(); next <= lost.last();) {
    if (next < theirs.first_marked() || next > theirs.last()) return {};
    const Located leaf = locate(other, theirs.root(), next);
    if (leaf.is_lost() || leaf.run->first() != next) return {};
    index = {leaf.index_name()};
    append(root, *leaf.run, index);
    next = leaf.run->last() + 1;
  }
  return holds(index.content, lost.children()) ? std::optional(index) : std::nullopt;
}

/// A backup's tree has the same leaves as the archive's, but may group them otherwise.
void mend_lost_indexes(Inspection& inspection, const std::shared_ptr<ObjectStore>& place,
                       const wire::ArchiveState& state,
                       const std::shared_ptr<ObjectStore>& source) {
  Blobs own({place});
  Blobs other({source});
  std::optional<Restorable> theirs;
  for (Index next = state.first_marked(); next <= state.last();) {
    const Located leaf = locate(own, state.root(), next);
    next = leaf.run->last() + 1;
    if (!leaf.is_lost()) continue;
    if (!theirs) theirs = find_newest(*source, state.plan().folder());
    auto index = theirs ? remake_index(*leaf.run, other, theirs->point.state()) : std::nullopt;
    if (!index) continue;
    index->add_root(runs_through(own, state.root(), leaf.run->last()));
    for (const std::string& name : {index->name, copy_of(index->name)}) {
      Draft{name, index->content}.upload(*place);
      inspection.tally.mended.push_back(name);
    }
  }
}

}  // namespace

std::vector<std::string> find_lost_state(const std::shared_ptr<ObjectStore>& place,
                                         const Restorable& from) {
  const wire::ArchiveState& state = from.point.state();
  std::vector<log::Mark> marks = log::kept_marks(from.checkpoint);
  std::erase_if(marks, [](const log::Mark& mark) { return mark.stream.empty(); });
  std::vector<std::string> lost;
  const auto is_needed = [&](const wire::ArchiveRun& run) {
    return run.last() >= state.first_marked() && is_kept(run, marks);
  };
  const auto check = [&](const wire::ArchiveRun& leaf) {
    const std::vector<Listed> objects = list_objects(leaf, state);
    const auto is_sound = [&](const Listed& object) { return object.read(*place).has_value(); };
    if (std::ranges::none_of(objects, is_sound)) lost.push_back(leaf.stem() + kHistory);
    return true;
  };
  try {
    Blobs blobs({place});
    walk(blobs, state.root(), is_needed, check);
  } catch (const Damage&) {
    lost.emplace_back("an index");
  }
  return lost;
}

Verdict verify(const std::shared_ptr<ObjectStore>& place, const std::string& folder,
               const std::shared_ptr<ObjectStore>& source) {
  Blobs blobs(source ? Stores{place, source} : Stores{place});
  Inspection inspection(blobs, {place}, source ? Inspection::Mode::kMend : Inspection::Mode::kRead);
  if (source) mend_newest_index(inspection, *place, folder);
  Verdict verdict{load_newest(*place, folder)};
  if (const std::uint32_t format = verdict.newest.later_format; format != 0) {
    throw Error("{}", wire::why_unspoken(wire::own_formats(), format));
  }
  const wire::ArchiveState& state = verdict.newest.point.state();
  if (source) mend_lost_indexes(inspection, place, state, source);
  inspection.check(state, {0, state.last()});
  const Tally whole = inspection.tally;
  recheck(inspection, *place, folder);
  verdict.tally = std::move(inspection.tally);
  verdict.tally.objects = whole.objects;
  verdict.tally.bytes = whole.bytes;

  std::vector<std::string> points = find_damaged_points(*place, folder);
  if (source && !points.empty()) {
    if (const Restorable newest = load_newest(*place, folder); newest.passed_over.empty()) {
      mend_points(*place, newest);
      std::ranges::move(points, std::back_inserter(verdict.tally.mended));
      points = find_damaged_points(*place, folder);
    }
  }
  if (points.empty() && !verdict.newest.passed_over.empty()) {
    const std::string index = list_points(*place, folder).at(0).state().root().object();
    if (!load_newest(*place, folder).passed_over.empty()) points = {index, copy_of(index)};
  }
  for (const std::string& name : points) verdict.tally.damaged.emplace_back().set_object(name);
  return verdict;
}

}  // namespace comove::archive
