#include "log/storage/store.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "log/storage/abandoned.hpp"
#include "log/storage/birthmark.hpp"
#include "log/storage/known_entries.hpp"
#include "log/storage/salvage.hpp"

namespace comove::log {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRetentionPause = 2s;
/// Freeing a whole segment's entries at once would hold up the node's thread.
constexpr int kMaxEvictions = 512;
/// With this much in memory beyond the cache and a segment, a leader takes no more entries.
constexpr std::uint64_t kMaxUnsealedBytes = 512 << 20;
/// Entries that come this soon after another count as having come with it.
constexpr Duration kArrivalGrain = 20ms;

/// The newest stamp on the disk, leaving out any that follow a leap and have yet to span the
/// probation: the clock that made them may be the wrong one that is read now.
std::optional<UnixNanos> newest_stamp(const SealedSegments& sealed_segments,
                                      const HistoryFiles& history) {
  std::vector<UnixNanos> stamps = history.stamps();
  for (const SealedSegment* segment = sealed_segments.find(sealed_segments.base().index + 1);
       segment != nullptr; segment = sealed_segments.find(segment->last() + 1)) {
    if (const auto sealed = segment->sealed_at()) stamps.push_back(*sealed);
  }
  if (stamps.empty()) return {};
  const auto is_older = [&](UnixNanos stamp) {
    return stamp + AgeClock::kProbation < stamps.back();
  };
  const auto older = std::find_if(stamps.rbegin(), stamps.rend(), is_older);
  // History files are up to a period apart with no leap.
  const bool has_leapt =
      older != stamps.rend() && *older + 2 * HistoryFiles::kFilePeriod < *std::prev(older);
  return has_leapt ? *older : stamps.back();
}

std::string describe_loss(const EntrySet& lost) {
  return fmt::format("the segment that holds entry {} is damaged or missing", upper(lost));
}

}  // namespace

struct Store::Batch {
  std::optional<Vote> vote;
  bool copies_members = false;
  bool vote_stored = false;
  /// Set if the log is reset. The batch then leaves what the shelf has in `shelved`, even if it
  /// fails later, as retention may have to make room for the rest.
  std::shared_ptr<Shelf::Leftover> reset;
  std::optional<Shelf::Stock> shelved;
  bool roll = false;
  std::uint64_t reserve_bytes = 0;
  Position after;
  Entries entries;
  /// For TailFiles::cut().
  Entries held;
};

Store::Store(Env& env, const Config& config, std::function<void()> on_flushed)
    : Store(env, config, std::move(on_flushed), list_segments(clear_if_abandoned(env.disk()))) {}

Store::Store(Env& env, const Config& config, std::function<void()> on_flushed,
             const std::vector<SegmentName>& names)
    : env_(env),
      config_(config),
      on_flushed_(std::move(on_flushed)),
      folder_(env.disk(), config.cluster_id),
      sealed_segments_(env, folder_, names),
      history_(env, folder_, config.history_file_bytes),
      shelf_(env, folder_, sealed_segments_.upkeep_lane()),
      clock_(env, config, newest_stamp(sealed_segments_, history_)),
      checkpoints_(env, folder_, kCheckpointFile),
      spare_(env, folder_, kSpareCheckpointFile),
      tail_(folder_, config.segment_bytes),
      stored_vote_(load_vote(folder_)),
      members_(config, stored_vote_.members),
      roll_at_(env.now() + config.segment_age),
      lane_(env.make_lane("log-write")) {
  set_vote(stored_vote_.term, stored_vote_.voted_for);
  // A process that was killed may have left names that are visible but not yet durable.
  env.disk().sync_names();
  if (checkpoints_.stored() < base().index) checkpoints_.save(spare_.latest());
  recover_tail(names);
  if (is_blank()) members_.forget_hearsay();
  if (!is_blank()) members_.upgrade(checkpoints_.latest()->losses().empty() ? 0 : end().index);
  if (!is_blank() && is_copy(env.disk(), members_.lineage().identity())) {
    spdlog::warn("log: this folder is a copy, and counts as a lost disk; {}", advice_on_copies());
    members_.note_copy();
  }
  // The first segment is there before a replica first stands for election.
  const bool has_stood = term_ > std::max(kOrigin.term, wire::first_term_of(wire::era_of(term_)));
  if (tail_.was_damaged() || lacks_end() || (names.empty() && has_stood && is_blank())) {
    members_.halt("entries at the end of its log are damaged or missing");
  }
  for (const Index damaged : sealed_segments_.damaged()) {
    const SealedSegment& segment = *sealed_segments_.find(damaged);
    if (members_.seats() == 1 && segment.bytes == 0) {
      sealed_segments_.note_lost(segment.name, find_lost(folder_, segment.name));
    }
  }
  vote_damaged_ = stored_vote_.members.roster && !is_vote_whole(folder_);
  if (term_ < last().term) {
    set_vote(last().term, 0);
  }
  stored_vote_ = {term_, voted_for_, stored_vote_.members};
  if (!can_start_after(base())) {
    spdlog::error("log: the checkpoint is damaged or missing; this replica needs one from a peer");
    checkpoints_.require(base().index);
  }
  const wire::LogCheckpoint& checkpoint = *checkpoints_.latest();
  if (checkpoint.index() <= stored_ && position(checkpoint.index()).term == checkpoint.term()) {
    commit(checkpoint.index());
  }
}

