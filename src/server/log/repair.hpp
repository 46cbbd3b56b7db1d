#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <vector>

#include "log/peers.hpp"
#include "log/raft/holdings.hpp"
#include "log/storage/reader.hpp"

namespace comove::log {

/// Rewrites damaged segments, shelved ones too, one at a time. It takes each entry from this
/// replica if that copy is sound and otherwise from a peer, so a segment is whole again if each
/// entry survives somewhere. Where nothing is meant to be dropped, it also fetches what peers have
/// before the oldest segment.
///
/// Neither that nor a leader can cross a hole. What peers have before one is copied to the Shelf.
class Repairer {
 public:
  Repairer(Env& env, const Config& config, Store& store, Reader& reader, Peers& peers,
           LastWord last_word);

  /// Serves a peer's repair.
  void receive(std::size_t peer, const wire::LogFetch& fetch);
  void receive(wire::LogFetched& fetched);

  /// Tells a peer where our segment that holds `index` starts.
  void send_start(std::size_t peer, Index index);
  /// A peer has the entries from `start` to our oldest.
  void extend(Position start);

  /// Whether a peer has entries before a hole that this replica should have too, and lacks.
  bool is_copying() const { return !uncopied().empty(); }

 private:
  struct Draft;

  void check();
  void start_next();
  EntrySet uncopied() const;
  void start_copy();
  /// What the peers' limits drop before it has been copied is no loss here either.
  void follow_drops();
  /// No peer has given the entry `index` of that segment.
  void note_if_lost(const SegmentName& name, Index index);
  void give_up();
  bool lacks_history() const;
  void ask_for_start();
  void read_own();
  void take_own(Entries entries);
  /// False once retention or a reset has taken the draft's place.
  bool has_place() const;
  void finish(const Draft& draft);
  void write(Entries entries);

  Env& env_;
  const Config& config_;
  Store& store_;
  Reader& reader_;
  Peers& peers_;
  LastWord last_word_;
  std::shared_ptr<Draft> draft_;
  /// The draft's next entry is damaged here.
  bool needs_peer_ = false;
  /// Peers asked in vain for that entry. After a few rounds, other segments get a turn.
  std::size_t misses_ = 0;
  std::size_t next_peer_ = 0;
  Index last_tried_ = 0;
  /// Until when a failed repair is not tried again, by the last index of its segment.
  std::map<Index, Instant> postponed_;
  Instant next_start_ask_{};
  /// Copies go round, so that a stretch which no peer gives does not hold up the rest.
  Index copied_to_ = 0;
  Instant next_copy_{};
  bool has_warned_ = false;
  Handle read_;
  std::vector<Handle> serving_;
  Handle timer_;
};

}  // namespace comove::log
