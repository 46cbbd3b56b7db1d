// When results pass each point between a close and the screens. bench/path/phases.py reads it.
#pragma once

#include <cstdint>

namespace comove::trace {

/// In the order of a result's way. bench/path/phases.py has the same list.
enum class Point : std::uint32_t {
  kSealing,
  kSealed,
  kStepCommitted,
  kStepAtJudge,
  kMarketChosen,
  kMarketLogged,
  kMarketCommitted,
  kMarketEncoded,
  kListChosen,
  kListOffered,
  kListLogged,
  kListCommitted,
  kListHeard,
  kListEncoded,
  kWritten,
};

/// From now on, marks go to this new file until it has a gigabyte. Call it before any thread marks.
void start(const char* path);

/// Notes that `count` results pass the point now. Any thread may call it. It takes about 30 ns, or
/// a single test if no trace was started.
void mark(Point point, std::uint32_t count = 1);

}  // namespace comove::trace
