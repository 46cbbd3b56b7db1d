#include "sim/cluster/alert_audit.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "risk/json.hpp"
#include "screen/json.hpp"

namespace comove::sim {
namespace {

using Breaches = std::vector<std::string>;

constexpr std::int64_t kRearmSteps = 30;

double value_of(const wire::Rule& rule, const wire::Group& group, const risk::Values& book) {
  if (group.rests_on() != 0 && group.members_size() < 10) return 0;
  if (rule.when() == wire::Rule::MOVE) return group.move_sd();
  double inside = 0;
  double all = 0;
  for (const auto& [symbol, value] : book) {
    all += std::abs(value);
    if (std::ranges::count(group.members(), symbol) > 0) inside += std::abs(value);
  }
  return inside / all;
}

/// One rule's alerts.
struct Raised {
  Raised(const AlertHistory& history, const std::string& rule) {
    for (const wire::Alert& alert : history.recorded) {
      const bool is_of_outage =
          alert.rule().empty() && alert.owner() == history.rules.at(rule).terms.owner();
      if (alert.rule() != rule && !is_of_outage) continue;
      if (alert.kind() == wire::Alert::INTERRUPTED) {
        interruptions.emplace_back(alert.version(), INT64_MAX);
      } else if (alert.kind() == wire::Alert::RESUMED) {
        if (!interruptions.empty()) interruptions.back().second = alert.version();
      } else if (alert.kind() != wire::Alert::ENDED) {
        groups.emplace(alert.version(), alert.group());
        for (const std::uint64_t group : alert.other_groups())
          groups.emplace(alert.version(), group);
      }
    }
  }

  bool was_interrupted(std::int64_t from, std::int64_t to) const {
    return std::ranges::any_of(interruptions,
                               [&](const auto& it) { return it.first <= to && from < it.second; });
  }

  /// Versions and ids.
  std::multiset<std::pair<std::int64_t, std::uint64_t>> groups;
  std::vector<std::pair<std::int64_t, std::int64_t>> interruptions;
};

void audit_rule(const AlertHistory& history, const std::string& name,
                const std::vector<wire::Result>& results, std::int64_t until, Breaches& breaches) {
  const auto& [rule, after] = history.rules.at(name);
  Raised raised(history, name);
  std::map<std::uint64_t, std::int64_t> last_over;
  for (const wire::Result& result : results) {
    const std::int64_t version = result.version();
    if (result.view() != rule.view() || version <= after || version > until) continue;
    const auto note = [&](std::string_view what) {
      breaches.push_back(fmt::format("rule {} at {}: {}", name, version, what));
    };
    if (version > std::max(result.follows(), after) + 1 && result.gaps().empty() &&
        !raised.was_interrupted(version - 1, version - 1)) {
      note("a skip was not told");
    }
    for (const wire::Group& group : result.groups()) {
      if (std::abs(value_of(rule, group, history.book_at(version))) <= rule.above()) continue;
      const std::int64_t before = std::exchange(last_over[group.id()], version);
      const std::size_t alerts = raised.groups.erase({version, group.id()});
      const bool is_news = version - before > kRearmSteps;
      if (alerts > 1 || (alerts == 1 && !is_news && !raised.was_interrupted(before, before))) {
        note("an alert came twice");
      }
      if (alerts == 0 && is_news &&
          !raised.was_interrupted(before != 0 ? before : version, version)) {
        note("an alert was lost");
      }
    }
  }
  for (const auto& [version, group] : raised.groups) {
    if (version <= until) breaches.push_back(fmt::format("rule {} at {}: invented", name, version));
  }
}

void audit_delivery(const AlertHistory& history, Breaches& breaches) {
  for (const auto& [destination, taken] : history.taken) {
    std::set<std::string> owed;
    for (const wire::Alert& alert : history.recorded) {
      if (std::ranges::count(alert.to(), destination) == 0) continue;
      owed.insert(screen::compact(risk::describe_alert(alert)));
    }
    const std::set<std::string> got(taken.begin(), taken.end());
    if (!std::ranges::includes(got, owed)) breaches.push_back(destination + " was never sent some");
    if (!std::ranges::includes(owed, got))
      breaches.push_back(destination + " took what is not recorded");
  }
}

}  // namespace

const risk::Values& AlertHistory::book_at(std::int64_t version) const {
  const auto later = book.lower_bound(version);
  return (later == book.begin() ? later : std::prev(later))->second;
}

Breaches audit_alerts(const AlertHistory& history, const std::vector<wire::Result>& results,
                      Version until) {
  Breaches breaches;
  if (std::ranges::adjacent_find(history.recorded, std::greater_equal{}, &wire::Alert::id) !=
      history.recorded.end()) {
    breaches.emplace_back("ids do not rise");
  }
  for (const auto& [name, rule] : history.rules)
    audit_rule(history, name, results, count(until), breaches);
  audit_delivery(history, breaches);
  return breaches;
}

}  // namespace comove::sim
