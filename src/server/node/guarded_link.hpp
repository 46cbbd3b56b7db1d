#pragma once

#include <memory>

#include "runtime/role.hpp"
#include "users/registry.hpp"

namespace comove {

/// Wraps a caller's link so that the role gets only the messages that the caller may send.
/// Refusals and exports go into the audit trail, and so do changes before the role gets them. The
/// link closes when the caller's credential ends.
std::unique_ptr<Link> make_guarded_link(Env& env, users::Registry& registry, const Role& role,
                                        std::unique_ptr<Link> link, users::Caller caller);

}  // namespace comove