void Store::recover_tail(std::vector<SegmentName> names) {
  std::erase_if(names, [](const SegmentName& name) { return name.last.has_value(); });
  const wire::LogCheckpoint& checkpoint = *checkpoints_.latest();
  const bool is_alone = members_.seats() == 1;
  // If what comes before the open segments was committed, the newest sealed one is missing.
  const auto next = std::ranges::find_if(names, [this](const SegmentName& name) {
    return name.after.index >= sealed_segments_.last().index;
  });
  if (next != names.end() && (is_alone || (checkpoint.term() == next->after.term &&
                                           checkpoint.index() >= next->after.index))) {
    sealed_segments_.note_missing(next->after);
  }
  entry_eras_ = read_eras(folder_, sealed_segments_, checkpoint.index());
  cache_base_ = sealed_segments_.last();
  committed_ = cache_base_.index;
  for (Entry& entry : tail_.recover(cache_base_, names, is_alone)) {
    place(std::move(entry));
  }
  std::vector<Entries> unused = read_set_aside(folder_.disk());
  unused.push_back(tail_.take_stranded());
  aside_ends_ = find_ends(unused);
  tail_bytes_ = tail_.bytes();
  stored_ = last().index;
  checkpoints_.cover(stored_);
  spare_.cover(~Index{0});
  arrivals_.clear();
}

Index Store::first_kept() const {
  const Index first = base().index + 1;
  // A reader needs the marked entries beside them.
  const SealedSegment* shelved = shelf_.seek(first_marked());
  return shelved == nullptr ? first : std::clamp(shelved->first(), first_marked(), first);
}

const std::string& Store::trouble() const {
  for (const std::string* reason :
       {&error_, &read_error_, &sealed_segments_.seal_error(), &checkpoints_.error()}) {
    if (!reason->empty()) return *reason;
  }
  return spare_.error();
}

Duration Store::write_lag() const {
  const Instant now = env_.now();
  return now - std::min(writing_since_.value_or(now), arrivals_.empty() ? now : arrivals_[0].at);
}

bool Store::is_overfull() const {
  return cached_bytes_ > config_.cache_bytes + config_.segment_bytes + kMaxUnsealedBytes;
}

std::uint64_t Store::reserve_bytes() const {
  return std::max(config_.reserve_bytes,
                  config_.reserve_bytes / 2 + 2 * checkpoints_.latest()->state().size());
}

std::vector<const SealedSegment*> Store::damaged_segments() const {
  std::vector<const SealedSegment*> segments;
  for (const Index last : shelf_.damaged()) segments.push_back(shelf_.find(last));
  for (const Index last : sealed_segments_.damaged())
    segments.push_back(sealed_segments_.find(last));
  return segments;
}

