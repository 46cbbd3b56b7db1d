#include "sim/cluster/alert_audit.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <list>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "events/lineage.hpp"
#include "risk/json.hpp"
#include "screen/json.hpp"
#include "view/digest.hpp"

namespace comove::sim {
namespace {

using Breaches = std::vector<std::string>;

constexpr std::int64_t kRearmSteps = 30;
constexpr std::int64_t kStaleSteps = 4;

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
    // By whether they are of an outage: the places of the interruptions that have not ended.
    std::map<bool, std::vector<std::size_t>> open;
    for (const wire::Alert& alert : history.recorded) {
      const bool is_of_outage =
          alert.rule().empty() && alert.owner() == history.rules.at(rule).terms.owner();
      if (alert.rule() != rule && !is_of_outage) continue;
      if (alert.kind() == wire::Alert::INTERRUPTED) {
        open[is_of_outage].push_back(interruptions.size());
        interruptions.emplace_back(alert.version(), INT64_MAX);
      } else if (alert.kind() == wire::Alert::RESUMED || is_of_outage) {
        for (const std::size_t at : std::exchange(open[is_of_outage], {})) {
          interruptions[at].second = alert.version();
        }
      } else if (alert.kind() == wire::Alert::ENDED) {
        ends[alert.since()].push_back(alert.version());
      } else {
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
  /// By the version of an alert, those that its ends give.
  std::map<std::int64_t, std::vector<std::int64_t>> ends;
};

/// A group that a rule has fired for.
struct Cause {
  Cause(const wire::Rule& rule, const wire::Group& first, const risk::Values& book,
        std::int64_t version)
      : group(first.id()),
        names(first.members().begin(), first.members().end()),
        since(version),
        last_over(version) {
    const auto order = [&](const std::string& name) -> std::pair<double, std::uint64_t> {
      if (rule.when() == wire::Rule::MOVE) return {0, symbol_key(name) % (1ULL << 32)};
      return {book.contains(name) ? -std::abs(book.at(name)) : 0, symbol_key(name)};
    };
    std::ranges::sort(names, {}, order);
    names.resize(std::min<std::size_t>(names.size(), rule.when() == wire::Rule::MOVE ? 32 : 1));
  }

  bool is_carried_by(const wire::Group& other) const {
    const auto common = std::ranges::count_if(
        names, [&](const auto& name) { return std::ranges::count(other.members(), name) > 0; });
    return other.id() == group || 2 * common >= std::ssize(names) ||
           2 * common >= other.members_size();
  }

  std::uint64_t group;
  std::vector<std::string> names;
  std::int64_t since;
  std::int64_t last_over;
  bool is_gone = false;
  /// It may have been rearmed amid an interruption, and another cause explains each silence since.
  bool is_doubtful = false;
};

/// Each version with quotes after `last`, and before the result's, was missed and must be told.
bool hides_a_skip(const Raised& raised, std::int64_t last, const wire::Result& result) {
  const auto lineage = events::Lineage::of(result);
  for (std::int64_t version = last + 1; version < result.version(); ++version) {
    const bool had_quotes =
        version <= result.follows() ||
        lineage.gap_from(to_version(version), 1s).cause != events::Gap::Cause::kNoQuotes;
    if (had_quotes && !raised.was_interrupted(version, version)) return true;
  }
  return false;
}

/// `last_over` is by the version of an alert, and `checked` has the versions with a result.
void audit_ends(const std::string& name, Raised& raised,
                const std::map<std::int64_t, std::int64_t>& last_over,
                const std::set<std::int64_t>& checked, Breaches& breaches) {
  const auto note = [&](std::int64_t since, std::string_view what) {
    breaches.push_back(fmt::format("rule {}, the alert of {}: {}", name, since, what));
  };
  for (const auto& [since, last] : last_over) {
    const std::vector<std::int64_t> ends = std::exchange(raised.ends[since], {});
    if (ends.size() > 1) note(since, "its end came twice");
    const auto under = checked.upper_bound(last);
    const std::int64_t end = under != checked.end() ? *under : last + 1;
    // A checker that has missed versions ends a breach by those that it has seen.
    if (raised.was_interrupted(since, end + kRearmSteps)) continue;
    if (!ends.empty() &&
        (ends[0] < end || (under != checked.end() && ends[0] > end &&
                           checked.lower_bound(end + kRearmSteps) != checked.end()))) {
      note(since, "its end is false");
    }
    if (ends.empty() && checked.lower_bound(end + kRearmSteps) != checked.end()) {
      note(since, "its end was lost");
    }
  }
  for (const auto& [since, ends] : raised.ends) {
    if (!ends.empty() && checked.lower_bound(since) != checked.end())
      note(since, "an end of no alert");
  }
}

void audit_rule(const AlertHistory& history, const std::string& name,
                const std::vector<wire::Result>& results, std::int64_t until, Breaches& breaches) {
  const auto& [rule, after] = history.rules.at(name);
  Raised raised(history, name);
  std::list<Cause> causes;
  std::map<std::int64_t, std::int64_t> last_over;
  std::set<std::int64_t> checked;
  for (const wire::Result& result : results) {
    const std::int64_t version = result.version();
    if (result.view() != rule.view() || version <= after || version > until) continue;
    const auto note = [&](std::string_view what) {
      breaches.push_back(fmt::format("rule {} at {}: {}", name, version, what));
    };
    if (hides_a_skip(raised, checked.empty() ? after : *checked.rbegin(), result)) {
      note("a skip was not told");
    }
    checked.insert(version);
    // A checker that has missed versions may have kept a cause for longer, or for less long.
    const auto is_sure = [&](const Cause& it) {
      return !it.is_doubtful && version - it.last_over <= kRearmSteps &&
             !raised.was_interrupted(it.last_over, it.last_over);
    };
    std::erase_if(causes, [&](const Cause& it) {
      return version - it.last_over > kRearmSteps && !raised.was_interrupted(it.last_over, version);
    });
    std::list<Cause> fired;
    std::vector<Cause*> carried;
    for (const wire::Group& group : result.groups()) {
      if (std::abs(value_of(rule, group, history.book_at(version))) <= rule.above()) continue;
      const std::size_t alerts = raised.groups.erase({version, group.id()});
      const auto is_carried = [&](const Cause& it) { return it.is_carried_by(group); };
      if (alerts > 1 ||
          (alerts == 1 && std::ranges::any_of(causes | std::views::filter(is_carried), is_sure))) {
        note("an alert came twice");
      }
      if (alerts == 0 && std::ranges::none_of(causes, is_carried) &&
          !raised.was_interrupted(version, version)) {
        note("an alert was lost");
      }
      if (alerts > 0) fired.emplace_back(rule, group, history.book_at(version), version);
      const bool has_several = std::ranges::count_if(causes, is_carried) > 1;
      for (Cause& cause : causes | std::views::filter(is_carried)) {
        cause.is_doubtful = has_several && !is_sure(cause);
        cause.is_gone |= alerts > 0;
        carried.push_back(&cause);
      }
    }
    for (Cause* cause : carried) last_over[cause->since] = cause->last_over = version;
    if (!fired.empty()) last_over[version] = version;
    std::erase_if(causes, [](const Cause& it) { return it.is_gone; });
    causes.splice(causes.end(), fired);
  }
  for (const auto& [version, group] : raised.groups) {
    if (version <= until) breaches.push_back(fmt::format("rule {} at {}: invented", name, version));
  }
  audit_ends(name, raised, last_over, checked, breaches);
  const std::int64_t last = checked.empty() ? after : *checked.rbegin();
  if (until > last + kStaleSteps && !raised.was_interrupted(until, until)) {
    breaches.push_back(fmt::format("rule {} after {}: a silence was not told", name, last));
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
    if (rule.terms.when() != wire::Rule::PNL)
      audit_rule(history, name, results, count(until), breaches);
  audit_delivery(history, breaches);
  return breaches;
}

}  // namespace comove::sim
