#pragma once

#include <cstddef>
#include <functional>
#include <memory>

#include "log/storage/store.hpp"

// NOLINTBEGIN(readability-identifier-naming)
struct raft;
struct raft_entry;
struct raft_event;
struct raft_message;
struct raft_update;
// NOLINTEND(readability-identifier-naming)

namespace comove::log {

/// Throws Error if its entries are out of order.
void validate(const wire::LogAppend& append);

/// All contact with libraft, which decides terms, votes, what a follower keeps and what is
/// committed, and records those decisions in the Store. The caller decides when to stand, and ships
/// a leader's entries: libraft's own shipping counts entries and not bytes, cannot wait for a disk
/// read, and never resends to a follower that has lost what it acknowledged.
///
/// Written against libraft 0.22.1, whose faults are guarded against here.
class Core {
 public:
  /// The message must not leave before the Store's vote is on disk.
  using Send = std::function<void(std::size_t peer, wire::LogMessage)>;

  /// Starts from what `store` holds.
  Core(Env& env, const Config& config, Store& store, Send send);
  ~Core();
  Core(const Core&) = delete;
  Core& operator=(const Core&) = delete;

  bool is_leader() const;
  bool is_candidate() const;
  Term term() const { return store_.term(); }

  /// The last entry that libraft has been told to forget.
  Index forgotten() const;

  /// The most that `peer` has ever acknowledged to this leader.
  Index match(std::size_t peer) const;

  /// These throw Error if the message is malformed or contradicts a committed entry.
  void receive(std::size_t peer, wire::LogAppend& append);
  void receive(std::size_t peer, const wire::LogAppended& appended);
  void receive(std::size_t peer, const wire::LogVoteRequest& request, bool leader_is_alive);
  void receive(std::size_t peer, const wire::LogVote& vote);
  void receive(std::size_t peer, const wire::LogInvitation& invitation);

  /// Adds entries that follow the last one and come from no leader. The replica becomes a follower.
  void extend(wire::LogAppend& tail);

  /// Moves on to `term` with no vote in it, unless this replica has got that far.
  void advance_to(Term term);

  /// Takes note of what the Store has put on disk.
  void flushed();

  /// Starts a pre-vote, unless entries are waiting for the disk. Not for a leader.
  void stand();

  /// Steps down if a majority has been silent for `timeout`. Only for a leader, as is
  /// submit().
  void check_quorum(Duration timeout);

  /// Gives `entry` its index and term, and returns the index.
  Index submit(wire::LogEntry entry);
  Index submit_barrier() { return submit(make_barrier()); }

  /// Appends a change of membership, which takes effect at once. The Usher sees that it is safe.
  void submit_change(wire::Roster roster);

  /// Takes note of who votes, after the Store has learnt that from a peer or from new entries. A
  /// leader or candidate that had it wrong becomes a follower.
  void follow_voters();

 private:
  void start();
  /// libraft has no other way to step down within a term, or to take entries without a leader.
  void start_again();
  Voters counted_voters() const;
  bool is_too_new(std::size_t peer, Index acknowledged) const;
  Index submit(wire::LogEntry entry, raft_entry& submitted);
  static wire::LogEntry make_barrier();
  void skip_committed(wire::LogAppend& append) const;
  void take(std::size_t peer, wire::LogAppend& append);
  void install(std::size_t peer, const wire::LogAppend& append);
  raft_update deliver(std::size_t peer, raft_message& message);
  raft_update step(raft_event& event);
  void send_all(const raft_update& update, std::uint64_t attempt = 0);
  void reject_or_confirm(const raft_message& result, wire::LogAppended& reply) const;

  Env& env_;
  const Config& config_;
  Store& store_;
  Send send_;
  Instant started_;
  /// All that libraft knows of the membership.
  Voters voters_;
  std::unique_ptr<raft> raft_;
};

}  // namespace comove::log
