#pragma once

#include <cstdint>
#include <span>

namespace comove {

/// Adds `weight` times each return, held within its cap, to its sum. Every product and every sum is
/// rounded by itself, so all processors give the same bits.
void add_capped(std::span<const std::int32_t> returns, const float* caps, float weight,
                float* sums);

}  // namespace comove
