#include "log/raft/member.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace comove::log {
namespace {

constexpr int kTicksPerHeartbeat = 3;
constexpr int kTicksPerPoll = 9;
/// Beyond this the oldest is dropped, as a network might drop it.
constexpr std::size_t kMaxHeldMessages = 64;
/// A write that takes this long makes a replica unfit to lead.
constexpr Duration kMaxWriteLag = 1s;
/// Barriers that replace lost entries are committed this many at a time.
constexpr Index kMaxFillers = 4096;
/// An unfit replica stands only if nobody else has won for this many election timeouts.
constexpr int kUnfitPatience = 4;
/// With this much in memory beyond the cache and a segment, a leader takes no more entries.
constexpr std::uint64_t kMaxUnsealedBytes = 512 << 20;

}  // namespace

Member::Member(Env& env, const Config& config, Store& store, Reader& reader, Peers& peers)
    : env_(env),
      config_(config),
      store_(store),
      reader_(reader),
      peers_(peers),
      members_(store.members()),
      followed_roster_(members_.agreed()),
      followed_voters_(members_.voters()),
      boot_(env.entropy()),
      health_(env, config, members_),
      brake_(env, health_),
      gate_(members_.roster()),
      timer_(env, config, members_),
      cadence_(env, config),
      ballot_(followed_voters_.count()),
      last_tick_(env.now()) {}

void Member::receive(std::size_t peer, wire::LogMessage& message) {
  if (message.has_poll()) {
    answer(peer, message.poll());
  } else if (message.has_answer()) {
    hear(peer, message.answer());
  } else if (core_) {
    take_part(peer, message);
  }
  settle();
}

void Member::dialled(std::size_t peer) {
  // They were meant for what may have been an earlier boot.
  std::erase_if(held_, [peer](const auto& held) { return held.first == peer; });
  if (const auto shipper = shippers_.find(peer); shipper != shippers_.end()) {
    shipper->second.restart();
  }
  poll();
}

void Member::accepted(std::size_t peer) {
  gate_.forget(peer);
  ballot_.forget(peer);
}

void Member::flushed() {
  if (store_.vote() == store_.stored_vote() && !held_.empty()) {
    for (auto& [peer, message] : std::exchange(held_, {})) {
      peers_.send(peer, std::move(message));
    }
    timer_.wait_for_election(store_.vote().term);
  }
  if (core_) {
    core_->flushed();
  }
  settle();
}

void Member::tick(bool can_apply) {
  can_apply_ = can_apply;
  const Duration gap = env_.now() - std::exchange(last_tick_, env_.now());
  const bool was_paused = gap > config_.election_timeout / 2;
  cadence_.note_lateness(gap - config_.election_timeout / kTicksPerTimeout);
  ++ticks_;
  if (ticks_ % (gated_ ? kTicksPerHeartbeat : kTicksPerPoll) == 0) {
    poll();
  }
  if (!cadence_.is_deaf() && (was_paused || ticks_ % kTicksPerHeartbeat == 0)) {
    for (auto& [peer, shipper] : shippers_) {
      shipper.heartbeat();
    }
  }
  const Duration patience = is_fit() ? Duration{} : config_.election_timeout * kUnfitPatience;
  if (was_paused) {
    timer_.excuse(gap);
  } else if (is_leader()) {
    core_->check_quorum();
  } else if (may_stand() && timer_.overdue() >= patience && !alarm()) {
    stand();
  }
  if (is_leader()) review_leadership();
  if (is_leader() && usher_) usher_->promote(shippers_);
  settle();
}

std::string Member::seat(std::size_t rank, const Replica& holder) {
  if (!usher_) return "no gateway leads";
  if (members_.holds(rank, holder)) return usher_->obstacle(members_.voters());
  if (rank == config_.rank && members_.seats() > 1) {
    std::string waiting = usher_->obstacle(members_.voters().reset(rank));
    if (waiting.empty()) hand_over();
    return waiting;
  }
  std::string waiting = usher_->seat(rank, holder);
  settle();
  return waiting;
}

void Member::learn(const wire::Roster& roster) {
  members_.learn(roster);
  settle();
}

std::optional<Instant> Member::alarm() const {
  if (!is_leader()) return may_stand() && is_fit() ? timer_.alarm() : std::nullopt;
  return cadence_.is_quick() && !shippers_.empty() ? std::optional(next_beat_) : std::nullopt;
}

