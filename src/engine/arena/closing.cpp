#include "arena/closing.hpp"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <optional>
#include <utility>

namespace comove {
namespace {

using Slots = std::vector<Vertex>;

constexpr std::size_t kPivotsPerGroup = 6;
constexpr std::size_t kGroupsPerBlock = kTile / kPivotsPerGroup;
constexpr std::size_t kTaskColumns = 1024;
constexpr std::size_t kTaskCandidates = 512;
constexpr std::uint32_t kNoRank = UINT32_MAX;

/// Those of the candidates that share an edge with every one of the members. None is a member.
Slots keep_fitting(const Links& links, std::span<const Vertex> members, Slots candidates) {
  std::vector<std::uint64_t> words(candidates.size());
  for (std::size_t b = 0; b * kTile < members.size() && !candidates.empty(); ++b) {
    const Links::Block block = links.pack(piece(members, b, kTile));
    links.link(block, candidates, words.data());
    std::size_t kept = 0;
    for (std::size_t c = 0; c < candidates.size(); ++c) {
      candidates[kept] = candidates[c];
      kept += words[c] == block.rows ? 1 : 0;
    }
    candidates.resize(kept);
  }
  return candidates;
}

class Closing {
 public:
  Closing(const Links& links, std::vector<Candidate> cliques, GroupRules rules, Crew& crew)
      : links_(links), rules_(rules), crew_(crew) {
    for (Candidate& clique : cliques) groups_.push_back({std::move(clique)});
  }

  Groups close() &&;

 private:
  /// What it knows of who may join holds until the group loses a member.
  struct Group : Candidate {
    /// Once it is known: a set that has every slot of the market which fits all its members.
    std::optional<Slots> hopefuls;
  };

  void rank();
  void find_hopefuls(std::span<const std::size_t> ranks, std::span<const Slots> members);
  std::vector<Slots> joiners(std::size_t first_rank);
  bool grow(std::size_t rank, Slots joiners);
  std::size_t size_of(std::size_t rank) const { return groups_[rank].members.size(); }

