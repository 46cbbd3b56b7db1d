#pragma once

#include <cstddef>

#include "runtime/env.hpp"

namespace comove {

/// Tells when work on quotes is worth passing to a lane. Waking one costs as much as thousands of
/// quotes do, so that only relieves a loop that is busy.
class QuoteLoad {
 public:
  /// One batch of this size would hold the loop up for about 0.2 ms.
  static constexpr std::size_t kLargeBatch = 16'384;

  explicit QuoteLoad(const Env& env) : env_(env) {}

  /// Ask once for every batch.
  bool wants_a_lane(std::size_t quotes);

 private:
  const Env& env_;
  /// Quotes that were asked about in the spell that began at `spell_from_`, and in the one before.
  Instant spell_from_;
  std::size_t spell_quotes_ = 0;
  std::size_t last_spell_quotes_ = 0;
};

}  // namespace comove
