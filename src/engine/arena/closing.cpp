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
constexpr std::uint32_t kNoRank = UINT32_MAX;

/// Those of the candidates that share an edge with every one of the members, and are none of them.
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
  Closing(const Links& links, Groups cliques, GroupRules rules, Crew& crew)
      : links_(links), rules_(rules), crew_(crew), groups_(std::move(cliques)) {}

  Groups close() &&;

 private:
  void rank();
  std::vector<Slots> fitting_pivots(std::size_t first_rank, std::span<const Slots> members) const;
  std::vector<Slots> joiners(std::size_t first_rank) const;
  bool grow(std::size_t rank, Slots joiners);

  const Links& links_;
  GroupRules rules_;
  Crew& crew_;
  Groups groups_;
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
      const std::size_t size = groups_[settled].size();
      while (settled > 0 && groups_[settled - 1].size() < size) --settled;
      rank();
      break;
    }
  }
  return std::move(groups_);
}

void Closing::rank() {
  std::erase_if(groups_, [&](const Clique& group) { return group.size() < rules_.min_size; });
  std::ranges::stable_sort(groups_, std::greater{}, &Clique::size);
  groups_.resize(std::min<std::size_t>(groups_.size(), rules_.groups));
  ranks_.assign(links_.slots(), kNoRank);
  for (std::size_t r = 0; r < groups_.size(); ++r) {
    for (const Vertex v : groups_[r]) ranks_[v] = r;
  }
}

/// For each rank from the first on, the slots that are left for it and that fit a few members.
std::vector<Slots> Closing::fitting_pivots(std::size_t first_rank,
                                           std::span<const Slots> members) const {
  Slots columns;
  for (Vertex v = 0; v < ranks_.size(); ++v) {
    if (ranks_[v] > first_rank && links_.is_eligible(v)) columns.push_back(v);
  }
  std::vector<Slots> fitting(groups_.size());
  std::vector<std::uint64_t> words(columns.size());
  for (std::size_t first = first_rank; first < groups_.size(); first += kGroupsPerBlock) {
    const auto some = piece(members.subspan(first), 0, kGroupsPerBlock);
    Slots pivots;
    for (const Clique& group : some) {
      for (std::size_t i = 0; i < kPivotsPerGroup; ++i) {
        pivots.push_back(group[i % group.size()]);
      }
    }
    const Links::Block block = links_.pack(pivots);
    crew_.for_each(count_pieces(columns.size(), kTaskColumns), [&](std::size_t task) {
      links_.link(block, piece<Vertex>(columns, task, kTaskColumns), &words[task * kTaskColumns]);
    });
    crew_.for_each(some.size(), [&](std::size_t g) {
      const auto own = ((std::uint64_t{1} << kPivotsPerGroup) - 1) << g * kPivotsPerGroup;
      for (std::size_t c = 0; c < columns.size(); ++c) {
        if ((words[c] & own) == own && ranks_[columns[c]] > first + g) {
          fitting[first + g].push_back(columns[c]);
        }
      }
    });
  }
  return fitting;
}

/// For each rank from the first on, the slots that are left for it and that fit all its members.
std::vector<Slots> Closing::joiners(std::size_t first_rank) const {
  // The loosest members rule out most.
  std::vector<Slots> members(groups_.size());
  crew_.for_each(groups_.size() - first_rank, [&](std::size_t i) {
    members[first_rank + i] = links_.series().loosest_first(groups_[first_rank + i]);
  });
  std::vector<Slots> found = fitting_pivots(first_rank, members);
  struct Task {
    std::size_t rank;
    Slots candidates;
  };
  std::vector<Task> tasks;
  for (std::size_t r = first_rank; r < groups_.size(); ++r) {
    const Slots candidates = std::exchange(found[r], {});
    for (std::size_t p = 0; p * kTaskColumns < candidates.size(); ++p) {
      const auto some = piece<Vertex>(candidates, p, kTaskColumns);
      tasks.push_back({r, {some.begin(), some.end()}});
    }
  }
  crew_.for_each(tasks.size(), [&](std::size_t i) {
    Task& task = tasks[i];
    task.candidates = keep_fitting(links_, members[task.rank], std::move(task.candidates));
  });
  for (const Task& task : tasks) {
    std::ranges::copy(task.candidates, std::back_inserter(found[task.rank]));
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
  Clique& group = groups_[rank];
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
        groups_[from].erase(std::ranges::lower_bound(groups_[from], v));
        has_taken = true;
      }
    }
    joiners = std::move(left);
  }
  std::ranges::sort(group);
  return !has_taken && (rank == 0 || groups_[rank - 1].size() >= group.size());
}

}  // namespace

Groups close_groups(const Links& links, Groups cliques, GroupRules rules, Crew& crew) {
  return Closing(links, std::move(cliques), rules, crew).close();
}

}  // namespace comove
