#pragma once

#include <memory>

#include "runtime/role.hpp"
#include "users/registry.hpp"

namespace comove {

/// Wraps a caller's link so that the role gets only the messages that the caller may send.
/// Refusals, exports and changes go into the audit trail, and the link closes when the caller's
/// credential ends.
std::unique_ptr<Link> make_guarded_link(users::Registry& registry, const Role& role,
                                        std::unique_ptr<Link> link, users::Caller caller);

}  // namespace comove
