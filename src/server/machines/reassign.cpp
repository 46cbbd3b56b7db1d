#include "machines/reassign.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "cluster/footprint.hpp"
#include "cluster/judges.hpp"

namespace comove::machines {
namespace {

/// New nodes take this many pairs of ports in turn, so that one which another program holds does
/// not fail them all.
constexpr std::uint32_t kPortPairs = 16;

using Team = std::vector<NodeSpec>;

bool is_substitute(std::string_view name) { return name.find('.') != std::string_view::npos; }

Team those(Team team, const auto& test) {
  std::erase_if(team, std::not_fn(test));
  return team;
}

Team those_on(const Team& team, const std::string& host) {
  return those(team, [&](const NodeSpec& node) { return node.address.host == host; });
}

/// The nodes of the cluster that do the work of `member`, which is one of them. The views of a
/// judge of lists only can go to any judge, so it gets no substitute, and counts on the whole
/// market's.
Team team_of(const Cluster& cluster, const NodeSpec& member) {
  const auto stripe = [&](const NodeSpec& node) {
    return node.role == RoleKind::kCorrelator ? cluster.rank(node) % cluster.tuning.stripes : 0;
  };
  Team team;
  const bool is_judge = member.role == RoleKind::kJudge;
  for (const NodeSpec* node : is_judge ? market_judges(cluster) : cluster.with_role(member.role)) {
    if (stripe(*node) == stripe(member)) team.push_back(*node);
  }
  return team;
}

bool spans_zones(const Team& team) {
  return std::ranges::any_of(team, [&](const NodeSpec& node) { return node.zone != team[0].zone; });
}

bool falls_short(const Team& team, const Team& planned) {
  return team.size() < planned.size() || (spans_zones(planned) && !spans_zones(team));
}

class Reassigner {
 public:
  Reassigner(const Cluster& file, Assignment& assignment, const Findings& findings)
      : file_(file), assignment_(assignment), findings_(findings) {}

  void run() {
    remove_nodes([this](const Assignment::Node& node) {
      return is_substitute(node.name()) && findings_.away.contains(node.name());
    });
    for (const Assignment::Machine& machine : assignment_.machines()) welcome(machine.host());
    mend(team_of(file_, *file_.with_role(RoleKind::kJudge).front()));
    const auto correlators = file_.with_role(RoleKind::kCorrelator);
    for (std::uint32_t stripe = 0; stripe < file_.tuning.stripes; ++stripe) {
      mend(team_of(file_, *correlators[stripe]));
    }
    for (Assignment::Machine& machine : *assignment_.mutable_machines()) {
      if (machine.state() == Assignment::Machine::DRAINING) drain(machine);
    }
  }

 private:
  bool is_in_use(const std::string& host) const {
    return state_of(assignment_, host) == Assignment::Machine::IN_USE;
  }

  /// The members of the team that can be counted on.
  Team staying(const NodeSpec& member) const {
    return those(team_of(cluster_, member), [this](const NodeSpec& node) {
      return is_in_use(node.address.host) && !findings_.away.contains(node.name);
    });
  }

  void remove_nodes(const auto& test) {
    auto& nodes = *assignment_.mutable_nodes();
    for (int i = nodes.size() - 1; i >= 0; --i) {
      if (test(nodes[i])) nodes.DeleteSubrange(i, 1);
    }
    cluster_ = with_assigned_nodes(file_, assignment_);
  }

  /// Its name is `stem` and a number. Returns false if the machine cannot take it.
  bool add_node(const std::string& stem, const std::string& host) {
    const std::uint32_t port = next_port();
    if (!findings_.willing.contains(host) || !is_in_use(host) || port >= UINT16_MAX) return false;
    Assignment::Node& node = *assignment_.add_nodes();
    node.set_name(fmt::format("{}{}", stem, assignment_.serial() + 1));
    node.set_host(host);
    node.set_port(port);
    Cluster grown = with_assigned_nodes(file_, assignment_);
    if (!has_room(grown, host)) {
      assignment_.mutable_nodes()->RemoveLast();
      return false;
    }
    assignment_.set_serial(assignment_.serial() + 1);
    cluster_ = std::move(grown);
    return true;
  }

  std::uint32_t next_port() const {
    std::uint32_t port = 0;
    for (const NodeSpec& node : file_.nodes) {
      port = std::max<std::uint32_t>({port, node.address.port, node.http_port, node.metrics_port});
    }
    port += 1 + (2 * (assignment_.serial() % kPortPairs));
    while (std::ranges::count(assignment_.nodes(), port, &Assignment::Node::port) > 0) port += 2;
    return port;
  }

