#include "log/storage/store.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

constexpr const char* kVoteFile = "vote";
/// Without a second copy, one damaged block would leave entries whose log is not known.
constexpr const char* kRosterFile = "roster";
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRetentionPause = 2s;
/// Freeing a whole segment's entries at once would hold up the node's thread.
constexpr int kMaxEvictions = 512;

Vote load_vote(const Folder& folder) {
  wire::StoredVote stored;
  if (!folder.load(kVoteFile, stored) && !folder.load(kRosterFile, stored)) return {};
  Vote vote{std::max(stored.term(), kOrigin.term),
            stored.voted_for(),
            {.is_promise = stored.has_promised(), .predates_lineage = !stored.tells_lineage()}};
  if (stored.has_promised() || stored.has_roster()) {
    vote.members.roster = std::make_shared<const wire::Roster>(
        stored.has_promised() ? stored.promised() : stored.roster());
  }
  return vote;
}

void save_vote(const Folder& folder, const Vote& vote, bool with_copy) {
  wire::StoredVote stored;
  const MembersRecord& members = vote.members;
  if (members.roster) {
    *(members.is_promise ? stored.mutable_promised() : stored.mutable_roster()) = *members.roster;
  }
  stored.set_tells_lineage(!members.predates_lineage);
  if (with_copy) folder.save(kRosterFile, stored);
  stored.set_term(vote.term);
  stored.set_voted_for(vote.voted_for);
  folder.save(kVoteFile, stored);
}

/// Whether both files are sound, and say the same of the membership.
bool is_vote_whole(const Folder& folder) {
  wire::StoredVote vote;
  wire::StoredVote copy;
  if (!folder.load(kVoteFile, vote) || !folder.load(kRosterFile, copy)) return false;
  vote.clear_term();
  vote.clear_voted_for();
  return vote.SerializeAsString() == copy.SerializeAsString();
}

}  // namespace

struct Store::Batch {
  std::optional<Vote> vote;
  bool copies_members = false;
  bool vote_stored = false;
  bool reset = false;
  bool roll = false;
  Position after;
  Entries entries;
};

Store::Store(Env& env, const Config& config, std::function<void()> on_flushed)
    : Store(env, config, std::move(on_flushed), list_segments(env.disk())) {}

Store::Store(Env& env, const Config& config, std::function<void()> on_flushed,
             const std::vector<SegmentName>& names)
    : env_(env),
      config_(config),
      on_flushed_(std::move(on_flushed)),
      folder_(env.disk(), config.cluster_id),
      archive_(env, folder_, names),
      history_(env, folder_, config.history_file_bytes),
      checkpoints_(env, folder_),
      tail_(folder_, config.segment_bytes),
      cache_base_(archive_.last()),
      committed_(cache_base_.index),
      stored_vote_(load_vote(folder_)),
      members_(config, stored_vote_.members),
      roll_at_(env.now() + config.segment_age),
      lane_(env.make_lane("log-write")) {
  set_vote(stored_vote_.term, stored_vote_.voted_for);
  // A process that was killed may have left names that are visible but not yet durable.
  env.disk().sync_names();
  std::vector<SegmentName> open = names;
  std::erase_if(open, [](const SegmentName& name) { return name.last.has_value(); });
  for (Entry& entry : tail_.recover(cache_base_, open)) {
    put(std::move(entry));
  }
  tail_bytes_ = tail_.bytes();
  stored_ = last().index;
  const bool has_entries = last() != kOrigin || checkpoints_.latest()->index() != 0;
  members_.resume(has_entries, env.entropy());
  if (!has_entries && term_ == kOrigin.term && voted_for_ == 0) members_.unlearn_founding();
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

Position Store::position(Index index) const {
  if (index >= cache_base_.index) {
    return index == cache_base_.index ? cache_base_ : position_of(*entry(index));
  }
  const SealedSegment* segment = archive_.find(index + 1);
  return segment != nullptr ? segment->name.after : base();
}

void Store::put(Entry entry) {
  const Index keep = entry->index() - 1;
  invariant(keep >= committed_ && keep <= last().index, "an entry goes into the uncommitted tail");
  while (last().index > keep) {
    cached_bytes_ -= weight(*cache_.back());
    cache_.pop_back();
  }
  stored_ = std::min(stored_, keep);
  writing_to_ = std::min(writing_to_, keep);
  members_.put(entry);
  cached_bytes_ += weight(*entry);
  cache_.push_back(std::move(entry));
}

void Store::commit(Index index) {
  invariant(index <= last().index, "only entries in the log are committed");
  committed_ = std::max(committed_, index);
  members_.commit(committed_);
}

void Store::reset(Position base) {
  members_.reset();
  cache_.clear();
  cached_bytes_ = 0;
  cache_base_ = base;
  stored_ = writing_to_ = committed_ = base.index;
  resetting_ = awaiting_archive_ = true;
  archive_.forget(base, [this] {
    awaiting_archive_ = false;
    flush();
  });
}

void Store::flush() {
  if (writing_since_ || awaiting_archive_) {
    return;
  }
  if (!resetting_) {
    tidy();
  }
  const bool has_vote = vote() != stored_vote_ || vote_damaged_;
  const bool roll = env_.now() >= roll_at_;
  const bool has_work = has_vote || roll || resetting_ || stored_ < last().index || !error_.empty();
  if (!has_work || env_.now() < retry_at_) {
    return;
  }
  auto batch =
      std::make_shared<Batch>(Batch{.vote = has_vote ? std::optional(vote()) : std::nullopt,
                                    .copies_members = vote_damaged_ || !has_stored_members(),
                                    .reset = resetting_,
                                    .roll = roll,
                                    .after = position(stored_)});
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
  if (!archive_.is_sealing() && has_stored_members()) {
    if (const auto name = tail_.release(std::min(stored_, committed_))) {
      const auto at = [&](Position p) { return cache_.begin() + (p.index - cache_base_.index); };
      archive_.seal(*name, Entries(at(name->after), at(*name->last)));
      roll_at_ = env_.now() + config_.segment_age;
    }
  }
  tail_bytes_ = tail_.bytes();
  for (int i = 0; i < kMaxEvictions && cached_bytes_ > config_.cache_bytes &&
                  cache_base_.index < archive_.last().index;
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
    tail_.reset(batch.after);
  }
  tail_.cut(batch.after);
  if (batch.roll) {
    tail_.roll(batch.after);
  }
  // The reserve leaves room to vote, to seal and to save the checkpoint that retention waits for.
  folder_.require_room(config_.reserve_bytes);
  tail_.append(batch.after, batch.entries);
}

void Store::finish(const Batch& batch, const std::string& error) {
  env_.metrics().time("log_sync", write_lag());
  writing_since_.reset();
  if (batch.vote_stored) {
    stored_vote_ = *batch.vote;
    vote_damaged_ = vote_damaged_ && !batch.copies_members;
  }
  if (error.empty()) {
    stored_ = writing_to_;
    resetting_ = resetting_ && !batch.reset;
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
  on_flushed_();
  flush();
}

void Store::scrub_small_files() {
  checkpoints_.scrub();
  if (std::exchange(checking_vote_, true)) {
    return;
  }
  const auto check = [this] {
    if (!is_vote_whole(folder_)) throw Error("the vote file or its copy is damaged or missing");
  };
  attempt(*lane_, check, [this](const std::string& error) {
    checking_vote_ = false;
    if (!error.empty() && stored_vote_ != Vote{}) {
      spdlog::warn("log: {}; rewriting it", error);
      vote_damaged_ = true;
    }
  });
}

}  // namespace comove::log
