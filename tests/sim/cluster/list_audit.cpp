#include "sim/cluster/list_audit.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <set>
#include <span>

#include "catalog/list_edit.hpp"
#include "catalog/list_view.hpp"
#include "sim/cluster/oracle.hpp"

namespace comove::sim {
namespace {

using Names = std::vector<std::string>;
using Visit = std::function<void(wire::Result&, const wire::ListView&)>;

std::string breach(const wire::Result& result, std::string_view what) {
  return fmt::format("view {} at {}: {}", result.view(), result.version(), what);
}

void check_absences(const wire::ListResult& result, const Lives& lives, Names& breaches) {
  const auto end = lives.lower_bound(result.version());
  for (auto seal = lives.upper_bound(result.follows()); seal != lives.end() && seal != end;
       ++seal) {
    const bool is_called_absent = std::ranges::any_of(result.gaps(), [&](const wire::Gap& gap) {
      return !gap.absent_view().empty() && gap.after() < seal->first && seal->first <= gap.until();
    });
    if (is_called_absent == seal->second.contains(lists::kViewPrefix + result.view())) {
      breaches.push_back(fmt::format("view {} at {}: a false absence, or none where it is due",
                                     result.view(), seal->first));
    }
  }
}

Lives for_each_result(const LogCopy& log, Names& breaches, const Visit& visit) {
  Catalog catalog;
  Lives lives;
  std::map<std::string, lists::EditBase> bases;
  /// By version and key: the definition at the seal, or else the first before the next seal.
  std::map<std::int64_t, std::map<std::string, lists::Definition>> due;
  for (const wire::Record& record : log.records) {
    if (record.has_seal()) {
      const auto keys = std::views::keys(catalog.starting_with(lists::kViewPrefix));
      lives[record.seal().version()] = {keys.begin(), keys.end()};
    }
    wire::CatalogChange change;
    if (record.has_catalog() && change.ParseFromString(record.catalog())) catalog.apply(change, {});
    // A drop settles all that is sealed, whatever is made later.
    for (auto& [version, definitions] :
         due | std::views::take(record.has_catalog() ? std::ssize(due) : 0)) {
      for (auto& [key, list] : definitions) {
        if (catalog.find(key) == nullptr) list = nullptr;
      }
    }
    if (!lives.empty() && (record.has_seal() || record.has_catalog())) {
      for (const auto& [key, entry] : catalog.starting_with(lists::kViewPrefix)) {
        due[lives.rbegin()->first].try_emplace(key, lists::definition_in(&entry));
      }
    }
    wire::ListBatch batch;
    if (!batch.ParseFromString(record.lists())) breaches.emplace_back("a batch is malformed");
    for (wire::ListResult& stored : *batch.mutable_results()) {
      if ((!stored.edit().empty() && !lists::may_be_edit(stored)) ||
          !bases[stored.view()].expand(stored)) {
        breaches.push_back(fmt::format("view {}: an edit of what its run lacks", stored.view()));
        continue;
      }
      const lists::Definition list = due[stored.version()][lists::kViewPrefix + stored.view()];
      if (!list || list->definition() != stored.definition()) {
        breaches.push_back(fmt::format("view {}: a definition not in force", stored.view()));
        continue;
      }
      if (stored.version() > stored.follows()) check_absences(stored, lives, breaches);
      wire::Result result = lists::unpack(stored, *list, batch.decided_at_ns());
      visit(result, *list);
    }
  }
  return lives;
}

Names linked_to(const std::string& symbol, std::span<const std::string> names,
                const Oracle::Graph& graph) {
  Names linked;
  for (const std::string& name : names) {
    if (graph.edges.contains({symbol, name})) linked.push_back(name);
  }
  return linked;
}

int largest_clique(std::span<const std::string> names, const Oracle::Graph& graph) {
  int best = 0;
  for (; std::ssize(names) > best; names = names.subspan(1)) {
    best = std::max(best, 1 + largest_clique(linked_to(names[0], names.subspan(1), graph), graph));
  }
  return best;
}

void check_groups(const wire::Result& result, const Names& list, const Oracle::Graph& graph,
                  Names& breaches) {
  std::size_t ends = 0;
  for (const std::string& name : list) ends += linked_to(name, list, graph).size();
  if (2 * result.edges() != ends) breaches.push_back(breach(result, "wrong number of edges"));
  Names free = list;
  for (const wire::Group& group : result.groups()) {
    const Names members(group.members().begin(), group.members().end());
    const auto links = [&](const auto& name) { return linked_to(name, members, graph).size(); };
    for (const std::string& member : members) {
      if (std::erase(free, member) != 1 || links(member) + 1 != members.size()) {
        return breaches.push_back(breach(result, "a group is no clique of its own"));
      }
    }
    if (std::ranges::any_of(free, [&](const auto& it) { return links(it) == members.size(); })) {
      breaches.push_back(breach(result, "a group could take one more"));
    }
  }
  if (result.proven() && !result.groups().empty() &&
      largest_clique(list, graph) != result.groups(0).members_size()) {
    breaches.push_back(breach(result, "a proven group is not the largest"));
  }
}

void check_lineage(const wire::Result& result, const wire::Result& before, Names& breaches) {
  if (result.follows() != before.version() || result.version() <= before.version()) {
    breaches.push_back(breach(result, "it does not follow the last"));
  }
  std::set<std::pair<std::uint64_t, std::int64_t>> elders;
  for (const auto& group : before.groups()) elders.emplace(group.id(), group.since());
  for (const auto& group : before.lapsed()) elders.emplace(group.id(), group.since());
  for (const wire::Group& group : result.groups()) {
    const bool is_new = group.id() >= before.next_group_id() && group.since() == result.version();
    if (group.id() >= result.next_group_id() ||
        (!is_new && elders.erase({group.id(), group.since()}) == 0)) {
      breaches.push_back(breach(result, "a group's id has another history"));
    }
  }
  for (const auto& group : result.lapsed()) elders.erase({group.id(), group.since()});
  for (const wire::Group& group : before.groups()) {
    if (elders.contains({group.id(), group.since()})) {
      breaches.push_back(breach(result, "a group of the last result is forgotten"));
    }
  }
}

void check_seen(const ListResults& seen, const ListResults& logged, bool is_whole,
                Names& breaches) {
  for (const auto& [view, results] : seen) {
    const auto found = logged.find(view);
    std::span<const wire::Result> left;
    if (found != logged.end()) left = found->second;
    for (const wire::Result& result : results) {
      while (!is_whole && !left.empty() && left[0].version() < result.version()) {
        left = left.subspan(1);
      }
      if (left.empty() || left[0].SerializeAsString() != result.SerializeAsString()) {
        breaches.push_back(breach(result, "a client had what the log does not"));
        break;
      }
      left = left.subspan(1);
    }
  }
}

}  // namespace

ListResults list_results_in(const LogCopy& log, Names& breaches) {
  ListResults all;
  for_each_result(log, breaches, [&](wire::Result& result, const wire::ListView&) {
    all[result.view()].push_back(result);
  });
  return all;
}

Lives lives_in(const LogCopy& log) {
  Names breaches;
  return for_each_result(log, breaches, [](auto&, auto&) {});
}

Names audit_lists(const LogCopy& log, const ListHistory& seen) {
  Names breaches;
  const Oracle oracle(log.records);
  ListResults logged;
  std::map<std::pair<std::int64_t, std::string>, Oracle::Graph> graphs;
  for_each_result(log, breaches, [&](wire::Result& result, const wire::ListView& list) {
    std::vector<wire::Result>& earlier = logged[result.view()];
    check_lineage(result, earlier.empty() ? wire::Result() : earlier.back(), breaches);
    earlier.push_back(result);
    wire::View view = lists::resolve(list, oracle.sealed().at(result.version()).settings);
    view.clear_name();
    const auto [graph, is_new] = graphs.try_emplace({result.version(), view.SerializeAsString()});
    if (is_new) graph->second = oracle.graph(result.version(), view);
    check_groups(result, {list.symbols().begin(), list.symbols().end()}, graph->second, breaches);
  });
  check_seen(seen.delivered, logged, false, breaches);
  check_seen(seen.read, logged, true, breaches);
  return breaches;
}

}  // namespace comove::sim
