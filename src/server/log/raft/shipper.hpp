#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <utility>

#include "log/peers.hpp"
#include "log/raft/cadence.hpp"
#include "log/storage/reader.hpp"

namespace comove::log {

/// Sends a leader's entries to one follower, for one term. It streams from the last committed
/// entry, which a follower nearly always has. After any rejection it probes, with no entries, for
/// the place where the two logs agree, and streams from there. So a follower that has lost its disk
/// is filled like one that is merely behind.
class Shipper {
 public:
  /// No more is sent while this much is not yet on the follower's disk.
  static constexpr std::size_t kWindowBytes = 16 << 20;
  static constexpr std::size_t kMessageBytes = 512 << 10;

  Shipper(Store& store, Reader& reader, Peers& peers, const Cadence& cadence, std::size_t leader,
          std::size_t peer);

  /// Starts over from the end of the log.
  void restart() { probe(store_.last().index); }

  /// Shows life, and tries again whatever has failed.
  void heartbeat();
  /// Only shows life.
  void beat() { send({}); }

  /// Sends new entries, and news that a mark or barrier is committed. News of other commits goes
  /// with the next entries or heartbeat.
  void pump();

  /// Sends new entries for both followers, and this one passes them on, or the other while our link
  /// to this one is backed up. Both are level and abreast. Returns whether there were any.
  bool pump_for(Shipper& passenger);

  /// Both are due the same entry next.
  bool is_abreast_of(const Shipper& other) const { return sent_ == other.sent_; }

  /// The follower has taken entries of this term, and those that it is due next are in memory.
  bool is_level() const;

  /// Of what carriers were given for it, if it has had to start over since it was last asked.
  enum class Loss { kNone, kSome, kAll };
  Loss take_loss_by_carrier() { return std::exchange(loss_, Loss::kNone); }

  std::size_t peer() const { return peer_; }
  std::size_t in_flight_bytes() const { return in_flight_bytes_; }

  /// Takes a reply of this term.
  void receive(const wire::LogAppended& reply);

  /// How far the follower's disk is known to match, or 0 while probing.
  Index acknowledged() const { return acknowledged_; }

  bool has_sent_all() const { return !probing_ && sent_ == store_.last(); }

  /// The follower needs the oldest entries that are retained.
  bool is_at_base() const { return sent_ == base() && sent_ != store_.last(); }

 private:
  struct InFlight {
    Index last = 0;
    std::size_t bytes = 0;
  };

  /// Nothing up to here can be sent.
  Position base() const { return std::max(store_.base(), skipped_); }
  void skip_lasting_damage();
  void probe(Index index);
  void read_archive(const Selection& selection);
  /// Whether the follower can, and whether our link to it can too.
  bool can_take_more() const;
  bool has_room() const;
  Entries next_cached() const;
  void send(const Entries& entries, Shipper* passenger = nullptr);
  void note_sent(const Entries& entries);

  Store& store_;
  Reader& reader_;
  Peers& peers_;
  const Cadence& cadence_;
  std::size_t leader_;
  std::size_t peer_;
  Term term_;
  std::uint64_t attempt_ = 1;
  bool probing_ = false;
  Position sent_;
  /// The end of a segment that the follower needs, and that nobody can repair.
  Position skipped_;
  Index acknowledged_ = 0;
  bool has_taken_term_ = false;
  /// Where the first and the last message end that carriers were given for it, in this attempt.
  Index first_carried_ = 0;
  Index carried_ = 0;
  Loss loss_ = Loss::kNone;
  /// The marks and barriers that were sent, and that the follower does not know to be committed.
  std::deque<Index> awaited_;
  std::deque<InFlight> in_flight_;
  std::size_t in_flight_bytes_ = 0;
  Handle read_;
  /// A read has failed: wait for the next heartbeat before trying again.
  bool resting_ = false;
};

}  // namespace comove::log