void Member::ring(Duration lateness) {
  const std::optional<Instant> due = alarm();
  if (!due || env_.now() < *due) return;
  if (is_leader()) {
    beat();
  } else if (lateness > cadence_.beat_period() && timer_.known_leader() && !excused_) {
    // Whatever held this replica up may have held up the leader too.
    timer_.excuse(2 * cadence_.beat_period());
    excused_ = true;
  } else {
    stand();
  }
  settle();
}

bool Member::may_stand() const { return has_vote() && store_.vote() == store_.stored_vote(); }

void Member::stand() {
  core_->stand();
  timer_.stood(core_->term());
}

/// Followers go on trusting a leader that they hear, though it cannot hear them. So a deaf leader
/// tells them to elect another, and keeps quiet while they do. It leads on if an answer comes
/// first.
void Member::beat() {
  next_beat_ = env_.now() + cadence_.beat_period();
  const bool was_deaf = cadence_.is_deaf();
  cadence_.count_beat();
  const bool is_deaf = cadence_.is_deaf();
  if (was_deaf && env_.now() < next_call_) return;
  for (auto& [peer, shipper] : shippers_) shipper.beat();
  if (!is_deaf) return;
  next_call_ = env_.now() + cadence_.patience();
  send_resignation();
}

Index Member::submit(wire::LogEntry entry) {
  cadence_.note_entry();
  return core_->submit(std::move(entry));
}

void Member::pump() {
  if (wanted_round_ == next_round_) poll(false);
  if (cadence_.is_deaf()) return;
  for (auto& [peer, shipper] : shippers_) {
    shipper.pump();
  }
  if (handover_ && shippers_.at(handover_->successor).has_sent_all() &&
      !std::exchange(handover_->invited, true)) {
    wire::LogMessage message;
    message.mutable_invitation()->set_term(led_term_);
    to_wire(store_.last(), message.mutable_invitation()->mutable_last());
    peers_.send(handover_->successor, std::move(message));
  }
}

void Member::review_leadership() {
  const Duration patience = cadence_.patience();
  env_.metrics().set("log_patience_seconds",
                     to_millis(patience > 0s ? patience : config_.election_timeout) / 1000);
  for (const auto& [peer, shipper] : shippers_) {
    if (shipper.is_at_base() && health_.recent(peer) != nullptr) store_.pause_retention();
  }
  if (!is_fit()) {
    if (env_.now() >= next_unfit_handover_ && start_handover(false)) {
      next_unfit_handover_ = env_.now() + HandoverBrake::kMinSpacing;
    }
  } else if (brake_.release_if_vindicated()) {
    announce({});
  } else if (!brake_.holds() && start_handover(true)) {
    announce(brake_.apply());
  }
}

void Member::announce(wire::LogSlowLead lead) {
  lead.set_term(led_term_);
  wire::LogMessage message;
  *message.mutable_slow_lead() = std::move(lead);
  peers_.send_to_all(message);
}

bool Member::start_handover(bool only_to_quicker) {
  std::optional<std::size_t> successor;
  // Only one that is nearly level: no entry is taken until it has caught up.
  Index best = std::min(store_.committed(), store_.stored().index);
  for (const auto& [peer, shipper] : shippers_) {
    const wire::LogAnswer* answer = health_.recent(peer);
    if (answer != nullptr && answer->fit() && members_.votes(peer) &&
        shipper.acknowledged() >= best && (!only_to_quicker || health_.is_far_quicker(peer))) {
      best = shipper.acknowledged();
      successor = peer;
    }
  }
  if (!successor || handover_) return false;
  spdlog::info("log: handing over to {}{}", members_.seat(*successor).name(),
               only_to_quicker ? ", which reaches the others much sooner" : "");
  handover_ = Handover{*successor, env_.now() + config_.election_timeout + health_.round_trip()};
  settle();
  return true;
}

bool Member::still_led_at(std::uint64_t round) const {
  // A gated peer may have forgotten a vote for our successor.
  const auto witnesses = std::ranges::count_if(peers_.ranks(), [&](std::size_t peer) {
    const wire::LogAnswer* answer = health_.recent(peer);
    return answer != nullptr && members_.votes(peer) && answer->round() >= round &&
           !answer->gated() && answer->term() <= led_term_;
  });
  return is_leader() && std::cmp_greater_equal(witnesses, members_.voters().count() / 2);
}

std::string Member::disk_error() const {
  return store_.error().empty() ? health_.majority_disk_error() : store_.error();
}

