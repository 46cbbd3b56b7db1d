#include "log/archive/upload.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "log/archive/ownership.hpp"
#include "log/archive/restore_point.hpp"
#include "log/storage/checkpoints.hpp"
#include "log/storage/eras.hpp"
#include "wire/era.hpp"

namespace comove::archive {
namespace {

/// An upload adds one leaf, so these gain on any backlog.
constexpr std::uint64_t kMaxReleases = 4;
constexpr int kMaxDoomed = 64;
/// A turn scrubs two leaves, and more while they are small.
constexpr int kMinScrubs = 2;
constexpr int kMaxScrubs = 8;
constexpr std::uint64_t kScrubBytes = 32 << 20;
constexpr int kMaxDamaged = 16;
/// A place that lags gets leaves in the same way.
constexpr int kMaxCopies = 32;

constexpr std::array kKinds{kHistory, kEntries, kIndex, kIndexCopy};

bool has_blob(ObjectStore& store, const wire::ArchiveBlob& blob) try {
  wire::ArchiveRuns runs;
  fetch(store, blob, runs);
  return true;
} catch (const Damage&) {
  return false;
}

/// Has the newest restore point do without what has expired in `state`.
void note_expiry(ObjectStore& store, std::size_t rank, const wire::ArchiveState& state) {
  std::optional<Restorable> newest = find_newest(store, state.plan().folder());
  if (!newest) return;
  wire::ArchiveState& saved = *newest->point.mutable_state();
  if (saved.first_whole() >= state.first_whole() && saved.first_marked() >= state.first_marked()) {
    return;
  }
  if (saved.last() < state.first_whole()) return;
  saved.set_first_whole(std::max(saved.first_whole(), state.first_whole()));
  saved.set_first_marked(std::max(saved.first_marked(), state.first_marked()));
  newest->point.clear_log_format();
  newest->point.clear_ticket();
  save_point(store, rank, newest->point, newest->checkpoint);
}

bool may_be_in_use(const wire::ArchiveRun& run, Blobs& blobs, const wire::ArchiveState& state) {
  if (run.first() > state.last() || run.first() < state.first_marked()) return false;
  const Located leaf = locate(blobs, state.root(), run.first());
  return leaf.is_lost() || leaf.run->stem() == run.stem();
}

/// A note names a gateway's upload for as long as nothing can refer to it. So one that is found
/// later is of an upload that was cut short.
class UploadNote {
 public:
  UploadNote(const wire::ArchiveState& state, std::size_t rank)
      : name_(fmt::format("{}/upload-{}", state.plan().folder(), rank)) {}

  void write(ObjectStore& store, Index first, const std::string& stem) const {
    wire::ArchiveRun run;
    run.set_first(first);
    run.set_stem(stem);
    std::string content;
    log::put_block(content, run);
    store.put(name_, content);
  }

  void remove(ObjectStore& store) const { store.remove(name_); }

  /// Deletes that upload's objects, and the note. A store may bring back a note that was removed.
  void clean_up(ObjectStore& store, Blobs& blobs, const wire::ArchiveState& state) const {
    const std::optional<std::string> content = store.get(name_, 0, kWholeObject);
    if (!content) return;
    std::string_view rest = *content;
    if (wire::ArchiveRun run; log::take_block(rest, run) && !may_be_in_use(run, blobs, state)) {
      for (const char* kind : kKinds) store.remove(run.stem() + kind);
    }
    remove(store);
  }

