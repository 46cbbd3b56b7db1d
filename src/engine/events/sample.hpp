#pragma once

#include <span>
#include <vector>

#include "comove/result.pb.h"
#include "view/window.hpp"

/// The few members by which a group is followed from result to result. They are known by their
/// symbols' keys, since slots change hands and are numbered anew.
namespace comove::events {

inline constexpr std::ptrdiff_t kSampled = 32;

/// The members with the smallest keys: a fair sample, which changes only as far as they do.
Clique sample_of(Clique members, const Symbols& symbols, std::ptrdiff_t size = kSampled);

void write_sample(const Clique& sample, const Symbols& symbols, wire::Trend& trend);

/// The slots of each trend's sample, without those members that have none now.
std::vector<Clique> find_samples(std::span<const wire::Trend* const> trends,
                                 const Symbols& symbols);

/// Whether the two samples are of much the same instruments.
bool is_same_sample(const wire::Trend& a, const wire::Trend& b);

}  // namespace comove::events