EntrySet Store::sound() const {
  EntrySet shelved = shelf_.entries();
  EntrySet logged(Stretch(base().index, committed_));
  for (const SealedSegment* segment : damaged_segments()) {
    if (segment->lost) (segment->name.is_shelved ? shelved : logged) -= *segment->lost;
  }
  return shelved + logged;
}

Index Store::first_unbroken() const {
  const std::set<Index>& unrepaired = sealed_segments_.unrepaired();
  return (unrepaired.empty() ? base().index : *unrepaired.rbegin()) + 1;
}

EntrySet Store::lost() const {
  EntrySet owed(Stretch(sealed_segments_.first_owed() - 1, committed_));
  // Nobody else has what a single replica has shelved.
  if (members_.seats() == 1) owed += shelf_.entries();
  return owed - sound();
}

void Store::survey(const SegmentName& name, std::function<void()> done) {
  const auto lost = std::make_shared<std::optional<EntrySet>>();
  attempt(
      sealed_segments_.upkeep_lane(), [this, lost, name] { *lost = find_lost(folder_, name); },
      [this, lost, name, done = std::move(done)](const std::string&) {
        name.is_shelved ? shelf_.note_lost(name, *lost) : sealed_segments_.note_lost(name, *lost);
        halt_if_lost();
        done();
      });
}

bool Store::is_sure_of_damage() const {
  return std::ranges::all_of(damaged_segments(),
                             [](const SealedSegment* it) { return it->lost.has_value(); });
}

std::string Store::damage() const {
  const wire::Lineage& lineage = members_.lineage();
  const Index saved = checkpoints_.latest()->index();
  if (lacks_end() || is_any_left_out(aside_ends_, lineage.restore().last_term(), last(), eras())) {
    return "entries at the end of its log are damaged, missing or set aside";
  }
  if (const EntrySet news = beyond(lineage.holes(), lost() + (shelf_.entries() - sound()));
      !news.empty()) {
    return describe_loss(news);
  }
  if (!history_.damaged().empty()) return "a history file is damaged";
  // Only a checkpoint leads past the barrier for an entry that an earlier restore found lost.
  const bool may_be_barred =
      saved < lineage.damaged_through() && !is_blank() && !members_.awaits_leader();
  return can_start_after(base()) && !may_be_barred ? "" : "its checkpoint is damaged or too old";
}

void Store::halt_if_lost() {
  // Under a file of several it does not run, and a founding that is refused changes nothing.
  if (config_.replicas.size() > 1) return;
  const wire::Lineage& lineage = members_.lineage();
  // Releases up to 0.6.0 did not record which losses they had accepted.
  const EntrySet news = lineage.has_holes() ? wire::beyond(lineage.holes(), lost())
                                            : lost() - Stretch(0, lineage.damaged_through());
  if (!news.empty()) members_.halt(describe_loss(news));
}

Position Store::end() const {
  const wire::LogCheckpoint& checkpoint = *checkpoints_.latest();
  if (checkpoint.index() <= last().index) return last();
  return {std::max(checkpoint.term(), last().term), checkpoint.index()};
}

Entries Store::slice(Index after, Index last) const {
  const auto at = [this](Index index) { return cache_.begin() + (index - cache_base_.index); };
  return {at(after), at(last)};
}

Eras Store::eras() const {
  const wire::LogCheckpoint& checkpoint = *checkpoints_.latest();
  if (checkpoint.index() == 0) return entry_eras_;
  if (checkpoint.index() >= last().index) return eras_of(checkpoint);
  return join(eras_of(checkpoint), checkpoint.index(), entry_eras_);
}

Position Store::position(Index index) const {
  if (index >= cache_base_.index) {
    return index == cache_base_.index ? cache_base_ : position_of(*entry(index));
  }
  const SealedSegment* segment = sealed_segments_.find(index + 1);
  return segment != nullptr ? segment->name.after : base();
}

void Store::put(Entry entry) {
  invariant(entry->term() >= position(entry->index() - 1).term, "terms never fall along the log");
  members_.note_led();
  place(std::move(entry));
}

