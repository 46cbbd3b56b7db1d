#pragma once

#include <cstddef>

#include "log/peers.hpp"
#include "log/storage/reader.hpp"

namespace comove::log {

/// Does for a disk whose log ends in the first era what Vetting does by eras. Releases up to 0.4.0
/// had no other, so two histories that parted then can have the same terms. It compares the last
/// entry with the peers' copies, once that is committed.
///
/// It holds nothing up, as no peer may have that entry any more.
class Crosscheck {
 public:
  Crosscheck(Env& env, const Store& store, Reader& reader, Peers& peers);

  void receive(std::size_t peer, const wire::LogFetched& fetched);

  /// Whether most voters have committed another entry there.
  bool is_abandoned() const;

 private:
  void ask();

  const Store& store_;
  Reader& reader_;
  Peers& peers_;
  /// Where the log ended at the start.
  Index end_;
  /// The last entry with a payload up to there, once it has been read.
  Entry own_;
  Voters heard_;
  Voters opponents_;
  Handle read_;
  Handle timer_;
};

}  // namespace comove::log