  const Links& links_;
  GroupRules rules_;
  Crew& crew_;
  std::vector<Group> groups_;
  /// By slot: the rank of its group.
  std::vector<std::uint32_t> ranks_;
};

/// Each pass settles the ranks from `settled` on, for as long as the groups that grow leave the
/// later ones and their order alone. It ends because the list of sizes only ever improves.
Groups Closing::close() && {
  rank();
  for (std::size_t settled = 0; settled < groups_.size();) {
    std::vector<Slots> found = joiners(settled);
    for (; settled < groups_.size(); ++settled) {
      if (grow(settled, std::move(found[settled]))) continue;
      const std::size_t size = size_of(settled);
      while (settled > 0 && size_of(settled - 1) < size) --settled;
      rank();
      break;
    }
  }
  Groups closed;
  for (Group& group : groups_) closed.push_back(std::move(group.members));
  return closed;
}

void Closing::rank() {
  const auto size = [](const Group& group) { return group.members.size(); };
  std::erase_if(groups_, [&](const Group& group) { return size(group) < rules_.min_size; });
  std::ranges::stable_sort(groups_, std::greater{}, size);
  groups_.resize(std::min<std::size_t>(groups_.size(), rules_.groups));
  ranks_.assign(links_.slots(), kNoRank);
  for (std::size_t r = 0; r < groups_.size(); ++r) {
    for (const Vertex v : groups_[r].members) ranks_[v] = r;
  }
}

/// For up to kGroupsPerBlock ranks. `members` are by rank, each group's with the loosest first.
void Closing::find_hopefuls(std::span<const std::size_t> ranks, std::span<const Slots> members) {
  Slots pivots;
  for (const std::size_t r : ranks) {
    for (std::size_t i = 0; i < kPivotsPerGroup; ++i) pivots.push_back(members[r][i % size_of(r)]);
  }
  const Links::Block block = links_.pack(pivots);
  Slots all(links_.slots());
  std::iota(all.begin(), all.end(), 0);
  std::vector<std::uint64_t> words(all.size());
  crew_.for_each(count_pieces(all.size(), kTaskColumns), [&](std::size_t task) {
    links_.link(block, piece<Vertex>(all, task, kTaskColumns), &words[task * kTaskColumns]);
  });
  crew_.for_each(ranks.size(), [&](std::size_t g) {
    Group& group = groups_[ranks[g]];
    std::vector<bool> is_ruled_out(all.size());
    for (const Vertex v : group.ruled_out) is_ruled_out[v] = true;
    const auto own = ((std::uint64_t{1} << kPivotsPerGroup) - 1) << g * kPivotsPerGroup;
    std::ranges::copy_if(all, std::back_inserter(group.hopefuls.emplace()),
                         [&](Vertex v) { return (words[v] & own) == own && !is_ruled_out[v]; });
  });
}

/// For each rank from the first on, the slots that are left for it and that fit all its members.
std::vector<Slots> Closing::joiners(std::size_t first_rank) {
  // The loosest members rule out most.
  std::vector<Slots> members(groups_.size());
  crew_.for_each(groups_.size() - first_rank, [&](std::size_t i) {
    members[first_rank + i] = links_.series().loosest_first(groups_[first_rank + i].members);
  });
  std::vector<std::size_t> unknown;
  for (std::size_t r = first_rank; r < groups_.size(); ++r) {
    if (!groups_[r].hopefuls) unknown.push_back(r);
  }
  for (std::size_t b = 0; b * kGroupsPerBlock < unknown.size(); ++b) {
    find_hopefuls(piece<std::size_t>(unknown, b, kGroupsPerBlock), members);
  }

  struct Task {
    std::size_t rank;
    Slots candidates;
  };
  std::vector<Task> tasks;
  for (std::size_t r = first_rank; r < groups_.size(); ++r) {
    // Those of earlier groups stay hopeful, in case the order changes. The others are settled here.
    Slots& hopefuls = *groups_[r].hopefuls;
    const auto left =
        std::ranges::stable_partition(hopefuls, [&](Vertex v) { return ranks_[v] <= r; });
    for (std::size_t p = 0; p * kTaskCandidates < left.size(); ++p) {
      const auto some = piece<Vertex>(left, p, kTaskCandidates);
      tasks.push_back({r, {some.begin(), some.end()}});
    }
    hopefuls.erase(left.begin(), left.end());
  }
  crew_.for_each(tasks.size(), [&](std::size_t i) {
    Task& task = tasks[i];
    task.candidates = keep_fitting(links_, members[task.rank], std::move(task.candidates));
  });
  std::vector<Slots> found(groups_.size());
  for (const Task& task : tasks) {
    std::ranges::copy(task.candidates, std::back_inserter(found[task.rank]));
    std::ranges::copy(task.candidates, std::back_inserter(*groups_[task.rank].hopefuls));
  }
  return found;
}

/// Adds as many of the joiners as fit each other. Returns false if that has taken a member from a
/// later group, or has made the group larger than an earlier one.
bool Closing::grow(std::size_t rank, Slots joiners) {
  std::erase_if(joiners, [&](Vertex v) { return ranks_[v] < rank; });
  if (joiners.empty()) return true;
  // Those of no group first.
  std::ranges::stable_sort(joiners, std::greater{}, [&](Vertex v) { return ranks_[v]; });
  Clique& group = groups_[rank].members;
  bool has_taken = false;
  while (!joiners.empty()) {
    const auto next = piece<Vertex>(joiners, 0, kTile);
    const std::vector<std::uint64_t> words = links_.link(next, joiners);
    std::uint64_t added = 0;
    Slots left;
    for (std::size_t c = 0; c < joiners.size(); ++c) {
      if ((words[c] & added) != added) continue;
      const Vertex v = joiners[c];
      if (c >= next.size()) {
        left.push_back(v);
        continue;
      }
      added |= std::uint64_t{1} << c;
      group.push_back(v);
      if (const std::uint32_t from = std::exchange(ranks_[v], rank); from != kNoRank) {
        Clique left_behind = std::move(groups_[from].members);
        left_behind.erase(std::ranges::lower_bound(left_behind, v));
        groups_[from] = {{std::move(left_behind)}};
        has_taken = true;
      }
    }
    joiners = std::move(left);
  }
  std::ranges::sort(group);
  return !has_taken && (rank == 0 || size_of(rank - 1) >= group.size());
}

}  // namespace

Groups close_groups(const Links& links, std::vector<Candidate> cliques, GroupRules rules,
                    Crew& crew) {
  return Closing(links, std::move(cliques), rules, crew).close();
}

}  // namespace comove