 private:
  std::string name_;
};

}  // namespace

bool is_durable(const wire::ArchivePlan& plan) {
  return plan.url().find("://") != std::string::npos || !plan.second_url().empty();
}

void Upload::run(Blobs& blobs) {
  places_ = blobs.stores();
  choose_places(blobs);
  if (!state.has_lag()) return go_on(blobs);
  Blobs whole(without_lagging(blobs.stores(), state));
  go_on(whole);
}

void Upload::go_on(Blobs& blobs) {
  wire::ArchiveRuns root;
  bool sees_all = false;
  if (state.has_root()) {
    try {
      blobs.fetch(state.root(), root);  // The cache would hide its loss.
    } catch (const Damage& loss) {
      return replace_root(blobs, loss);
    }
    // A folder that only one machine has would be no copy for the others.
    const auto has_root = [&](const auto& store) { return has_blob(*store, state.root()); };
    sees_all = reaches_all_ &&
               (blobs.stores().size() == 1 || std::ranges::all_of(blobs.stores(), has_root));
    if (sees_all && !state.has_lag() && (is_alone || state.uploader() != rank)) {
      state.set_shared(state.last());
    }
  }
  state.set_uploader(rank);
  try {
    if (sees_all && !state.has_lag()) drop_losers(blobs);
    add_part(blobs, std::move(root));
  } catch (const Error& failure) {
    if (!sees_all || is_overtaken) throw;
    // The store may be full, so what expires cannot wait for an upload.
    const auto doomed = state.doomed();
    tend(blobs);
    if (!has_copied_ && std::ranges::equal(doomed, state.doomed())) throw;
    trouble = failure.what();
    return;
  }
  tend(blobs);
}

void Upload::claim_place(const Blobs& blobs, std::size_t place) const {
  const std::string& folder = state.plan().folder();
  ObjectStore& store = *blobs.stores()[place];
  if (state.point() != 0 && !read_owner(store, folder) && list_points(store, folder).empty()) {
    throw Error("{} has no restore point: every gateway must see the same place. If it is lost, {}",
                url_of(state.plan(), place),
                blobs.stores().size() > 1 ? "`comove archive set` with both places fills it again"
                                          : "start anew with `comove archive off`");
  }
  claim(store, folder, history);
}

void Upload::choose_places(Blobs& blobs) {
  for (std::size_t place = 0; place < blobs.stores().size(); ++place) {
    const bool lags = state.has_lag() && state.lag().place() == place;
    bool has_answered = false;
    try {
      claim_place(blobs, place);
      has_answered = true;
      if (lags) catch_up(blobs);
    } catch (const Foreign&) {
      throw;
    } catch (const Error& failure) {
      if (!may_lag(place)) throw;
      let_lag(place, failure);
      reaches_all_ = has_answered;
    }
  }
}

bool Upload::may_lag(std::size_t place) const {
  return state.has_lag() ? state.lag().place() == place : places_.size() == 2 && state.point() != 0;
}

void Upload::let_lag(std::size_t place, const Error& failure) {
  if (!state.has_lag()) {
    state.mutable_lag()->set_place(place);
    state.mutable_lag()->set_last(state.last());
  }
  trouble = fmt::format("uploads go only to {} for now: {}", url_of(state.plan(), 1 - place),
                        failure.what());
}

/// What the other place has lost meanwhile is found before its release, as any damage is.
void Upload::catch_up(Blobs& blobs) {
  Inspection copying(blobs, {blobs.stores()[state.lag().place()]}, Inspection::Mode::kFill);
  for (int done = 0; state.lag().last() < state.last(); ++done) {
    if (done >= kMaxCopies || (done >= kMinScrubs && copying.tally.bytes >= kScrubBytes)) return;
    const Index next = std::max(state.lag().last() + 1, state.first_marked());
    const Located leaf = locate(blobs, state.root(), next);
    copying.check(state, leaf);
    state.mutable_lag()->set_last(leaf.run->last());
    has_copied_ = true;
  }
  state.clear_lag();
}

void Upload::add_part(Blobs& blobs, wire::ArchiveRuns root) {
  auto& runs = *root.mutable_runs();
  runs.erase(runs.begin(), std::find_if(runs.begin(), runs.end(), reaching(state.first_marked())));
  Leaf leaf = pack(part, stem);
  Draft index{stem + kIndex};
  append(root, std::move(leaf.run), index);
  const wire::ArchiveBlob new_root = index.add_root(root);
  leaf.objects.push_back({stem + kIndexCopy, index.content});
  leaf.objects.push_back(std::move(index));
  const UploadNote note(state, rank);
  const Stores& stores = blobs.stores();
  std::optional<std::pair<std::size_t, Error>> refusal;
  try {
    for (std::size_t place = 0; place < stores.size(); ++place) {
      note.clean_up(*stores[place], blobs, state);
      try {
        note.write(*stores[place], part.range.first, stem);
        for (const Draft& object : leaf.objects) {
          object.upload(*stores[place]);
          has_yielded = is_overtaken;
          if (has_yielded) throw Error("another gateway was quicker");
        }
      } catch (const Error& failure) {
        if (refusal || is_overtaken || state.has_lag() || !may_lag(place)) throw;
        refusal.emplace(place, failure);
      }
    }
    // The objects that it has got stay, as it will need them when it catches up.
    for (const auto& store : stores) note.remove(*store);
  } catch (const Error&) {
    for (const auto& store : stores) {
      for (const Draft& object : leaf.objects) store->remove(object.name);
    }
    throw;
  }
  if (refusal) let_lag(refusal->first, refusal->second);
  *state.mutable_root() = new_root;
  state.set_last(part.range.last);
  wire::ArchiveRun& added = unconfirmed.emplace_back();
  added.set_first(part.range.first);
  added.set_last(part.range.last);
  added.set_stem(stem);
}

/// A loser may have saved a restore point, so it stays until the log has a later one.
void Upload::drop_losers(Blobs& blobs) {
  while (!unconfirmed.empty() && unconfirmed.front().last() < state.point()) {
    const wire::ArchiveRun& run = unconfirmed.front();
    if (run.first() >= state.first_marked() && !may_be_in_use(run, blobs, state)) {
      for (const auto& store : blobs.stores()) {
        for (const char* kind : kKinds) store->remove(run.stem() + kind);
      }
    }
    unconfirmed.erase(unconfirmed.begin());
  }
}

void Upload::add_point() {
  wire::RestorePoint point;
  wire::ArchiveState& saved = *point.mutable_state() = state;
  saved.set_point(state.last());
  saved.set_point_ns(count(stamp));
  *saved.mutable_kept() = checkpoint->kept();
  *point.mutable_lineage() = history.lineage;
  point.set_term(checkpoint->term());
  const Stores level = without_lagging(places_, state);
  for (const auto& store : level) claim(*store, state.plan().folder(), history);
  for (const auto& store : level) save_point(*store, rank, point, *checkpoint);
  state = saved;
  has_new_point_ = true;
}

void Upload::tend(Blobs& blobs) {
  const auto attempt = [this](const auto& job) {
    try {
      if (state.has_root() && !is_overtaken) job();
    } catch (const Error& failure) {
      if (trouble.empty()) trouble = failure.what();
    }
  };
  if (state.last() == checkpoint->index()) attempt([&] { add_point(); });
  if (!reaches_all_) return;
  attempt([&] { delete_doomed(); });
  // One place is one copy. But the other may lag because it is full, so things still expire.
  if (!state.has_lag()) attempt([&] { release(blobs); });
  attempt([&] { expire(blobs); });
  if (has_new_point_ && !state.has_lag()) attempt([&] { scrub(blobs); });
}

void Upload::delete_doomed() {
  if (state.doomed().empty()) return;
  // There may be no room for that before the deletions, or even after the first of them.
  const auto try_to_note = [this](ObjectStore& store) {
    try {
      if (!has_new_point_ || state.has_lag()) note_expiry(store, rank, state);
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  for (const auto& store : places_) {
    const bool is_noted = try_to_note(*store);
    claim(*store, state.plan().folder(), history);
    for (const std::string& name : state.doomed()) store->remove(name);
    if (!is_noted) try_to_note(*store);
  }
  state.clear_doomed();
}

bool Upload::is_older(const wire::ArchiveRun& run, std::uint64_t seconds) const {
  return earliest && to_time(run.sealed_ns()) + std::chrono::seconds(seconds) < *earliest;
}

/// The log may not rest on it. A restore from a place's newest point needs history, but no quotes.
bool Upload::has_expired(const wire::ArchiveRun& run, std::string_view kind) const {
  const wire::ArchivePlan& plan = state.plan();
  const auto is_past = [&](std::uint64_t limit_s) {
    return limit_s != 0 && is_older(run, std::max(limit_s, plan.local_s()));
  };
  const bool is_old = is_past(plan.history_s()) || (kind == kEntries && is_past(plan.quotes_s()));
  const auto is_needed = [&](const wire::ArchiveState& saved) {
    std::vector<log::Mark> marks;
    for (const auto& kept : saved.kept()) marks.push_back({kept.stream(), kept.key()});
    return run.last() >= saved.point() || (kind == kHistory && is_kept(run, marks));
  };
  return is_old && !is_kept(run, log::kept_marks(*checkpoint)) && !is_needed(state) &&
         std::ranges::none_of(saved_states_, is_needed);
}

/// The gateways' copies are the last from which damage can be mended, so it is looked for again.
void Upload::release(Blobs& blobs) {
  Inspection inspection(blobs, blobs.stores(), Inspection::Mode::kMend);
  for (std::uint64_t left = kMaxReleases; left > 0 && state.released() < state.last(); --left) {
    const Located leaf = locate(blobs, state.root(), state.released() + 1);
    const wire::ArchiveRun& run = *leaf.run;
    if (leaf.is_lost() || !has_expired(run, kHistory)) {
      const bool is_due = is_durable(state.plan()) && run.last() <= state.shared() &&
                          is_older(run, state.plan().local_s());
      if ((!is_due && !leaf.is_lost()) || !inspect(blobs, inspection, leaf)) return;
    }
    state.set_released(run.last());
    state.set_released_index(leaf.index_name());
  }
}

void Upload::expire(Blobs& blobs) {
  // A place that has caught up keeps its old restore point until a new one is saved.
  if (places_.size() > 1 && (state.has_lag() || !has_new_point_)) {
    for (const auto& store : places_) {
      const auto points = list_points(*store, state.plan().folder());
      if (!points.empty()) saved_states_.push_back(points.front().state());
    }
  }
  const auto has_room = [this] { return state.doomed_size() < kMaxDoomed; };
  while (has_room() && state.first_whole() < state.last()) {
    const Located leaf = locate(blobs, state.root(), state.first_whole());
    if (!has_expired(*leaf.run, kEntries)) break;
    if (!leaf.is_lost()) state.add_doomed(leaf.run->stem() + kEntries);
    state.set_first_whole(leaf.run->last() + 1);
  }
  // A run is in the index of its last leaf, so it lasts as long as anything below it. The index of
  // the last leaf that is released has the root to go back to.
  while (has_room() && state.first_marked() < state.released()) {
    const Located leaf = locate(blobs, state.root(), state.first_marked());
    if (!has_expired(*leaf.run, kHistory) ||
        leaf.run->last() >= std::min(state.first_whole(), state.released())) {
      break;
    }
    if (!leaf.is_lost()) state.add_doomed(leaf.run->stem() + kHistory);
    state.add_doomed(leaf.index_name());
    state.add_doomed(copy_of(leaf.index_name()));
    state.set_first_marked(leaf.run->last() + 1);
  }
}

void Upload::scrub(Blobs& blobs) {
  Inspection inspection(blobs, blobs.stores(), Inspection::Mode::kMend);
  // One record of damage is looked at again, and goes to the end if it still holds.
  if (!state.damaged().empty()) {
    const Index last = state.damaged(0).last();
    if (last >= state.first_marked()) inspect(blobs, inspection, locate(blobs, state.root(), last));
    if (last < state.first_marked()) state.mutable_damaged()->DeleteSubrange(0, 1);
  }
  for (int done = 0; done < kMaxScrubs && !unsound && state.has_root() && !is_overtaken; ++done) {
    if (done >= kMinScrubs && inspection.tally.bytes >= kScrubBytes) return;
    const Index next = std::clamp(state.scrubbed() + 1, state.first_marked(), state.last());
    const Located leaf = locate(blobs, state.root(), next);
    inspect(blobs, inspection, leaf);
    if (leaf.run->last() >= state.last()) return state.set_scrubbed(0);
    state.set_scrubbed(leaf.run->last());
  }
}

bool Upload::inspect(Blobs& blobs, Inspection& inspection, const Located& leaf) {
  const wire::ArchiveRun& run = *leaf.run;
  const bool is_sound = inspection.check(state, leaf);
  for (const std::string& name : std::exchange(inspection.tally.mended, {})) {
    spdlog::warn("archive: {} was missing or damaged, and is mended", name);
  }
  auto& known = *state.mutable_damaged();
  const auto is_of_run = [&](const wire::ArchiveDamage& damage) {
    return damage.first() <= run.last() && run.first() <= damage.last();
  };
  known.erase(std::remove_if(known.begin(), known.end(), is_of_run), known.end());
  const std::vector<wire::ArchiveDamage> found = std::exchange(inspection.tally.damaged, {});
  if (is_sound) return true;
  if (run.last() <= state.released()) {
    if (known.size() < kMaxDamaged) *known.Add() = found.front();
  } else if (!leaf.is_lost()) {
    unsound = run;
  } else if (run.first() > std::max(state.released() + 1, state.first_marked())) {
    go_back(blobs, run.first() - 1, locate(blobs, state.root(), run.first() - 1).index_name(),
            found.front().object());
  } else {
    go_back(blobs, state.released(), state.released_index(), found.front().object());
  }
  return false;
}

void Upload::replace_root(Blobs& blobs, const Damage& loss) {
  ObjectStore& store = *blobs.stores().front();
  if (list_points(store, state.plan().folder()).empty()) {
    throw Error("{}, and has no restore point: every gateway must see the same place", loss.what());
  }
  const std::string lost = state.root().object();
  state.set_uploader(rank);
  if (const std::optional<Restorable> newest = find_newest(store, state.plan().folder())) {
    const wire::ArchiveState& sound = newest->point.state();
    if (sound.last() >= state.released() && sound.last() <= checkpoint->index() &&
        wire::era_of(newest->point.term()) == log::era_at(checkpoint->eras(), sound.last())) {
      return go_back(blobs, sound.last(), sound.root().object(), lost);
    }
  }
  go_back(blobs, state.released(), state.released_index(), lost);
}

void Upload::go_back(const Blobs& blobs, Index last, const std::string& index,
                     std::string_view cause) {
  std::optional<wire::ArchiveBlob> root;
  for (const auto& store : blobs.stores()) {
    for (const std::string& name : {index, copy_of(index)}) {
      if (last != 0 && !root) root = root_in(index, store->get(name, 0, kWholeObject).value_or(""));
    }
  }
  if (last != 0 && !root && last > state.released()) {
    return go_back(blobs, state.released(), state.released_index(), cause);
  }
  if (last != 0 && !root) {
    throw Error("the archive has lost {}: put it back, or start anew with `comove archive off`",
                cause);
  }
  state.clear_root();
  if (root) *state.mutable_root() = *root;
  state.set_last(last);
  if (state.has_lag()) state.mutable_lag()->set_last(std::min(state.lag().last(), last));
  state.set_point(0);
  state.set_shared(state.released());
  trouble = fmt::format("it has lost {}, so the entries after {} are uploaded again", cause, last);
}

void mend(const Stores& stores, const wire::ArchiveState& state, const wire::ArchiveRun& leaf,
          const Part& part) {
  const Leaf again = pack(part, leaf.stem());
  if (again.run.SerializeAsString() != leaf.SerializeAsString()) {
    throw Error("the objects {}.* are damaged, and this program packs their entries otherwise",
                leaf.stem());
  }
  for (const Listed& listed : list_objects(leaf, state)) {
    const Draft& object = *std::ranges::find(again.objects, listed.name, &Draft::name);
    for (const auto& store : stores) object.upload(*store);
  }
}

}  // namespace comove::archive
