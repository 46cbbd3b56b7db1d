#pragma once

#include <chrono>
#include <cstddef>
#include <list>
#include <memory>

#include "view/tape.hpp"

namespace comove::history {

using TapePtr = std::shared_ptr<const Tape>;

/// How many tapes like this window's, of that many instruments, may be kept. It assumes that they
/// share nothing, as is so when they lie far apart.
std::size_t room_for(const Window& window, std::size_t instruments);

/// The whole tapes that were used last. Screens ask for one version after another, and a copy of an
/// earlier tape lacks only the steps since. Copies share their returns.
class Tapes {
 public:
  /// Of the tapes in each stretch of this many steps, the first is kept for those who step back.
  static constexpr int kStretchSteps = 32;

  /// Beyond `room` the one that has gone unused longest is dropped, but never the newest.
  void keep(const TapePtr& tape, std::chrono::seconds step, std::size_t room);

  void drop(const TapePtr& tape) { tapes_.remove(tape); }
  void clear() { tapes_.clear(); }

  /// The newest of those that end from `from` to `to`, which counts as used. Null if none does.
  TapePtr use_newest(Version from, Version to);

 private:
  /// The last used is last.
  std::list<TapePtr> tapes_;
};

}  // namespace comove::history
