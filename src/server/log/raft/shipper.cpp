#include "log/raft/shipper.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::log {
namespace {

/// Heartbeats queue behind entries, so the link is kept short of work.
constexpr std::size_t kMaxLinkBacklogBytes = 4 * Shipper::kMessageBytes;

}  // namespace

Shipper::Shipper(Store& store, Reader& reader, Peers& peers, const Cadence& cadence,
                 std::size_t leader, std::size_t peer)
    : store_(store),
      reader_(reader),
      peers_(peers),
      cadence_(cadence),
      leader_(leader),
      peer_(peer),
      term_(store.vote().term),
      sent_(store.position(store.committed())) {}

void Shipper::heartbeat() {
  resting_ = false;
  send({});
}

void Shipper::pump() {
  if (sent_.index < base().index) {
    probe(base().index);
  }
  if (probing_ || !peers_.is_open(peer_)) {
    return;
  }
  while (sent_ != store_.last() && has_room()) {
    if (sent_.index >= store_.cache_base()) {
      send(next_cached());
    } else {
      read_archive({sent_.index + 1, store_.cache_base(), kMessageBytes});
    }
  }
  if (!awaited_.empty() && awaited_.front() <= store_.committed()) {
    send({});
  }
}

bool Shipper::can_take_more() const {
  return !read_ && !resting_ && in_flight_bytes_ < kWindowBytes;
}

bool Shipper::has_room() const {
  return can_take_more() && peers_.backlog_bytes(peer_) < kMaxLinkBacklogBytes;
}

Entries Shipper::next_cached() const {
  return reader_.select_cached({sent_.index + 1, store_.last().index, kMessageBytes}).entries;
}

bool Shipper::is_level() const {
  return has_taken_term_ && peers_.is_open(peer_) && sent_.index >= store_.cache_base() &&
         sent_.index > base().index;
}

bool Shipper::pump_for(Shipper& passenger) {
  invariant(is_abreast_of(passenger), "one message serves both");
  const Position before = sent_;
  while (sent_ != store_.last() && can_take_more() && passenger.can_take_more()) {
    if (has_room()) {
      send(next_cached(), &passenger);
    } else if (passenger.has_room()) {
      passenger.send(next_cached(), this);
    } else {
      break;
    }
  }
  return sent_ != before;
}

void Shipper::receive(const wire::LogAppended& reply) {
  const Position last = from_wire(reply.last());
  const bool current = reply.attempt() == attempt_;
  if (last.index > store_.last().index) {
    return;
  }
  if (reply.rejected()) {
    return current ? probe(last.index) : void();
  }
  if (probing_ && !current) {
    return;
  }
  if (std::exchange(probing_, false)) {
    // From what is on its disk, so that the window also bounds what it holds only in memory.
    sent_ = last.index < base().index ? sent_ : last;
  }
  acknowledged_ = std::max(acknowledged_, last.index);
  has_taken_term_ |= last.term == term_;
  while (!in_flight_.empty() && in_flight_.front().last <= acknowledged_) {
    in_flight_bytes_ -= in_flight_.front().bytes;
    in_flight_.pop_front();
  }
}

void Shipper::probe(Index index) {
  ++attempt_;
  probing_ = true;
  sent_ = store_.position(std::max(index, base().index));
  if (carried_ > acknowledged_) loss_ = first_carried_ > acknowledged_ ? Loss::kAll : Loss::kSome;
  first_carried_ = carried_ = 0;
  acknowledged_ = 0;
  has_taken_term_ = false;
  in_flight_.clear();
  awaited_.clear();
  in_flight_bytes_ = 0;
  read_.reset();
  heartbeat();
}

void Shipper::read_archive(const Selection& selection) {
  read_ = reader_.select(selection, [this](const Found& found) {
    read_.reset();
    resting_ = found.entries.empty() || found.entries.front()->index() != sent_.index + 1;
    if (!resting_) {
      send(found.entries);
      pump();
    } else if (!found.error.empty()) {
      skip_lasting_damage();
    }
  });
}

/// The follower would never get past it, and may be needed for a majority. So it starts afresh
/// after the segment, as it does where retention has dropped what it needs.
void Shipper::skip_lasting_damage() {
  const SealedSegment* segment = store_.sealed_segments().find(sent_.index + 1);
  if (segment != nullptr && store_.sealed_segments().unrepaired().contains(segment->last()) &&
      store_.can_start_after(*segment->name.last)) {
    skipped_ = *segment->name.last;
  }
}

void Shipper::send(const Entries& entries, Shipper* passenger) {
  invariant(term_ == store_.term(), "entries are shipped only by the leader of the present term");
  invariant(entries.empty() || entries.front()->index() == sent_.index + 1,
            "a follower is sent the log without gaps");
  invariant(in_flight_.empty() == (in_flight_bytes_ == 0), "the window counts what is in flight");
  wire::LogMessage message;
  wire::LogAppend& append = *message.mutable_append();
  append.set_term(term_);
  to_wire(sent_, append.mutable_previous());
  append.set_committed(store_.committed());
  append.set_attempt(attempt_);
  append.set_patience_ns(cadence_.patience().count());
  append.set_from_base(sent_ == base());
  if (append.from_base()) append.set_first_owed(store_.sealed_segments().first_owed());
  if (acknowledged_ == 0 && peers_.is_open(peer_)) {
    *append.mutable_eras() = store_.eras();
    note_era(*append.mutable_eras(), std::max(store_.last().index, store_.settled()) + 1,
             wire::era_of(term_));
  }
  if (carried_ > acknowledged_) append.set_leader(leader_);
  note_sent(entries);
  if (passenger != nullptr) {
    append.mutable_onward()->set_rank(passenger->peer_);
    append.mutable_onward()->set_attempt(passenger->attempt_);
    passenger->note_sent(entries);
    passenger->carried_ = sent_.index;
    if (passenger->first_carried_ == 0) passenger->first_carried_ = sent_.index;
  }
  peers_.send(peer_, std::move(message), entries);
}

void Shipper::note_sent(const Entries& entries) {
  std::size_t bytes = 0;
  for (const Entry& entry : entries) {
    bytes += weight(*entry);
    if (entry->barrier() || !entry->stream().empty()) awaited_.push_back(entry->index());
  }
  if (!entries.empty()) {
    sent_ = position_of(*entries.back());
    in_flight_.push_back({sent_.index, bytes});
    in_flight_bytes_ += bytes;
  }
  while (!awaited_.empty() && awaited_.front() <= store_.committed()) awaited_.pop_front();
}

}  // namespace comove::log