void Member::poll(bool timed) {
  wire::LogMessage message;
  message.mutable_poll()->set_boot(boot_);
  message.mutable_poll()->set_round(next_round_++);
  message.mutable_poll()->set_gated(gated_);
  if (timed) message.mutable_poll()->set_sent_ns(env_.now().time_since_epoch().count());
  peers_.send_to_all(message);
}

void Member::answer(std::size_t peer, const wire::LogPoll& poll) {
  // The asker may have lost entries that we still count it as having. Our answer must cover them.
  if (poll.gated() && is_leader() && store_.stored().index < core_->match(peer)) {
    return;
  }
  wire::LogMessage message;
  wire::LogAnswer& answer = *message.mutable_answer();
  answer.set_boot(poll.boot());
  answer.set_round(poll.round());
  answer.set_term(store_.stored_vote().term);
  to_wire(store_.is_resetting() ? store_.base() : store_.stored(), answer.mutable_stored());
  answer.set_gated(gated_);
  answer.set_leader(is_leader() && !members_.is_changing());
  answer.set_roster_serial(store_.stored_vote().roster_serial());
  answer.set_voteless(!members_.votes(config_.rank));
  answer.set_fit(is_fit());
  answer.set_sent_ns(poll.sent_ns());
  answer.set_round_trip_ns(health_.round_trip().count());
  answer.set_disk_error(store_.error());
  peers_.send(peer, std::move(message));
}

void Member::hear(std::size_t peer, const wire::LogAnswer& answer) {
  if (answer.boot() != boot_) {
    return;
  }
  health_.hear(peer, answer);
  if (gated_) {
    return gate_.hear(peer, answer, next_round_) ? poll() : void();
  }
  wire::LogVote vote;
  vote.set_term(core_->term());
  vote.set_granted(true);
  for (const std::size_t voter : ballot_.hear(vote.term(), peer, answer.round())) {
    core_->receive(voter, vote);
  }
}

void Member::pass_gate() {
  const std::optional<Position> floor = gate_.floor();
  if (!floor) {
    return;
  }
  if (!core_) {
    // We may have voted in this term and forgotten for whom, so the vote is spent on ourselves.
    if (gate_.term() > store_.term() || store_.vote().voted_for == 0) {
      store_.set_vote(std::max(gate_.term(), store_.term()), config_.rank + 1);
    }
    core_.emplace(env_, config_, store_,
                  [this](std::size_t peer, wire::LogMessage out) { send(peer, std::move(out)); });
  }
  if (store_.stored() >= *floor && store_.stored_vote() == store_.vote()) {
    spdlog::info("log: rejoined at entry {} in term {}", store_.stored().index, core_->term());
    gated_ = false;
  }
}

void Member::take_part(std::size_t peer, wire::LogMessage& message) {
  if (message.has_append()) {
    follow(peer, *message.mutable_append());
  } else if (message.has_appended()) {
    core_->receive(peer, message.appended());
    if (is_leader() && message.appended().term() == led_term_ && shippers_.contains(peer)) {
      shippers_.at(peer).receive(message.appended());
      if (members_.votes(peer)) cadence_.note_answer(peer, members_.voters().count() / 2);
    }
  } else if (message.has_vote_request()) {
    consider(peer, message.vote_request());
  } else if (message.has_vote()) {
    count(peer, message.vote());
  } else if (message.has_invitation() && !gated_) {
    invitation_.emplace(peer, message.invitation());
  } else if (message.has_resignation()) {
    timer_.lost(peer);
  } else if (message.has_slow_lead() && message.slow_lead().term() == core_->term()) {
    brake_.hear(peer, message.slow_lead());
  }
}

void Member::follow(std::size_t peer, wire::LogAppend& append) {
  core_->receive(peer, append);
  if (append.term() == core_->term()) {
    timer_.heard(peer, append.term(), Duration(append.patience_ns()));
    excused_ = false;
    known_committed_ = std::max(known_committed_.value_or(0), append.committed());
  }
}

void Member::consider(std::size_t peer, const wire::LogVoteRequest& request) {
  const Position theirs = from_wire(request.last());
  if (gated_ && theirs < *gate_.floor()) return;
  // A rival that has had our pre-vote has left its term, so the old leader's return changes
  // nothing.
  const bool is_promised = !request.pre_vote() && timer_.giving_way_to() == peer;
  const bool trusts_leader = timer_.trusts_leader() && !is_promised;
  if (request.pre_vote() && !trusts_leader && !is_leader() && request.term() > core_->term() &&
      !timer_.meet_rival(peer, theirs <=> store_.last(), core_->is_candidate())) {
    return;
  }
  core_->receive(peer, request, trusts_leader);
}

