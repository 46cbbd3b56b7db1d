#include "log/restore/join.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "log/restore/entry_join.hpp"
#include "log/restore/stopped_history.hpp"
#include "log/start_record.hpp"
#include "log/storage/checkpoints.hpp"
#include "log/storage/eras.hpp"
#include "log/storage/salvage.hpp"
#include "wire/roster.hpp"

namespace comove::log {
namespace {

constexpr const char* kDraftName = "restore.new";

using Folders = std::span<const StoppedFolder>;

std::optional<wire::Roster> find_parent(Folders folders) {
  const StoppedFolder& first = folders.front();
  std::optional<wire::Roster> parent = first.roster;
  for (const StoppedFolder& each : folders) {
    if (each.roster.has_value() != parent.has_value()) {
      throw Error("{}{} does not say which log it has; leave it out, or give it alone",
                  wire::kAnotherLog, (parent ? each : first).name);
    }
    if (!parent) continue;
    if (each.roster->lineage().identity() != parent->lineage().identity()) {
      throw Error("{}{} keeps log {}, but {} keeps log {}; leave out the one that is not wanted",
                  wire::kAnotherLog, first.name,
                  wire::format_identity(parent->lineage().identity()), each.name,
                  wire::format_identity(each.roster->lineage().identity()));
    }
    parent = wire::merge(*parent, *each.roster);
  }
  return parent;
}

/// Copies the entries into sealed segments, which end where the old ones did and keep their ages.
class Copier {
 public:
  Copier(Folders folders, const Folder& into, const Config& config, UnixNanos now, Joined& joined)
      : folders_(folders),
        into_(into),
        config_(config),
        now_(now),
        joined_(joined),
        entries_(folders),
        history_(folders),
        eras_(eras_of(joined.checkpoint)) {
    for (const StoppedFolder& each : folders) {
      require_era({each.checkpoint.term(), each.checkpoint.index()});
    }
  }

  /// The checkpoint covers the stretch, so it goes on past lost entries. Returns those.
  EntrySet copy(const Stretch& stretch, bool is_shelved) {
    draft_ = {.after = position_at(stretch.lower()), .is_shelved = is_shelved};
    last_ = draft_.after;
    EntrySet lost;
    for (Index index = stretch.lower() + 1; index <= stretch.upper(); ++index) {
      Entry entry = entries_.take(index);
      if (!entry) entry = history_.find(index);
      if (!entry) lost += Stretch(index - 1, index);
      add(entry && !is_loss(*entry) ? entry : make_barrier(index));
    }
    if (is_shelved) seal();
    return lost;
  }

  /// Goes on beyond the checkpoint, where the first lost entry ends the log.
  void copy_rest(const OnEntry& on_later) {
    joined_.known = known_by(joined_.checkpoint);
    const auto take = [&](const Entry& entry) {
      add(entry);
      joined_.known.add(last_);
      if (on_later) on_later(*entry);
    };
    for (Entry entry; (entry = entries_.take(last_.index + 1)) && !is_loss(*entry);) take(entry);
    // An older folder may go a little further, though nothing shows that the rest follows that.
    while (const Entry entry = entries_.open().successor(last_)) take(entry);
    seal();
    joined_.last = last_;
    joined_.eras = eras_;
  }

  /// As Joined::left_out.
  std::string find_left_out() const {
    for (const StoppedFolder& each : folders_) {
      const Term settled = each.roster ? each.roster->lineage().restore().last_term() : 0;
      if (each.end > last_ || is_any_left_out(find_ends({each.tail}), 0, last_, eras_) ||
          is_any_left_out(find_ends(each.aside), settled, last_, eras_)) {
        return each.name;
      }
    }
    return {};
  }

  bool has_kept_any() const { return has_kept_any_; }
  const StoppedHistory& history() const { return history_; }

 private:
  Position position_at(Index index) const {
    const wire::LogCheckpoint& checkpoint = joined_.checkpoint;
    if (index == kOrigin.index) return kOrigin;
    if (index == checkpoint.index() && checkpoint.term() != 0) return {checkpoint.term(), index};
    for (const StoppedFolder& each : folders_) {
      for (const auto* names : {&each.segments, &each.shelved}) {
        const auto starts = [](const SegmentName& name) { return name.after.index; };
        const auto name = std::ranges::find(*names, index, starts);
        if (name != names->end()) return name->after;
      }
    }
    return {std::max(kOrigin.term, sound_term_), index};
  }

  Entry make_barrier(Index index) const {
    const wire::LogCheckpoint& checkpoint = joined_.checkpoint;
    const Term term = std::max(last_.term, index == checkpoint.index() ? checkpoint.term() : 0);
    return make_loss({term, index}, checkpoint.index());
  }

  void require_era(Position committed) const {
    const wire::Era era = era_at(eras_, committed.index);
    if (committed.term != 0 && era != 0 && era != wire::era_of(committed.term)) {
      refuse_two_histories(committed.index);
    }
  }

  void add(const Entry& entry) {
    last_ = position_of(*entry);
    if (!is_loss(*entry)) {
      if (std::exchange(sound_term_, last_.term) > last_.term) refuse_two_histories(last_.index);
      last_.index > joined_.checkpoint.index() ? note_era(eras_, *entry) : require_era(last_);
      if (!entry->stream().empty()) joined_.last_keys[entry->stream()] = entry->key();
      has_kept_any_ = true;
    }
    unsealed_.push_back(entry);
    unsealed_bytes_ += block_bytes(*entry);
    const bool is_full = entries_.segment() == nullptr && unsealed_bytes_ >= config_.segment_bytes;
    if (is_full || entries_.is_border(last_.index)) seal();
  }

