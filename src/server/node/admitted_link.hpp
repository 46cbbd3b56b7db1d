#pragma once

#include <memory>

#include "runtime/env.hpp"
#include "runtime/role.hpp"

namespace comove {

/// Wraps a caller's link so that the caller hears from us at once and then every kKeepalivePeriod,
/// and has its clock probes answered, and learns of changes to the role's roster, without the role
/// taking part. It holds `seat` while it lasts. With `tells_log`, the role's log tag
/// goes ahead of all that is sent once there is one.
std::unique_ptr<Link> make_admitted_link(Env& env, const Role& role, std::unique_ptr<Link> link,
                                         Handle seat, bool tells_log);

}  // namespace comove
