#pragma once

#include <string_view>

#include "roles/gateway/leader.hpp"

namespace comove {

/// Logs an audit line for each stand-in of `roster` that has none yet. A stand-in needs no leader,
/// so the command that made it may have had no log to write to. `node` is this gateway's name.
void audit_stand_ins(Env& env, const wire::Roster& roster, std::string_view node, Leader& leader);

}  // namespace comove