  void seal() {
    if (unsealed_.empty()) return;
    const EntryJoin::Segment* old = entries_.segment();
    const auto sealed =
        old != nullptr ? inspect_segment(old->owner->folder, old->name).sealed_at() : std::nullopt;
    draft_.last = last_;
    write_sealed_segment(into_, draft_, std::exchange(unsealed_, {}), kDraftName,
                         sealed.value_or(now_));
    draft_.after = last_;
    unsealed_bytes_ = 0;
  }

  Folders folders_;
  const Folder& into_;
  const Config& config_;
  UnixNanos now_;
  Joined& joined_;
  EntryJoin entries_;
  StoppedHistory history_;
  Eras eras_;
  SegmentName draft_;
  Entries unsealed_;
  std::uint64_t unsealed_bytes_ = 0;
  Position last_ = kOrigin;
  /// Of the last entry that is not a barrier for a lost one.
  Term sound_term_ = 0;
  bool has_kept_any_ = false;
};

/// `kept` is what the history and the shelf have before `base`. No peer will fill in the rest.
void record_start(wire::LogHoldings& record, Index base, const EntrySet& kept) {
  record.set_first_owed(base + 1);
  record.clear_gaps();
  if (kept.empty()) return;
  for (const Stretch& hole : EntrySet(Stretch(kept.begin()->lower(), base)) - kept) {
    wire::LogHoldings::Gap& gap = *record.add_gaps();
    gap.set_first(hole.lower() + 1);
    gap.set_last(hole.upper());
  }
}

}  // namespace

Joined join_folders(std::span<const NamedDisk> disks, const Folder& into, const Config& config,
                    UnixNanos now, const OnEntry& on_later) {
  std::vector<StoppedFolder> folders;
  for (const auto& [name, disk] : disks) {
    if (folders.emplace_back(name, *disk, config).is_empty()) folders.pop_back();
  }
  if (folders.empty()) throw Error("no folder has an entry or a checkpoint");
  const auto covers = [](const StoppedFolder& each) { return each.checkpoint.index(); };
  const StoppedFolder& furthest = *std::ranges::max_element(folders, {}, &StoppedFolder::end);
  Joined joined{.source = furthest.name,
                .parent = find_parent(folders),
                .checkpoint = std::ranges::max_element(folders, {}, covers)->checkpoint,
                .retained = furthest.retained};
  const Index covered = std::max(joined.checkpoint.index(), kOrigin.index);
  EntrySet owed;
  for (const StoppedFolder& each : folders) {
    owed += wire::part_of(each.owed, Stretch(kOrigin.index, covered));
    joined.lost_history += each.owed_history;
    joined.term = std::max({joined.term, each.vote.term, each.end.term});
  }
  // Limits have dropped what lies between two stretches, so all but the last go on the shelf.
  const Index base = contains(owed, covered) ? owed.rbegin()->lower() : covered;
  const EntrySet shelved = owed - Stretch(base, covered);

  Copier copier(folders, into, config, now, joined);
  for (const Stretch& stretch : shelved) joined.lost += copier.copy(stretch, true);
  joined.lost += copier.copy({base, covered}, false);
  copier.copy_rest(on_later);
  joined.left_out = copier.find_left_out();
  if (!copier.has_kept_any() && !joined.left_out.empty()) {
    throw Error("no folder has a usable checkpoint or the log's first entry; use another backup");
  }
  joined.term = std::max(joined.term, joined.last.term);

  const EntrySet kept = copier.history().copy(into, base, now) + shelved;
  record_start(joined.retained, base, kept);
  const wire::Holes accepted = joined.parent ? joined.parent->lineage().holes() : wire::Holes{};
  joined.lost = beyond(accepted, joined.lost);
  joined.lost_history = beyond(accepted, wire::part_of(joined.lost_history, {0, base}) - kept);
  return joined;
}

Joined start_after(wire::LogCheckpoint checkpoint, const wire::Lineage& parent,
                   std::string source) {
  Joined joined{.source = std::move(source),
                .parent = wire::Roster{},
                .last = {checkpoint.term(), checkpoint.index()},
                .eras = eras_of(checkpoint),
                .known = known_by(checkpoint),
                .term = checkpoint.term()};
  *joined.parent->mutable_lineage() = parent;
  record_start(joined.retained, checkpoint.index(), {});
  joined.checkpoint = std::move(checkpoint);
  return joined;
}

wire::Roster plan_restore(const Joined& joined, const Config& config, std::uint64_t lot) {
  wire::Roster roster = first_roster(config, lot | 1);
  if (joined.parent) wire::inherit(roster, *joined.parent);
  wire::Lineage& lineage = *roster.mutable_lineage();
  if (!joined.lost.empty() || lineage.damaged_through() > joined.last.index) {
    lineage.set_damaged_through(joined.last.index);
  }
  lineage.mutable_holes()->Clear();
  wire::Restore& restore = *lineage.mutable_restore();
  restore.set_source(joined.source);
  restore.set_has_lost_entries(!joined.lost.empty());
  return roster;
}

void finish_folder(const Folder& into, const Joined& joined, const wire::Roster& roster,
                   const Config& config) {
  write_open_segment(into, {joined.last}, {}, kDraftName);
  if (joined.checkpoint.index() != 0) {
    for (const char* name : {kCheckpointFile, kSpareCheckpointFile}) {
      into.save(name, joined.checkpoint);
    }
  }
  save_start_record(into, joined.retained);
  const MembersRecord members{
      .roster = std::make_shared<const wire::Roster>(roster),
      .halt = roster.seats_size() == 1 ? "its folder has been restored" : "",
      .awaits_leader = true,
      .home = to_string(config.replicas[config.rank].address)};
  save_vote(into, {.term = joined.term, .members = members}, true);
}

}  // namespace comove::log
