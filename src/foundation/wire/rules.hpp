#pragma once

#include <cstdint>

namespace comove::wire {

/// Numbers what steps and settings mean. It rises whenever a program that does not know a change
/// would make other windows of the same steps, or would clear a setting. Gateways give such a
/// program no records, and take no settings from it. It makes no window of a later step, or if it
/// is too old to check that, it is given none.
///
/// 0: in a list's window, the market's return is 0 where part of its horizon is beyond the reach.
/// 1: it is the sum of the rest there, as the list's own returns are.
/// 2: a view may be residual.
inline constexpr std::uint32_t kRules = 2;

}  // namespace comove::wire
