#include "history/tapes.hpp"

#include <utility>

namespace comove::history {

Version version_of(const Tape& tape) {
  return tape.windows().empty() ? Version{} : tape.windows().front()->version();
}

void Tapes::keep(std::shared_ptr<const Tape> tape) {
  const Version version = version_of(*tape);
  if (newest(version, version)) {
    return;
  }
  tapes_.push_back(std::move(tape));
  if (tapes_.size() > kMaxTapes) {
    tapes_.pop_front();
  }
}

std::shared_ptr<const Tape> Tapes::newest(Version from, Version to) const {
  std::shared_ptr<const Tape> found;
  for (const auto& tape : tapes_) {
    if (const Version version = version_of(*tape); from <= version && version <= to) {
      found = tape;
      from = version;
    }
  }
  return found;
}

}  // namespace comove::history
