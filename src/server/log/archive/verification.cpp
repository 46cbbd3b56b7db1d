#include "log/archive/verification.hpp"

#include <algorithm>
#include <utility>

#include "log/storage/checkpoints.hpp"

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
  const wire::ArchiveState& state = verdict.newest.point.state();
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
