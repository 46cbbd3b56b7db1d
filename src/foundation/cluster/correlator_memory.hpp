#pragma once

#include <cstdint>

#include "comove/settings.pb.h"

namespace comove {

/// About how much memory a correlator needs for one of this many stripes, in ordinary markets.
/// While it sends a crash's flips it needs up to half a byte more for each of its pairs.
std::uint64_t correlator_bytes(std::uint32_t instruments, std::uint32_t stripes,
                               const wire::Settings& settings);

}  // namespace comove
