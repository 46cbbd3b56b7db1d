#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <vector>

#include "log/peers.hpp"
#include "log/storage/reader.hpp"
#include "log/storage/salvage.hpp"

namespace comove::log {

/// Makes the log of a restore's source whole, if it ends before its checkpoint. Each missing entry
/// comes from whichever folder has it sound, and a barrier stands for one that none has.
///
/// The source takes no part in Raft until that is on its disk, and the Gate holds the others back
/// until they have copied it. So a restore with a loss goes on as one without.
class Rebuilder {
 public:
  Rebuilder(Env& env, const Config& config, Store& store, Reader& reader, Peers& peers);

  /// Serves the source.
  void receive(std::size_t peer, const wire::LogFetchRemains& fetch);
  void receive(std::size_t peer, wire::LogRemains& remains);

  /// Adds what it can to the Store. Cheap unless that is being rebuilt.
  void pump();

 private:
  /// What one folder has to give.
  struct Supply {
    std::deque<Entry> entries;
    /// Where to ask for more, or 0 if there is none.
    Index next = 0;
    Instant ask_at{};
    /// The entry that it gave before `entries`.
    Position passed;
  };

  /// Asks those whose next entry is not known, and returns whether there are none.
  bool has_heard_all();
  /// What follows the Store's last entry, or null at the end.
  Entry next_entry() const;
  /// The same beyond the checkpoint, where an entry must be shown to go on from the last.
  Entry next_of_tail() const;
  void ask_anew();
  void send(std::size_t peer, wire::LogRemains remains, const Entries& entries);

  Env& env_;
  Store& store_;
  Reader& reader_;
  Peers& peers_;
  /// By rank.
  std::vector<Supply> supplies_;
  KnownEntries known_;
  std::array<Handle, wire::kMaxSeats> serving_;
};

}  // namespace comove::log
