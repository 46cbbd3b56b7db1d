#pragma once

#include <vector>

#include "arena/sweep.hpp"
#include "groups/rules.hpp"

namespace comove {

/// Makes a version's groups of cliques that were found in a part of its graph, and share no slot.
/// They come back largest first, and no slot of the whole market that the earlier ones leave can be
/// added to any. A group may take members from a later one, which may then fall out of the list.
///
/// A few members of each group are compared with the whole market, which rules out nearly all of
/// it. Only what is left is compared with the other members.
Groups close_groups(const Links& links, std::vector<Candidate> cliques, GroupRules rules,
                    Crew& crew);

}  // namespace comove
