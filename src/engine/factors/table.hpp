#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "comove/factors.pb.h"

namespace comove::factors {

using TablePtr = std::shared_ptr<const wire::FactorTable>;

inline constexpr std::uint32_t kMaxFactors = 100;
inline constexpr std::uint32_t kMaxWeight = 65'535;
inline constexpr int kMaxLoading = 127;
/// So that it fits one change of the catalog, with its audit line.
inline constexpr std::size_t kMaxTableBytes = 2'000'000;

/// A step has residuals only if at least this many of the table's instruments move in it.
constexpr std::size_t movers_needed(std::uint32_t factors) { return 5 + 2 * std::size_t{factors}; }

/// Throws Error if the table is malformed or too large.
void validate(const wire::FactorTable& table);

}  // namespace comove::factors
