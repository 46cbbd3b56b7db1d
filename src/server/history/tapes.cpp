#include "history/tapes.hpp"

#include <algorithm>

#include "wire/settings.hpp"

namespace comove::history {

std::size_t room_for(const Window& window, std::size_t instruments) {
  constexpr std::size_t kBudgetBytes = 256 << 20;
  constexpr std::size_t kFewest = 4;
  constexpr std::size_t kMost = 16;
  // A view with a horizon has returns of its own.
  const std::size_t copies = window.view().horizon() > 1 ? 2 : 1;
  const std::size_t bytes =
      copies * wire::reach(window.settings()) * (instruments + 1) * sizeof(std::int32_t);
  return std::clamp(kBudgetBytes / bytes, kFewest, kMost);
}

void Tapes::keep(const TapePtr& tape, std::chrono::seconds step, std::size_t room) {
  const Version version = tape->version();
  const Version stretch = version - version.time_since_epoch() % (kStretchSteps * step);
  Version first = version;
  for (const TapePtr& kept : tapes_) {
    if (kept->version() >= stretch) first = std::min(first, kept->version());
  }
  tapes_.remove_if([&](const TapePtr& kept) {
    return kept->version() == version || (first < kept->version() && kept->version() < version);
  });
  tapes_.push_back(tape);
  while (tapes_.size() > room) {
    const auto newest = std::ranges::max_element(tapes_, {}, &Tape::version);
    tapes_.erase(newest == tapes_.begin() ? std::next(newest) : tapes_.begin());
  }
}

TapePtr Tapes::use_newest(Version from, Version to) {
  TapePtr found;
  for (const TapePtr& tape : tapes_) {
    if (from <= tape->version() && tape->version() <= to) {
      found = tape;
      from = tape->version();
    }
  }
  if (found) {
    tapes_.remove(found);
    tapes_.push_back(found);
  }
  return found;
}

}  // namespace comove::history
