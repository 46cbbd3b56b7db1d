#pragma once

#include <cstddef>
#include <deque>
#include <memory>

#include "view/tape.hpp"

namespace comove::history {

/// The version of the last step on the tape, or 0 if it has none.
Version version_of(const Tape& tape);

/// The tapes that were built last. Screens ask for one recent version after another, and a copy of
/// an earlier tape lacks only the steps since. Copies share their returns.
class Tapes {
 public:
  /// Beyond this the one that was kept first is dropped.
  static constexpr std::size_t kMaxTapes = 4;

  void keep(std::shared_ptr<const Tape> tape);

  void clear() { tapes_.clear(); }

  /// Of those that end from `from` to `to`. Null if none does.
  std::shared_ptr<const Tape> newest(Version from, Version to) const;

 private:
  std::deque<std::shared_ptr<const Tape>> tapes_;
};

}  // namespace comove::history
