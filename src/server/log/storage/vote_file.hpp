#pragma once

#include <cstdint>

#include "log/membership.hpp"
#include "log/storage/blocks.hpp"

// The file `vote`, and its copy `roster`. These functions block, and throw as a Folder does.
namespace comove::log {

struct Vote {
  Term term = kOrigin.term;
  /// A rank plus one, or 0.
  std::uint64_t voted_for = 0;
  /// Like the vote, a roster must reach the disk before the messages and entries that follow it.
  MembersRecord members;

  std::uint64_t roster_serial() const { return members.roster ? members.roster->serial() : 0; }
  bool operator==(const Vote&) const = default;
};

/// From whichever is sound. Empty if neither is.
Vote load_vote(const Folder& folder);
void save_vote(const Folder& folder, const Vote& vote, bool with_copy);

/// Whether both files are sound, and say the same of the membership.
bool is_vote_whole(const Folder& folder);

}  // namespace comove::log
