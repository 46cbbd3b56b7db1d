#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "log/raft/ballot.hpp"
#include "log/raft/cadence.hpp"
#include "log/raft/checkup.hpp"
#include "log/raft/core.hpp"
#include "log/raft/dispatcher.hpp"
#include "log/raft/election_timer.hpp"
#include "log/raft/excuser.hpp"
#include "log/raft/gate.hpp"
#include "log/raft/handover_brake.hpp"
#include "log/raft/peer_health.hpp"
#include "log/raft/pledges.hpp"
#include "log/raft/shipper.hpp"
#include "log/raft/slowness.hpp"
#include "log/raft/sorter.hpp"
#include "log/raft/spacing.hpp"
#include "log/raft/tail_copier.hpp"
#include "log/raft/usher.hpp"
#include "log/raft/vetting.hpp"

namespace comove::log {

/// One replica's part in the agreement: it passes the gate, follows, votes, stands, leads and hands
/// over. Its effect is that the Store grows and commits.
///
/// Its state has two parts. The Standing says how far it is through the rejoin Gate, and only moves
/// forward. The Office says what it does as leader:
///
///     kNone --elected--> kReigning or kHoldingBack <--> kHandingOver
///
/// A leader moves between the middle two as its memory allows, and returns to them if a hand-over
/// misses its deadline. Any office ends in kNone when libraft steps down. Every event that can
/// change the state ends in settle(), which acts on the change and then checks the invariants.
class Member {
 public:
  /// tick() is due this many times in an election timeout.
  static constexpr int kTicksPerTimeout = 15;

  Member(Env& env, const Config& config, Store& store, Reader& reader, Peers& peers,
         Usher::OwnHoldings own_holdings);

  /// Takes any message but those of repair.
  void receive(std::size_t peer, wire::LogMessage& message);

  /// Our link to the peer has opened; its link to us has been replaced; or that has closed.
  void dialled(std::size_t peer);
  void accepted(std::size_t peer);
  void lost(std::size_t peer);

  /// The peer has refused our link, since it holds another log. That is an empty disk's answer.
  void refused(std::size_t peer);

  /// The peer has answered a probe.
  void probed(std::size_t peer, const wire::ClockProbe& answer);

  /// The Store has finished a batch.
  void flushed();

  /// `can_apply` says that this replica's listener is keeping up, without which it leads badly.
  void tick(bool can_apply);

  /// When ring() is next due, if something cannot wait for a tick.
  std::optional<Instant> alarm() const;
  /// Beats or stands, if it is time. The call comes `lateness` after the time that it was set for.
  void ring(Duration lateness);

  /// Sends what is due to the followers. If it holds that back, it returns when to call again.
  std::optional<Instant> pump();

  /// A stretch of time in which this replica takes entries. It starts at this index.
  const std::optional<Index>& reign() const { return reign_; }

  /// Only during a reign.
  Index submit(wire::LogEntry entry);

  /// Returns the round of the next poll, which the next pump() sends.
  std::uint64_t poll_soon() { return wanted_round_ = next_round_; }

  /// Whether a majority knew of no later leader than this replica when it answered that poll.
  bool still_led_at(std::uint64_t round) const;

  void hand_over() { start_handover(Successor::kAny); }

  /// Works towards `holder` voting in that seat, and returns what that is waiting for.
  std::string seat(std::size_t rank, const Replica& holder);

  /// Whether that is for the replicas to check their files.
  bool wants_check() const { return usher_ && usher_->wants_check(); }

  /// Takes in an agreed roster from outside the log. These are as Membership's.
  void learn(const wire::Roster& roster);
  void found(const wire::Roster& roster);

  /// Why the replica waits for found(), or nothing.
  std::string founding_obstacle() const;

  bool is_gated() const { return standing_ != Standing::kAdmitted; }

  /// Whether the disk is known to be of the log's history, and whether of an abandoned one. In the
  /// second case the replica must stop at once.
  bool is_vetted() const { return !is_gated() || known_committed_.has_value(); }
  bool is_abandoned() const { return vetting_.is_abandoned(); }
  /// Whether the peer may be given what this disk has committed, even before it is vetted.
  bool shares_history_with(std::size_t peer) const { return vetting_.is_shared_with(peer); }

  /// Whether the gate is open and the disk also has the checkpoint that its log needs. A replica
  /// that lacks only that can stand: its log may be the one from which a peer makes the checkpoint.
  bool has_rejoined() const { return has_rejoined_; }
  std::optional<std::size_t> leader() const { return timer_.known_leader(); }

  /// These are as in Status.
  bool is_heard() const { return !leader() || health_.is_heard_by(*leader()); }
  Voters unheard() const { return health_.unheard(); }
  Voters excused() const;
  bool awaits_release() const { return excuser_.awaits_release(leader()); }

  const Checkup& checkup() const { return checkup_; }
  const wire::LogAnswer& last_answer(std::size_t peer) const { return health_.last(peer); }

  /// The highest index that a leader has called committed. Empty until one is heard.
  std::optional<Index> known_committed() const { return known_committed_; }

  /// Why this replica, or a majority, cannot store entries or keep up. Otherwise empty.
  std::string disk_error() const;
  bool awaits_other_disks() const {
    return store_.trouble().empty() && !health_.majority_disk_error().empty();
  }

 private:
  enum class Standing {
    /// The log is not founded, or the gate has no floor yet. The replica only sends and answers
    /// polls.
    kAsking,
    /// It copies entries, but does not stand, and votes for nobody whose log is below the floor.
    kCatchingUp,
    /// Its disk has reached the floor, so it takes part in full.
    kAdmitted,
  };

