#pragma once

#include <cstddef>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "log/peers.hpp"
#include "log/storage/reader.hpp"

namespace comove::log {

/// Re-reads the stored files, slowly and for ever, so that damage is found while the other replicas
/// still have good copies.
class Scrubber {
 public:
  Scrubber(Env& env, const Config& config, Store& store);

 private:
  /// Segments and history files are read apart, so that a long history does not hold up the rest.
  void read_next();
  void read_next_history();
  void rest(Duration delay);
  void rest_from_history(Duration delay);
  std::size_t bytes_per_read() const;

  Env& env_;
  const Config& config_;
  Store& store_;
  Index next_ = 0;
  Index next_in_history_ = 0;
  Handle timer_;
  Handle history_timer_;
  Handle small_files_timer_;
};

/// Rewrites damaged segments, one at a time. It takes each entry from this replica if that copy is
/// sound and otherwise from a peer, so a segment is whole again if each entry survives somewhere.
/// Where nothing is meant to be dropped, it also fetches what peers have before the oldest segment.
class Repairer {
 public:
  Repairer(Env& env, const Config& config, Store& store, Reader& reader, Peers& peers);

  /// Serves a peer's repair.
  void receive(std::size_t peer, const wire::LogFetch& fetch);
  void receive(wire::LogFetched& fetched);

  /// Tells a peer where our segment that holds `index` starts.
  void send_start(std::size_t peer, Index index);
  /// A peer has the entries from `start` to our oldest.
  void extend(Position start);

  /// Whether a segment is damaged, and the peers have been asked for its entries in vain.
  bool has_lasting_damage() const { return !unrepaired_.empty(); }

 private:
  struct Draft;

  void check();
  void start_next();
  void give_up();
  bool lacks_history() const;
  void ask_for_start();
  void read_own();
  void write(Entries entries);

  Env& env_;
  const Config& config_;
  Store& store_;
  Reader& reader_;
  Peers& peers_;
  std::shared_ptr<Draft> draft_;
  /// The draft's next entry is damaged here.
  bool needs_peer_ = false;
  /// Peers asked in vain for that entry. After a few rounds, other segments get a turn.
  std::size_t misses_ = 0;
  std::size_t next_peer_ = 0;
  Index last_tried_ = 0;
  /// Until when a failed repair is not tried again, by the last index of its segment.
  std::map<Index, Instant> postponed_;
  /// The last indexes of the damaged segments for which no peer had an entry.
  std::set<Index> unrepaired_;
  Instant next_start_ask_{};
  Handle read_;
  std::vector<Handle> serving_;
  Handle timer_;
};

}  // namespace comove::log
