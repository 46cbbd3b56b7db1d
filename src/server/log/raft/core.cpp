#include "log/raft/core.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <string>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "log/raft/libraft.hpp"

namespace comove::log {
namespace {

/// libraft wants an address for each server, but only hands it back.
constexpr const char* kAddress = "replica";
/// From this version on, a vote says whether it is a pre-vote.
constexpr unsigned char kVoteVersion = 2;

/// libraft counts the entries since its last snapshot in 32 bits, so it is told of one this often.
constexpr Index kEntriesPerSnapshot = 16;

raft_id id_of(std::size_t rank) { return rank + 1; }

/// The caller passes it to libraft, which frees it.
raft_configuration make_configuration(Voters voters) {
  raft_configuration configuration;
  raft_configuration_init(&configuration);
  for (std::size_t rank = 0; rank < voters.size(); ++rank) {
    if (!voters[rank]) continue;
    raft_configuration_add(&configuration, id_of(rank), std::to_string(rank).c_str(), RAFT_VOTER);
  }
  return configuration;
}

raft_snapshot_metadata make_snapshot(Position at, Voters voters) {
  return {at.index, at.term, make_configuration(voters), kOrigin.index};
}

/// libraft never looks at a payload.
raft_entry make_entry(Term term, void* batch = nullptr) { return {term, RAFT_COMMAND, {}, batch}; }

}  // namespace

void validate(const wire::LogAppend& append) {
  Position last = from_wire(append.previous());
  bool valid = last.index >= kOrigin.index && last.term >= kOrigin.term;
  for (const wire::LogEntry& entry : append.entries()) {
    valid = valid && entry.index() == last.index + 1 && entry.term() >= last.term;
    last = position_of(entry);
    if (entry.has_roster()) wire::validate(entry.roster());
  }
  if (!valid || last.term > append.term()) {
    throw Error("the entries after {} are out of order", append.previous().index());
  }
}

Core::Core(Env& env, const Config& config, Store& store, Send send)
    : env_(env),
      config_(config),
      store_(store),
      send_(std::move(send)),
      started_(env.now()),
      raft_(std::make_unique<raft>()) {
  start();
}

void Core::start() {
  invariant(raft_init(raft_.get(), nullptr, nullptr, id_of(config_.rank), kAddress) == 0,
            "libraft starts");
  raft_->tracer = nullptr;  // Or each step formats lines that nobody reads.
  raft_set_pre_vote(raft_.get(), true);
  raft_set_election_timeout(
      raft_.get(), std::chrono::ceil<std::chrono::milliseconds>(config_.election_timeout).count());

  // Committed entries are no longer libraft's concern, so a long log costs it nothing.
  voters_ = counted_voters();
  auto snapshot = make_snapshot(store_.position(store_.committed()), voters_);
  // libraft prints these entries' terms into a buffer that long ones overflow, so it is given the
  // true ones afterwards.
  std::vector entries(store_.last().index - store_.committed(), make_entry(kOrigin.term));
  raft_event event{.type = RAFT_START};
  event.start = {term(),         store_.vote().voted_for,
                 &snapshot,      snapshot.index + 1,
                 entries.data(), static_cast<unsigned>(entries.size())};
  step(event);
  if (!entries.empty()) TrailTruncate(&raft_->trail, store_.committed() + 1);
  for (Index index = store_.committed() + 1; index <= store_.last().index; ++index) {
    invariant(TrailAppend(&raft_->trail, store_.entry(index)->term()) == 0, "libraft has memory");
  }
  raft_->last_stored = store_.stored().index;  // libraft takes all that it starts with for stored.
}

void Core::start_again() {
  raft_close(raft_.get(), nullptr);
  raft_ = std::make_unique<raft>();
  start();
}

/// A candidate may know of our vote before we do, and libraft would deny it. The caller sees that
/// a replica without a vote does not stand.
Voters Core::counted_voters() const { return store_.members().voters().set(config_.rank); }

void Core::follow_voters() {
  if (voters_ == counted_voters()) return;
  if (is_leader() || is_candidate()) return start_again();
  voters_ = counted_voters();
  raft_configuration_close(&raft_->configuration);
  raft_->configuration = make_configuration(voters_);
}

Core::~Core() { raft_close(raft_.get(), nullptr); }

bool Core::is_leader() const { return raft_state(raft_.get()) == RAFT_LEADER; }
bool Core::is_candidate() const { return raft_state(raft_.get()) == RAFT_CANDIDATE; }

Index Core::forgotten() const { return raft_->trail.snapshot.index; }

Index Core::match(std::size_t peer) const {
  raft_index index = 0;
  raft_match_index(raft_.get(), id_of(peer), &index);
  return index;
}

void Core::receive(std::size_t peer, wire::LogAppend& append) {
  validate(append);
  if (append.term() < term()) {
    // libraft's own reply would carry an uninitialised index, which a leader can take for an
    // acknowledgement.
    wire::LogMessage reply;
    reply.mutable_appended()->set_term(term());
    return send_(peer, std::move(reply));
  }
  if (append.term() == term() && is_leader()) {
    throw Error("two replicas lead term {}: is one name in use on two machines?", term());
  }
  if (store_.is_resetting()) {
    return;
  }
  skip_committed(append);
  const Position previous = from_wire(append.previous());
  const bool lacks_base = append.from_base() && (previous.index > store_.last().index ||
                                                 store_.position(previous.index) != previous);
  if (!lacks_base) return take(peer, append);
  if (store_.can_start_after(previous)) return install(peer, append);

  // The checkpoint comes first, or the leader's could become the only one. Meanwhile, show life.
  store_.checkpoints().require(previous.index);
  append.clear_entries();
  append.clear_attempt();
  to_wire(store_.position(store_.committed()), append.mutable_previous());
  take(peer, append);
}

void Core::take(std::size_t peer, wire::LogAppend& append) {
  const Position previous = from_wire(append.previous());

  // libraft frees the batch unless it takes entries from it.
  void* batch = append.entries().empty() ? nullptr : raft_malloc(1);
  std::vector<raft_entry> entries;
  for (const wire::LogEntry& entry : append.entries()) {
    entries.push_back(make_entry(entry.term(), batch));
  }
  raft_message message{.type = RAFT_APPEND_ENTRIES};
  message.append_entries = {.term = append.term(),
                            .prev_log_index = previous.index,
                            .prev_log_term = previous.term,
                            .leader_commit = append.committed(),
                            .entries = entries.data(),
                            .n_entries = static_cast<unsigned>(entries.size())};
  const raft_update update = deliver(peer, message);
  if ((update.flags & RAFT_UPDATE_ENTRIES) != 0) {
    raft_free(batch);
    for (wire::LogEntry& entry : *append.mutable_entries()) {
      if (entry.index() >= update.entries.index) {
        store_.put(share(std::move(entry)));
      }
    }
  }
  send_all(update, append.attempt());
}

/// libraft may not know our committed entries, and any leader has the same ones.
void Core::skip_committed(wire::LogAppend& append) const {
  const Position committed = store_.position(store_.committed());
  Position previous = from_wire(append.previous());
  int skipped = 0;
  for (; previous.index < committed.index && skipped < append.entries_size(); ++skipped) {
    previous = position_of(append.entries(skipped));
  }
  if (previous.index == committed.index && previous != committed) {
    spdlog::critical("log: the leader contradicts committed entry {}", committed.index);
    throw Error(
        "entry {} differs from the one committed here: too many disks were lost or restored",
        committed.index);
  }
  append.mutable_entries()->DeleteSubrange(0, skipped);
  to_wire(previous.index < committed.index ? committed : previous, append.mutable_previous());
}

void Core::install(std::size_t peer, const wire::LogAppend& append) {
  const Position base = from_wire(append.previous());
  spdlog::warn("log: entries up to {} are no longer retained; starting afresh after them",
               base.index);
  raft_message message{.type = RAFT_INSTALL_SNAPSHOT};
  message.install_snapshot = {
      .term = append.term(), .last_index = base.index, .last_term = base.term};
  const raft_update update = deliver(peer, message);
  invariant((update.flags & RAFT_UPDATE_SNAPSHOT) != 0, "libraft takes a snapshot that we lack");
  store_.reset(base, append.first_owed());
}

void Core::receive(std::size_t peer, const wire::LogAppended& appended) {
  // A rejection counts only as a sign of life: libraft stalls on one below the match index.
  const bool counts = !appended.rejected() && !is_too_new(peer, appended.last().index());
  raft_message message{.type = RAFT_APPEND_ENTRIES_RESULT};
  message.append_entries_result = {.term = appended.term(),
                                   .last_log_index = counts ? appended.last().index() : 0};
  send_all(deliver(peer, message));
}

/// The gate takes no floor from a replica without a vote, and an uncommitted vote can be undone. So
/// a new voter helps to commit nothing until it helps to commit the entry that gives it its vote.
bool Core::is_too_new(std::size_t peer, Index acknowledged) const {
  const Membership& members = store_.members();
  if (!members.is_changing() || voters_of(members.roster())[peer]) return false;
  Voters holders;
  for (std::size_t rank = 0; rank < holders.size(); ++rank) {
    holders[rank] = (rank == peer ? acknowledged : match(rank)) >= members.change_index();
  }
  return !holders[peer] || holders.count() <= voters_.count() / 2;
}

void Core::receive(std::size_t peer, const wire::LogVoteRequest& request, bool leader_is_alive) {
  // Left to itself, libraft refuses every candidate until it has stood for election too.
  raft_message message{.type = RAFT_REQUEST_VOTE};
  message.request_vote = {.version = kVoteVersion,
                          .term = request.term(),
                          .candidate_id = id_of(peer),
                          .last_log_index = request.last().index(),
                          .last_log_term = request.last().term(),
                          .disrupt_leader = request.invited() || !(leader_is_alive || is_leader()),
                          .pre_vote = request.pre_vote()};
  send_all(deliver(peer, message));
}

void Core::receive(std::size_t peer, const wire::LogVote& vote) {
  if (!is_candidate()) {
    return;  // libraft would read a candidate's state all the same.
  }
  raft_message message{.type = RAFT_REQUEST_VOTE_RESULT};
  message.request_vote_result = {.version = kVoteVersion,
                                 .term = vote.term(),
                                 .vote_granted = vote.granted(),
                                 .pre_vote = vote.pre_vote()};
  const raft_update update = deliver(peer, message);
  if ((update.flags & RAFT_UPDATE_ENTRIES) != 0) {
    raft_free(update.entries.batch[0].batch);
    wire::LogEntry barrier = make_barrier();
    barrier.set_index(update.entries.index);
    barrier.set_term(term());
    store_.put(share(std::move(barrier)));
  }
  send_all(update);
}

void Core::receive(std::size_t peer, const wire::LogInvitation& invitation) {
  raft_message message{.type = RAFT_TIMEOUT_NOW};
  message.timeout_now = {.term = invitation.term(),
                         .last_log_index = invitation.last().index(),
                         .last_log_term = invitation.last().term()};
  send_all(deliver(peer, message));
}

void Core::extend(wire::LogAppend& tail) {
  invariant(!is_leader() && from_wire(tail.previous()) == store_.last(), "a tail continues a log");
  advance_to(tail.term());
  for (wire::LogEntry& entry : *tail.mutable_entries()) store_.put(share(std::move(entry)));
  start_again();
}

void Core::advance_to(Term term) {
  if (term <= this->term()) return;
  // libraft takes a term only from a message. This is from a candidate that it must refuse.
  raft_message message{.type = RAFT_REQUEST_VOTE};
  message.request_vote = {.version = kVoteVersion,
                          .term = term,
                          .candidate_id = id_of(config_.rank),
                          .disrupt_leader = true};
  deliver(config_.rank, message);
  invariant(this->term() == term && store_.vote().voted_for == 0, "libraft takes a later term");
}

void Core::flushed() {
  if (store_.is_resetting()) {
    return;
  }
  if (raft_->snapshot.installing) {
    raft_event event{.type = RAFT_PERSISTED_SNAPSHOT};
    event.persisted_snapshot = {make_snapshot(store_.base(), voters_), 0, true};
    send_all(step(event));
  }
  if (store_.stored().index > raft_->last_stored) {
    raft_event event{.type = RAFT_PERSISTED_ENTRIES};
    event.persisted_entries.index = store_.stored().index;
    send_all(step(event));
  }
  // Only what libraft itself holds committed: its index can be behind the Store's.
  const Index settled = std::min(raft_commit_index(raft_.get()), raft_->last_stored);
  if (settled >= forgotten() + kEntriesPerSnapshot) {
    raft_event event{.type = RAFT_SNAPSHOT};
    event.snapshot = {make_snapshot({.index = settled}, voters_), 0};
    step(event);
  }
}

void Core::stand() {
  // Expire libraft's own timer. It would also skip the pre-vote when it retries, so that a replica
  // that is cut off could run up the term.
  raft_->election_timer_start = 0;
  if (is_candidate()) {
    raft_->candidate_state.randomized_election_timeout = 0;
    raft_->candidate_state.in_pre_vote = true;
    raft_->candidate_state.disrupt_leader = false;
  } else {
    raft_->follower_state.randomized_election_timeout = 0;
  }
  raft_event event{.type = RAFT_TIMEOUT};
  send_all(step(event));
}

void Core::check_quorum(Duration timeout) {
  raft_set_election_timeout(raft_.get(),
                            std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  raft_event event{.type = RAFT_TIMEOUT};
  send_all(step(event));
}

Index Core::submit(wire::LogEntry entry) {
  raft_entry submitted = make_entry(term());
  return submit(std::move(entry), submitted);
}

void Core::submit_change(wire::Roster roster) {
  raft_entry submitted = make_entry(term());
  if (std::exchange(voters_, voters_of(roster)) != voters_of(roster)) {
    raft_configuration configuration = make_configuration(voters_);
    submitted.type = RAFT_CHANGE;
    invariant(raft_configuration_encode(&configuration, &submitted.buf) == 0, "libraft encodes");
    raft_configuration_close(&configuration);
  }
  wire::LogEntry change = make_barrier();
  *change.mutable_roster() = std::move(roster);
  submit(std::move(change), submitted);
  raft_free(submitted.buf.base);
  // If the entry is overwritten, follow_voters() undoes it. libraft's own rollback must not.
  raft_->configuration_uncommitted_index = 0;
}

Index Core::submit(wire::LogEntry entry, raft_entry& submitted) {
  // libraft requires an entry to name the memory that it lives in, which stays the caller's.
  submitted.batch = &submitted;
  raft_event event{.type = RAFT_SUBMIT};
  event.submit = {&submitted, 1};
  entry.set_index(step(event).entries.index);
  entry.set_term(term());
  store_.put(share(std::move(entry)));
  return store_.last().index;
}

wire::LogEntry Core::make_barrier() {
  wire::LogEntry barrier;
  barrier.set_barrier(true);
  return barrier;
}

raft_update Core::deliver(std::size_t peer, raft_message& message) {
  message.server_id = id_of(peer);
  message.server_address = kAddress;
  raft_event event{.type = RAFT_RECEIVE};
  event.receive.message = &message;
  return step(event);
}

raft_update Core::step(raft_event& event) {
  event.time = std::chrono::floor<std::chrono::milliseconds>(env_.now() - started_).count();
  raft_update update{};
  const int status = raft_step(raft_.get(), &event, &update);
  invariant(status == 0, raft_strerror(status));
  const Term term = raft_current_term(raft_.get());
  const auto voted_for = store_.vote().voted_for;
  invariant(term >= store_.term(), "the term never falls");
  invariant(term > store_.term() || voted_for == 0 || voted_for == raft_voted_for(raft_.get()),
            "a term has one vote");
  store_.set_vote(term, raft_voted_for(raft_.get()));
  return update;
}

void Core::send_all(const raft_update& update, std::uint64_t attempt) {
  store_.commit(raft_commit_index(raft_.get()));
  for (unsigned i = 0; i < update.messages.n; ++i) {
    // The array may have moved while it grew, which `update` does not show.
    const raft_message& from = raft_->messages[i];
    wire::LogMessage to;
    if (from.type == RAFT_APPEND_ENTRIES_RESULT) {
      reject_or_confirm(from, *to.mutable_appended());
      to.mutable_appended()->set_attempt(attempt);
    } else if (from.type == RAFT_REQUEST_VOTE) {
      const raft_request_vote& request = from.request_vote;
      to.mutable_vote_request()->set_term(request.term);
      to.mutable_vote_request()->set_pre_vote(request.pre_vote);
      to.mutable_vote_request()->set_invited(request.disrupt_leader);
      to_wire({request.last_log_term, request.last_log_index},
              to.mutable_vote_request()->mutable_last());
    } else if (from.type == RAFT_REQUEST_VOTE_RESULT) {
      const raft_request_vote_result& vote = from.request_vote_result;
      // A refused pre-vote must show our term, or a candidate that is behind never catches up.
      to.mutable_vote()->set_term(vote.vote_granted ? vote.term
                                                    : std::max<Term>(vote.term, term()));
      to.mutable_vote()->set_granted(vote.vote_granted);
      to.mutable_vote()->set_pre_vote(vote.pre_vote);
    } else {
      continue;
    }
    send_(from.server_id - 1, std::move(to));
  }
}

void Core::reject_or_confirm(const raft_message& result, wire::LogAppended& reply) const {
  const raft_append_entries_result& from = result.append_entries_result;
  reply.set_term(from.term);
  reply.set_rejected(from.rejected != 0);
  // After a conflict libraft would go back one entry for each round trip.
  const bool conflict = from.rejected != 0 && from.rejected <= store_.last().index;
  to_wire(store_.position(conflict ? store_.committed() : from.last_log_index),
          reply.mutable_last());
}

}  // namespace comove::log
