#pragma once

#include <memory>

#include "runtime/env.hpp"

namespace comove {

/// Wraps a caller's link so that the caller hears from us at once and then every kKeepalivePeriod,
/// and has its clock probes answered, without the role taking part. It holds `seat` while it lasts.
std::unique_ptr<Link> make_admitted_link(Env& env, std::unique_ptr<Link> link, Handle seat);

}  // namespace comove