void Store::place(Entry entry) {
  const Index keep = entry->index() - 1;
  invariant(keep >= committed_ && keep <= last().index, "an entry goes into the uncommitted tail");
  while (last().index > keep) {
    cached_bytes_ -= weight(*cache_.back());
    cache_.pop_back();
  }
  stored_ = std::min(stored_, keep);
  writing_to_ = std::min(writing_to_, keep);
  while (!arrivals_.empty() && arrivals_.back().index > keep) arrivals_.pop_back();
  if (arrivals_.empty() || env_.now() >= arrivals_.back().at + kArrivalGrain) {
    arrivals_.push_back({keep + 1, env_.now()});
  }
  members_.put(entry);
  note_era(entry_eras_, *entry);
  cached_bytes_ += weight(*entry);
  cache_.push_back(std::move(entry));
}

void Store::commit(Index index) {
  invariant(index <= last().index, "only entries in the log are committed");
  committed_ = std::max(committed_, index);
  members_.commit(committed_);
}

void Store::reset(Position base, Index first_owed) {
  KnownEntries known = known_by(*checkpoints_.latest());
  known.add(base);
  const Index end = std::max(committed_, std::min(last().index, base.index));
  Index sure = end;
  while (sure > committed_ && !known.has(position(sure))) --sure;
  leftover_ = std::make_shared<Shelf::Leftover>(
      Shelf::Leftover{sealed_segments_.last(), slice(sealed_segments_.last().index, sure),
                      slice(sure, end), clock_.stamp()});
  for (const Index last : sealed_segments_.damaged()) {
    if (last < first_owed) leftover_->beyond_repair.push_back(sealed_segments_.find(last)->name);
  }
  // So it is with a lost start, which no file names.
  const SealedSegment* shelved = shelf_.seek(0);
  const Position start = shelved != nullptr ? shelved->name.after : sealed_segments_.base();
  if (sealed_segments_.first_owed() <= start.index && start.index < first_owed) {
    leftover_->beyond_repair.push_back(
        {{kOrigin.term, sealed_segments_.first_owed() - 1}, start, true});
  }
  arrivals_.clear();
  members_.note_led();
  members_.reset();
  entry_eras_.Clear();
  note_era(entry_eras_, base.index, wire::era_of(base.term));
  cache_.clear();
  cached_bytes_ = 0;
  cache_base_ = base;
  stored_ = writing_to_ = committed_ = base.index;
  resetting_ = awaiting_archive_ = true;
  sealed_segments_.forget(base, first_owed, [this] {
    awaiting_archive_ = false;
    flush();
  });
}

void Store::flush() {
  invariant(cache_base_.index <= std::min(stored_, committed_),
            "only entries that are stored and committed leave memory");
  invariant(std::max(stored_, committed_) <= last().index, "those are in the log");
  if (writing_since_ || awaiting_archive_ || (resetting_ && shelf_.is_removing())) {
    return;
  }
  if (!resetting_) {
    tidy();
  }
  const bool has_vote = vote() != stored_vote_ || vote_damaged_;
  const bool roll = env_.now() >= roll_at_;
  const std::optional<Position> mends_after = resetting_ ? std::nullopt : tail_.mends_after();
  const bool has_work = has_vote || roll || resetting_ || stored_ < last().index ||
                        !error_.empty() || mends_after || checks_tail_;
  if (!has_work || env_.now() < retry_at_) {
    return;
  }
  auto batch =
      std::make_shared<Batch>(Batch{.vote = has_vote ? std::optional(vote()) : std::nullopt,
                                    .copies_members = vote_damaged_ || !has_stored_members(),
                                    .reset = leftover_,
                                    .roll = roll,
                                    .reserve_bytes = reserve_bytes(),
                                    .after = position(stored_)});
  if (mends_after) batch->held = slice(mends_after->index, stored_);
  checks_tail_ = false;
  std::size_t bytes = 0;
  for (writing_to_ = stored_; writing_to_ < last().index && bytes < TailFiles::kMaxBatchBytes;) {
    bytes += weight(*batch->entries.emplace_back(entry(++writing_to_)));
  }
  writing_since_ = env_.now();
  attempt(
      *lane_, [this, batch] { write(*batch); },
      [this, batch](const std::string& error) { finish(*batch, error); });
}