  enum class Office {
    /// It follows, or stands for election.
    kNone,
    /// It leads, but takes no entries: too many are in memory, or lost ones are being replaced.
    kHoldingBack,
    /// It leads and takes entries.
    kReigning,
    /// It takes no entries, so that its successor can catch up and stand.
    kHandingOver,
  };

  /// What is asked of one, beside that it is fit.
  enum class Successor {
    kAny,
    kFarQuicker,
    /// It finds a majority sound.
    kWithMajority,
  };

  struct Handover {
    std::size_t successor = 0;
    Instant deadline;
    bool invited = false;
  };

  bool is_leader() const { return core_ && core_->is_leader(); }
  /// Whether it could lead well: it is past the gate, and its disk and its listener keep up.
  bool is_fit() const;
  /// Whether it could acknowledge an entry.
  bool stores() const;
  /// Whether no pledge keeps it from following the peer, voting for it and counting it.
  bool counts(std::size_t peer) const { return pledges_.company()[peer]; }
  bool has_vote() const {
    return !is_gated() && members_.is_seated() && members_.votes(config_.rank);
  }
  Office office() const;
  void settle();
  void check_invariants() const;
  void follow_members();

  /// Only a timed poll measures round trips, whose few samples must be spread out.
  void poll(bool timed = true);
  void answer(std::size_t peer, const wire::LogPoll& poll);
  void hear(std::size_t peer, const wire::LogAnswer& answer);
  void pass_gate();

  void take_part(std::size_t peer, wire::LogMessage& message);
  void follow(std::size_t peer, wire::LogAppend& append);
  void pass_on(std::size_t leader, wire::LogAppend& append);
  void take(std::size_t leader, wire::LogAppend& append);
  void consider(std::size_t peer, const wire::LogVoteRequest& request);
  void count(std::size_t peer, const wire::LogAppended& appended);
  void count(std::size_t peer, const wire::LogVote& vote);
  void send(std::size_t peer, wire::LogMessage message);
  /// Says that the loop has come round. If it does not again soon, the links tell the peers.
  void show_life();
  void bear_with(std::size_t peer);
  /// Whether the peer has entries that this replica should copy, since it cannot lead with them.
  bool is_stranded(std::size_t peer) const;
  bool may_stand() const;
  void stand();

  void lead();
  void leave_office();
  void send_resignation();
  void assign_shippers();
  void beat();
  void review_leadership();
  bool is_between_closes() const;
  void announce(wire::LogSlowLead lead);
  bool is_such(std::size_t peer, Successor wanted) const;
  /// Whether it is far slower than some follower that could lead.
  bool is_outclassed() const;
  /// False if no such follower can take over.
  bool start_handover(Successor wanted);

  Env& env_;
  const Config& config_;
  Store& store_;
  Reader& reader_;
  Peers& peers_;
  Usher::OwnHoldings own_holdings_;
  Membership& members_;
  /// The roster and the voters that the parts below have been told of.
  SharedRoster followed_roster_;
  Voters followed_voters_;

  std::uint64_t boot_;
  std::uint64_t next_round_ = 1;
  std::uint64_t wanted_round_ = 0;
  PeerHealth health_;
  Checkup checkup_{env_, members_, peers_};
  Slowness slowness_{env_, health_, checkup_};
  HandoverBrake brake_{env_, slowness_};
  Vetting vetting_{store_};
  Gate gate_;
  Pledges pledges_{store_, config_.rank};
  Excuser excuser_{env_, config_, members_, health_, pledges_};
  /// The last poll before each peer's last refusal. Its next one comes on a link from after that.
  std::array<std::uint64_t, wire::kMaxSeats> refused_rounds_{};
  Standing standing_ = Standing::kAsking;
  bool has_rejoined_ = false;
  /// Empty until the gate has a floor.
  std::optional<Core> core_;
  /// Messages that wait for the vote to reach the disk.
  std::deque<std::pair<std::size_t, wire::LogMessage>> held_;

  Sorter sorter_{store_, std::bind_front(&Member::take, this)};
  TailCopier tail_copier_{store_, reader_, peers_};
  ElectionTimer timer_;
  /// The leader's present silence has been put down once to a pause of our own.
  bool excused_ = false;
  /// Its link has closed, which is no effect of overload.
  bool has_leader_hung_up_ = false;
  Cadence cadence_;
  Ballot ballot_;
  /// Waits here, with its sender, until the entries that were sent before it are on disk. It may
  /// have overtaken those that are passed on.
  std::optional<std::pair<std::size_t, wire::LogInvitation>> invitation_;
  std::uint64_t ticks_ = 0;
  /// For how many of them the gate has wanted a fence.
  std::uint64_t ticks_without_fence_ = 0;
  Instant last_tick_;
  /// How long its last pause was, for an election timeout after that.
  Duration last_pause_{};
  Instant resumed_at_{};
  /// When a leader last sent it entries.
  Instant fed_at_{};
  bool can_apply_ = false;
  std::optional<Index> known_committed_;

  /// The term that this replica leads, or 0.
  Term led_term_ = 0;
  std::map<std::size_t, Shipper> shippers_;
  Dispatcher dispatcher_{env_, config_, health_};
  Spacing spacing_;
  std::optional<Index> reign_;
  /// Exists during a reign.
  std::optional<Usher> usher_;
  std::optional<Handover> handover_;
  Instant next_unfit_handover_{};
  Instant next_beat_{};
  /// While deaf: when it may next remind the followers of itself.
  Instant next_call_{};
};

}  // namespace comove::log
