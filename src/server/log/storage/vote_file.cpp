#include "log/storage/vote_file.hpp"

#include <algorithm>
#include <memory>

#include "comove/log_files.pb.h"

namespace comove::log {
namespace {

constexpr const char* kVoteFile = "vote";
/// Without a second copy, one damaged block would leave entries whose log is not known.
constexpr const char* kRosterFile = "roster";

}  // namespace

Vote load_vote(const Folder& folder) {
  wire::StoredVote stored;
  if (!folder.load(kVoteFile, stored) && !folder.load(kRosterFile, stored)) return {};
  Vote vote{std::max(stored.term(), kOrigin.term),
            stored.voted_for(),
            {.is_refilling = stored.is_refilling(),
             .halt = stored.halt(),
             .predates_lineage = !stored.tells_lineage(),
             .awaits_leader = stored.awaits_leader(),
             .home = stored.home()}};
  if (stored.has_roster() || stored.promised().has_lineage()) {
    vote.members.roster = std::make_shared<const wire::Roster>(
        stored.has_roster() ? stored.roster() : stored.promised());
  }
  return vote;
}

void save_vote(const Folder& folder, const Vote& vote, bool with_copy) {
  wire::StoredVote stored;
  const MembersRecord& members = vote.members;
  if (members.roster) *stored.mutable_roster() = *members.roster;
  stored.set_is_refilling(members.is_refilling);
  stored.set_halt(members.halt);
  stored.set_tells_lineage(!members.predates_lineage);
  stored.set_awaits_leader(members.awaits_leader);
  stored.set_home(members.home);
  if (with_copy) folder.save(kRosterFile, stored);
  stored.set_term(vote.term);
  stored.set_voted_for(vote.voted_for);
  folder.save(kVoteFile, stored);
}

bool is_vote_whole(const Folder& folder) {
  wire::StoredVote vote;
  wire::StoredVote copy;
  if (!folder.load(kVoteFile, vote) || !folder.load(kRosterFile, copy)) return false;
  vote.clear_term();
  vote.clear_voted_for();
  return vote.SerializeAsString() == copy.SerializeAsString();
}

}  // namespace comove::log