void Store::pause_retention() {
  if (env_.now() >= retention_resumes_ + kRetentionPause) {
    retention_resumes_ = env_.now() + kRetentionPause;
  }
}

void Store::tidy() {
  // A restart does not look for changes of membership in sealed segments.
  if (!sealed_segments_.is_sealing() && has_stored_members()) {
    if (const auto name = tail_.release(std::min(stored_, committed_))) {
      sealed_segments_.seal(*name, slice(name->after.index, name->last->index), clock_.stamp());
      roll_at_ = env_.now() + config_.segment_age;
    }
  }
  if ((!keeps_all() || base() != kOrigin) && sealed_segments_.last() != kOrigin &&
      spare_.latest()->index() < sealed_segments_.last().index) {
    spare_.save(checkpoints_.due());
  }
  tail_bytes_ = tail_.bytes();
  for (int i = 0; i < kMaxEvictions && cached_bytes_ > config_.cache_bytes &&
                  cache_base_.index < sealed_segments_.last().index;
       ++i) {
    cache_base_ = position_of(*cache_.front());
    cached_bytes_ -= weight(*cache_.front());
    cache_.pop_front();
  }
}

void Store::write(Batch& batch) {
  if (batch.vote) {
    save_vote(folder_, *batch.vote, batch.copies_members);
    batch.vote_stored = true;
  }
  if (batch.reset) {
    batch.reset->mark_losses(folder_);
    Shelf::take_sealed(folder_);
    batch.shelved = Shelf::take_stock(folder_);
    batch.reset->store(folder_);
    tail_.reset(batch.after);
    batch.shelved = Shelf::take_stock(folder_);
  }
  tail_.cut(batch.after, batch.held);
  if (batch.roll) {
    tail_.roll(batch.after);
  }
  folder_.require_room(batch.reserve_bytes);
  tail_.append(batch.after, batch.entries);
}

void Store::finish(const Batch& batch, const std::string& error) {
  last_write_ = env_.now() - *writing_since_;
  env_.metrics().time("log_sync", last_write_);
  writing_since_.reset();
  if (batch.vote_stored) {
    stored_vote_ = *batch.vote;
    vote_damaged_ = vote_damaged_ && !batch.copies_members;
  }
  if (batch.shelved) shelf_.restock(*batch.shelved);
  if (error.empty()) {
    stored_ = writing_to_;
    while (!arrivals_.empty() &&
           (arrivals_.size() > 1 ? arrivals_[1].index - 1 : last().index) <= stored_) {
      arrivals_.pop_front();
    }
    if (batch.reset) {
      resetting_ = false;
      leftover_.reset();
    }
    roll_at_ = batch.roll ? env_.now() + config_.segment_age : roll_at_;
    if (!error_.empty()) {
      spdlog::info("log: the disk works again");
    }
  } else {
    retry_at_ = env_.now() + kRetryDelay;
    if (error != error_) {
      spdlog::error("log: cannot store entries: {}", error);
    }
  }
  error_ = error;
  checkpoints_.cover(stored().index);
  on_flushed_();
  flush();
}

void Store::scrub_small_files() {
  checkpoints_.scrub();
  spare_.scrub();
  checks_tail_ = true;
  if (std::exchange(checking_vote_, true)) {
    return;
  }
  const auto is_whole = std::make_shared<bool>();
  const auto check = [this, is_whole] { *is_whole = is_vote_whole(folder_); };
  attempt(*lane_, check, [this, is_whole](const std::string& error) {
    checking_vote_ = false;
    read_error_ = error;
    if (!*is_whole && stored_vote_ != Vote{}) {
      spdlog::warn("log: the vote file or its copy is damaged or missing; rewriting it");
      vote_damaged_ = true;
    }
  });
}

}  // namespace comove::log