void Member::count(std::size_t peer, const wire::LogVote& vote) {
  if (vote.pre_vote() && vote.granted() && timer_.giving_way_to()) return;
  if (vote.pre_vote() || !vote.granted()) {
    core_->receive(peer, vote);
  } else if (core_->is_candidate() && vote.term() == core_->term() && members_.votes(peer)) {
    ballot_.add_vote(vote.term(), peer, next_round_);
    poll();
  }
}

void Member::send(std::size_t peer, wire::LogMessage message) {
  if (store_.vote() == store_.stored_vote()) {
    return peers_.send(peer, std::move(message));
  }
  if (held_.size() == kMaxHeldMessages) {
    held_.pop_front();
  }
  held_.emplace_back(peer, std::move(message));
}

/// Acts on whatever the last event has changed.
void Member::settle() {
  follow_members();
  if (gated_) {
    pass_gate();
  }
  has_rejoined_ = has_rejoined_ || (!gated_ && store_.can_start_after(store_.base()));
  if (invitation_ && store_.stored() == store_.last()) {
    if (has_vote()) core_->receive(invitation_->first, invitation_->second);
    invitation_.reset();
  }
  if (is_leader()) {
    return lead();
  }
  if (std::exchange(led_term_, 0) == 0) {
    return;
  }
  spdlog::info("log: no longer leading, in term {}", core_->term());
  shippers_.clear();
  reign_.reset();
  usher_.reset();
  handover_.reset();
  cadence_.reset();
  timer_.lost(config_.rank);
  send_resignation();
}

void Member::send_resignation() {
  wire::LogMessage resignation;
  resignation.mutable_resignation();
  peers_.send_to_all(resignation);
}

void Member::follow_members() {
  const bool roster_changed =
      std::exchange(followed_roster_, members_.agreed()) != members_.agreed();
  const bool voters_changed =
      std::exchange(followed_voters_, members_.voters()) != members_.voters();
  if (!roster_changed && !voters_changed) return;
  if (roster_changed) {
    if (core_ && !members_.is_seated()) members_.retire();
    peers_.follow_roster();
    gate_.follow(members_.roster());
  }
  ballot_ = Ballot(followed_voters_.count());
  if (core_) core_->follow_voters();
  if (is_leader()) assign_shippers();
}

/// A replica is not sent the entry that takes its vote. That entry may yet be undone, and
/// meanwhile the gate would overlook what only this replica holds.
void Member::assign_shippers() {
  Voters served;
  for (const std::size_t peer : peers_.ranks()) {
    served[peer] = members_.votes(peer) || !members_.seat(peer).votes();
    if (served[peer]) shippers_.try_emplace(peer, store_, reader_, peers_, cadence_, peer);
  }
  std::erase_if(shippers_, [&](const auto& shipper) { return !served[shipper.first]; });
  if (handover_ && !served[handover_->successor]) handover_.reset();
}

void Member::lead() {
  if (std::exchange(led_term_, core_->term()) == 0) {
    spdlog::info("log: elected in term {}", led_term_);
    env_.metrics().add("log_elections_won", 1);
    assign_shippers();
  }
  timer_.heard(config_.rank, led_term_, cadence_.patience());
  known_committed_ = std::max(known_committed_.value_or(0), store_.committed());
  if (handover_ && env_.now() >= handover_->deadline) handover_.reset();
  const std::uint64_t max_cached = config_.cache_bytes + config_.segment_bytes + kMaxUnsealedBytes;
  if (handover_ || store_.cached_bytes() > max_cached) {
    reign_.reset();
    usher_.reset();
  } else if (!reign_) {
    begin_reign();
  }
}

/// The log ends before its checkpoint if the only copy of its end was lost. Entries put there would
/// never be applied, so barriers fill the gap first.
void Member::begin_reign() {
  const Index checkpoint = store_.checkpoints().latest()->index();
  const Position last = store_.last();
  if (last.index >= checkpoint) {
    reign_ = core_->submit_barrier();
    usher_.emplace(env_, config_, store_, health_, *core_, *reign_);
  } else if (last.term != led_term_ || last.index == store_.committed()) {
    const Index end = std::min(checkpoint, last.index + kMaxFillers);
    spdlog::error("log: entries {} to {} are lost; going on from the checkpoint", last.index + 1,
                  end);
    while (store_.last().index < end) core_->submit_barrier();
  }
}

bool Member::is_fit() const {
  return !gated_ && can_apply_ && store_.error().empty() && store_.write_lag() < kMaxWriteLag;
}

}  // namespace comove::log