  bool has_room(const Cluster& cluster, const std::string& host) const try {
    const wire::Capacity& capacity = findings_.willing.at(host);
    const auto& declared = file_.machines.memory_gb;
    const Machine machine{
        .host = host,
        .cores = capacity.cores(),
        .memory_gb = declared.contains(host) ? declared.at(host) : capacity.memory_gb()};
    require_fit(
        cluster, {&machine, 1},
        {.instruments = std::max(findings_.instruments, 1U), .screens = file_.machines.screens});
    return true;
  } catch (const Error&) {
    return false;
  }

  void welcome(const std::string& host) {
    if (!has_node_on(cluster_, host)) add_node("judge-x", host);
  }

  void mend(const Team& planned) {
    while (falls_short(staying(planned[0]), planned) && add_substitute(planned)) continue;
    for (const NodeSpec& spare : staying(planned[0])) {
      const Team others = those(staying(planned[0]), [&](const NodeSpec& node) {
        return node.name != spare.name && findings_.steady.contains(node.name);
      });
      if (!is_substitute(spare.name) || falls_short(others, planned)) continue;
      remove_nodes([&](const Assignment::Node& node) { return node.name() == spare.name; });
    }
  }

  /// On a machine that has no member: in the zone with the fewest, and there on the least busy.
  bool add_substitute(const Team& planned) {
    const Team team = staying(planned[0]);
    const Team all = team_of(cluster_, planned[0]);
    std::set<std::tuple<std::ptrdiff_t, double, std::string>> best_first;
    for (const auto& [host, capacity] : findings_.willing) {
      const auto near =
          std::ranges::count(team, zone_of(file_, assignment_, host), &NodeSpec::zone);
      if (!has_node_on(cluster_, host)) continue;  // Nothing shows that it runs.
      if (!those_on(all, host).empty() || (near > 0 && team.size() >= planned.size())) continue;
      best_first.emplace(near, count_busy_nodes(host) / std::max(capacity.cores(), 1U), host);
    }
    const auto cover = [&](const NodeSpec& post) {
      return std::ranges::count_if(
          team, [&](const NodeSpec& node) { return cluster_.rank(node) == cluster_.rank(post); });
    };
    const std::string stem = std::ranges::min_element(planned, {}, cover)->name + '.';
    return std::ranges::any_of(best_first, [&](const auto& place) {
      return add_node(stem, std::get<std::string>(place));
    });
  }

  /// Searchers take only the cycles that are left.
  double count_busy_nodes(const std::string& host) const {
    return static_cast<double>(std::ranges::count_if(cluster_.nodes, [&](const NodeSpec& node) {
      return node.address.host == host && node.role != RoleKind::kSearcher;
    }));
  }

  void drain(Assignment::Machine& machine) {
    machine.set_waits_for(obstacle_to_stopping(machine.host()));
    if (!machine.waits_for().empty()) return;
    machine.set_state(Assignment::Machine::DRAINED);
    remove_nodes([&](const Assignment::Node& node) { return node.host() == machine.host(); });
  }

  std::string obstacle_to_stopping(const std::string& host) const {
    for (const NodeSpec& leaver : those_on(cluster_.nodes, host)) {
      using enum RoleKind;
      if (leaver.role == kGateway || leaver.role == kRelay || leaver.role == kSearcher) continue;
      const Team team = staying(leaver);
      if (team.empty()) return fmt::format("a machine to do the work of {}", leaver.name);
      // Without a feed no publisher is ready, so then it is enough that another one works.
      if (leaver.role == kPublisher && !findings_.ready.contains(leaver.name)) {
        const auto works = [&](const auto& node) { return findings_.working.contains(node.name); };
        if (std::ranges::any_of(team, works)) continue;
      }
      for (const NodeSpec& node : team) {
        if (findings_.ready.contains(node.name)) continue;
        return fmt::format("{} on {} to be ready", node.name, node.address.host);
      }
    }
    return {};
  }

  const Cluster& file_;
  Assignment& assignment_;
  const Findings& findings_;
  /// With the nodes of the assignment as it stands.
  Cluster cluster_;
};

}  // namespace

Assignment reassign(const Cluster& file, Assignment assignment, const Findings& findings) {
  Reassigner(file, assignment, findings).run();
  return assignment;
}

}  // namespace comove::machines
