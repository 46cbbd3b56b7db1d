#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace comove::generator {

/// Instruments that are made to move together for a while. Seconds count from the start of the
/// data, and second s is the return at version s + 1.
struct Planting {
  /// "ordinary", "low_degree" or "buried".
  std::string_view kind;
  std::vector<std::uint32_t> members;
  /// They share a move in each second of [starts, ends).
  std::int64_t starts = 0;
  std::int64_t ends = 0;
  /// The first and last version at which that makes them a clique, for kWindow and kThreshold.
  std::int64_t from = 0;
  std::int64_t to = 0;
};

/// What decides the graph: each instrument's move in each second. It knows nothing of quotes.
class Model {
 public:
  virtual ~Model() = default;

  /// Fills in one move an instrument, in standard deviations, for seconds 0, 1, 2... in turn.
  /// Returns the group that starts in this second, if one does, valid until the next call.
  virtual const Planting* step(std::int64_t second, std::span<double> moves) = 0;
};

}  // namespace comove::generator
