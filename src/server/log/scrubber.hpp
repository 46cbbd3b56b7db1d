#pragma once

#include <cstddef>

#include "log/storage/store.hpp"

namespace comove::log {

/// Re-reads the stored files, slowly and for ever, so that damage is found while the other replicas
/// still have good copies. The first pass starts at a random place, so that no file is left out
/// however often the replica restarts. For each byte that is sealed it reads one more, so it gains
/// on the end of the log however fast that grows.
class Scrubber {
 public:
  Scrubber(Env& env, const Config& config, Store& store);

  /// Has every file read once more, at full speed. The check lapses unless this is called again
  /// every few seconds.
  void hurry();
  /// Whether such a check is complete, or there is nothing to check.
  bool has_checked() const;

 private:
  /// The kinds of files are read apart, so that a long history does not hold up the rest.
  struct Pass {
    void (Scrubber::*read_next)();
    Index next = 0;
    /// Where it is in the check that hurry() asks for.
    enum class Check { kDue, kRunning, kDone } check = Check::kDone;
    /// Empty during a read.
    Handle timer;
  };

  void read_segments();
  void read_history();
  void read_shelf();
  /// Goes on after a damaged segment, once it is known what that has lost.
  void survey(Pass& pass, const SegmentName& name);
  void rest(Pass& pass, Duration delay);
  void go_on(Pass& pass, Index next, bool is_behind = false);
  void end(Pass& pass);
  bool is_hurried(const Pass& pass) const;
  std::size_t bytes_per_read(const Pass& pass) const;

  Env& env_;
  const Config& config_;
  Store& store_;
  Pass segments_{&Scrubber::read_segments};
  Pass history_{&Scrubber::read_history};
  Pass shelf_{&Scrubber::read_shelf};
  /// How much of Archive::bytes_taken() the pass has made up for.
  std::uint64_t bytes_matched_;
  Instant hurry_lapses_{};
  Handle small_files_timer_;
};

}  // namespace comove::log
