#include "log/archive/upload.hpp"

#include <algorithm>
#include <utility>

#include "log/archive/restore_point.hpp"
#include "log/storage/checkpoints.hpp"
#include "log/storage/eras.hpp"
#include "wire/era.hpp"

namespace comove::archive {
namespace {

/// An upload adds one leaf, so these gain on any backlog.
constexpr int kMaxReleases = 4;
constexpr int kMaxDoomed = 64;

/// Whether the state at the checkpoint may still rest on entries of the leaf.
bool is_kept(const wire::ArchiveRun& leaf, const wire::LogCheckpoint& checkpoint) {
  return std::ranges::any_of(log::kept_marks(checkpoint), [&](const log::Mark& mark) {
    if (mark.stream.empty()) return leaf.loose_key() != 0 && leaf.loose_key() >= mark.key;
    const auto* span = find_span(leaf, mark.stream);
    return span != nullptr && span->last_key() >= mark.key;
  });
}

}  // namespace

void Upload::run(Blobs& blobs) {
  ObjectStore& store = blobs.store();
  const std::vector<wire::RestorePoint> points = list_points(store, state.plan().folder());
  require_own(points, lineage);
  wire::ArchiveRuns root;
  if (state.has_root()) {
    try {
      fetch(store, state.root(), root);  // The cache would hide its loss.
    } catch (const Damage& loss) {
      return go_back(store, loss);
    }
    // A folder that only one machine has would be the only copy.
    if (is_alone || state.uploader() != rank) state.set_shared(state.last());
    try {
      release(blobs);
      delete_doomed(store);
      expire(blobs);
    } catch (const Error& failure) {
      trouble = failure.what();
    }
  }
  state.set_uploader(rank);
  add_part(blobs, std::move(root));
  if (state.last() != checkpoint->index()) return;
  state.set_point(state.last());
  state.set_point_ns(count(stamp));
  wire::RestorePoint point;
  *point.mutable_lineage() = lineage;
  *point.mutable_state() = state;
  point.set_term(checkpoint->term());
  save_point(store, std::move(point), *checkpoint, points);
}

/// The gateways still have all that is not released, and the next uploads add it again.
void Upload::go_back(ObjectStore& store, const Damage& loss) {
  const std::optional<Restorable> newest = find_newest(store, state.plan().folder());
  if (!newest)
    throw Error("{}, and has no restore point: every gateway must see the same place", loss.what());
  const wire::ArchiveState& sound = newest->point.state();
  if (sound.last() < state.released() || sound.last() > checkpoint->index() ||
      wire::era_of(newest->point.term()) != log::era_at(checkpoint->eras(), sound.last())) {
    throw Error("{}: put it back, or start anew with `comove archive off`", loss.what());
  }
  *state.mutable_root() = sound.root();
  state.set_last(sound.last());
  state.set_point(sound.point());
  state.set_point_ns(sound.point_ns());
  state.set_shared(state.released());
  state.set_uploader(rank);
  trouble =
      fmt::format("{}, so the entries after {} are uploaded again", loss.what(), state.last());
}

bool Upload::is_older(const wire::ArchiveRun& run, std::uint64_t seconds) const {
  return earliest && to_time(run.sealed_ns()) + std::chrono::seconds(seconds) < *earliest;
}

/// The gateways' copies are the last from which damage can be mended, so it is looked for again.
void Upload::release(Blobs& blobs) {
  int left = kMaxReleases;
  walk(blobs, state.root(), reaching(state.released() + 1), [&](const wire::ArchiveRun& leaf) {
    if (leaf.last() > state.shared() || !is_older(leaf, state.plan().local_s())) return false;
    for (const Listed& object : list_objects(leaf, state)) {
      if (object.read(blobs.store())) continue;
      damaged = leaf;
      throw Damage("{} is missing or damaged in the archive", object.name);
    }
    state.set_released(leaf.last());
    return --left > 0;
  });
}

void Upload::delete_doomed(ObjectStore& store) {
  // Otherwise the newest restore point may still refer to them.
  if (state.point() != state.last()) return;
  for (const std::string& name : state.doomed()) store.remove(name);
  state.clear_doomed();
}

void Upload::expire(Blobs& blobs) {
  const auto has_expired = [&](const wire::ArchiveRun& leaf, std::uint64_t limit_s) {
    return limit_s != 0 && is_older(leaf, limit_s) && leaf.last() <= state.released() &&
           state.doomed_size() < kMaxDoomed && !is_kept(leaf, *checkpoint);
  };
  const wire::ArchivePlan& plan = state.plan();
  walk(blobs, state.root(), reaching(state.first_whole()), [&](const wire::ArchiveRun& leaf) {
    if (!has_expired(leaf, plan.quotes_s()) && !has_expired(leaf, plan.history_s())) return false;
    state.add_doomed(leaf.stem() + kEntries);
    state.set_first_whole(leaf.last() + 1);
    return true;
  });
  // A run is in the index of its last leaf, so it lasts as long as anything below it. The newest
  // leaf's index has the root, which readers may still be using.
  walk(blobs, state.root(), reaching(state.first_marked()), [&](const wire::ArchiveRun& leaf) {
    if (!has_expired(leaf, plan.history_s()) ||
        leaf.last() >= std::min(state.first_whole(), state.last())) {
      return false;
    }
    for (const char* kind : {kHistory, kIndex, kIndexCopy}) state.add_doomed(leaf.stem() + kind);
    state.set_first_marked(leaf.last() + 1);
    return true;
  });
}

void Upload::add_part(Blobs& blobs, wire::ArchiveRuns root) {
  auto& runs = *root.mutable_runs();
  runs.erase(runs.begin(), std::find_if(runs.begin(), runs.end(), reaching(state.first_marked())));
  Leaf leaf = pack(part, stem);
  Draft index{stem + kIndex};
  append(root, std::move(leaf.run), index);
  *state.mutable_root() = index.add(root);
  state.set_last(part.range.last);
  leaf.objects.push_back({stem + kIndexCopy, index.content});
  leaf.objects.push_back(std::move(index));
  try {
    for (const Draft& object : leaf.objects) {
      object.upload(blobs.store());
      if (is_overtaken) throw Error("another gateway was quicker");
    }
  } catch (const Error&) {
    for (const Draft& object : leaf.objects) blobs.store().remove(object.name);
    throw;
  }
}

void mend(ObjectStore& store, const wire::ArchiveRun& leaf, const Part& part) {
  const Leaf again = pack(part, leaf.stem());
  if (again.run.SerializeAsString() != leaf.SerializeAsString()) {
    throw Error("the objects {}.* are damaged, and this program packs their entries otherwise",
                leaf.stem());
  }
  for (const Draft& object : again.objects) object.upload(store);
}

}  // namespace comove::archive
