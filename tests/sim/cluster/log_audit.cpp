#include "sim/cluster/log_audit.hpp"

#include <algorithm>
#include <ranges>
#include <set>

#include "catalog/list_view.hpp"
#include "sim/cluster/overdue_audit.hpp"
#include "sim/cluster/twin_audit.hpp"
#include "wire/result.hpp"
#include "wire/settings.hpp"

namespace comove::sim {
namespace {

void check_cliques(const wire::Result& result, const Oracle::Graph& graph,
                   const wire::Settings& settings, Breaches& breaches) {
  const std::int64_t version = result.version();
  std::set<std::string> left = graph.symbols;
  const auto joins = [&](const std::string& symbol, const auto& members) {
    return std::ranges::all_of(members, [&](const std::string& member) {
      return member == symbol || graph.edges.contains({symbol, member});
    });
  };
  auto largest = static_cast<int>(left.size());
  for (const wire::Group& group : result.groups()) {
    const int size = group.members_size();
    breaches.require(size >= 3 && std::exchange(largest, size) >= size,
                     "true: the groups of {} have the wrong sizes", version);
    for (const std::string& member : group.members()) {
      breaches.require(left.erase(member) == 1 && joins(member, group.members()),
                       "true: {} is no member of its clique in {}", member, version);
    }
    for (const std::string& other : left) {
      breaches.require(!joins(other, group.members()), "true: {} extends a group of {}", other,
                       version);
    }
  }
  if (std::cmp_equal(result.groups_size(), settings.groups())) return;
  for (const auto& [a, b] : graph.edges) {
    const auto completes = [&](const auto& c) {
      return c != a && c != b && joins(c, std::array{a, b});
    };
    breaches.require(
        !left.contains(a) || !left.contains(b) || std::ranges::none_of(left, completes),
        "true: {} leaves out a clique", version);
  }
}

void check_seals_named(const LogCopy& log, Breaches& breaches) {
  std::map<std::int64_t, std::int64_t> sealed_at_ns;
  for (const wire::Record& record : log.records) {
    if (record.has_seal()) sealed_at_ns[record.seal().version()] = record.seal().sealed_at_ns();
  }
  for (const wire::Result& result : log.results) {
    const auto seal = sealed_at_ns.find(result.version());
    breaches.require(seal == sealed_at_ns.end() || seal->second == result.sealed_at_ns(),
                     "true: the result of {} names a seal that is not in the log",
                     result.version());
  }
}

bool drops(const wire::Record& record, const std::string& view) {
  wire::CatalogChange change;
  return change.ParseFromString(record.catalog()) &&
         std::ranges::any_of(change.writes(), [&](const wire::CatalogEntry& entry) {
           return entry.removed() && entry.key() == lists::kViewPrefix + view;
         });
}

}  // namespace

LogAudit::LogAudit(const LogCopy& log) : log_(log), oracle_(log.records), lives_(lives_in(log)) {
  for (const wire::Result& result : log.results) {
    results_[{result.view(), result.version()}] = &result;
  }
  std::vector<std::string> left_to_audit_lists;
  lists_ = list_results_in(log, left_to_audit_lists);
  for (const auto& [view, results] : lists_) {
    for (const wire::Result& result : results) results_[{view, result.version()}] = &result;
  }
}

void LogAudit::check(const History& history, Breaches& breaches) const {
  check_runs(history, breaches);
  check_sources(history, breaches);
  check_returns(breaches);
  check_seals_named(log_, breaches);
  audit_overdue_lines(log_, oracle_, breaches);
  for (const wire::Result& result : log_.results) check_result(result, breaches);
}

const wire::Result* LogAudit::result(const std::string& view, std::int64_t version) const {
  const auto found = results_.find({view, version});
  return found == results_.end() ? nullptr : found->second;
}

std::int64_t LogAudit::results_from(const std::string& view, std::int64_t from,
                                    UnixNanos time) const {
  return std::ranges::count_if(results_, [&](const auto& entry) {
    const wire::Result& result = *entry.second;
    return result.view() == view && result.version() >= from &&
           result.decided_at_ns() <= count(time);
  });
}

bool LogAudit::has_removed(const std::string& view, std::int64_t version, UnixNanos time) const {
  bool has_result = false;
  bool is_sealed = false;
  for (const wire::Record& record : log_.records) {
    if (record.seal().sealed_at_ns() > count(time)) break;
    is_sealed |= record.seal().version() >= version;
    if (is_sealed && drops(record, view)) return true;
    has_result |= record.result().view() == view && record.result().version() >= version;
    if (has_result && record.has_settings() &&
        wire::find_view(record.settings(), view) == nullptr) {
      return true;
    }
  }
  return false;
}

bool LogAudit::explains(std::string_view reason, const std::string& view,
                        std::int64_t version) const {
  const auto next = oracle_.sealed().lower_bound(version);
  if (next == oracle_.sealed().end()) return false;
  const auto has_view = [&](const auto& sealed) {
    return wire::find_view(sealed->second.settings, view) != nullptr ||
           lives_.at(sealed->first).contains(lists::kViewPrefix + view);
  };
  if (next->first != version) {
    // The version was empty. It has no settings of its own, so either neighbour's may stand for
    // them.
    const bool absent =
        !has_view(next) || (next != oracle_.sealed().begin() && !has_view(std::prev(next)));
    return reason == "no quotes" || (reason == "view not in force" && absent);
  }
  if (!has_view(next)) return reason == "view not in force";
  const Oracle::Sealed& sealed = next->second;
  const bool has_result = result(view, version) != nullptr;
  if (reason == "no graph") return has_result && result(view, version)->graph_missing();
  if (reason == "pipeline behind") return !has_result;
  const Version oldest = to_version(version - sealed.settings.max_gap());
  return reason == "no quotes" &&
         (to_time(sealed.newest_usable_ns) < oldest || (sealed.counted == 0 && !has_result));
}

bool LogAudit::is_dead(std::int64_t version) const {
  const auto sealed = oracle_.sealed().find(version);
  return sealed != oracle_.sealed().end() &&
         version - sealed->second.last_usable_version >= sealed->second.settings.max_gap();
}

/// Each run's quotes are in the log once and in order, at least as far as was acknowledged.
void LogAudit::check_runs(const History& history, Breaches& breaches) const {
  std::map<SentQuote, std::size_t> places;
  for (const auto& [quote, line, record] : oracle_.quotes()) {
    if (history.sources.contains(line)) continue;
    breaches.require(places.emplace(quote, places.size()).second,
                     "durable: a quote is stored twice");
  }
  for (const auto& [id, run] : history.runs) {
    std::size_t last_place = 0;
    for (std::uint64_t number = 1; number <= run.quotes.size(); ++number) {
      const auto place = places.extract(run.quotes[number - 1]);
      const bool refused = std::ranges::any_of(run.refusals, [&](const auto& range) {
        return range.first() <= number && number <= range.last();
      });
      breaches.require(number > run.acked || place.empty() == refused,
                       "durable: quote {} of {} is {}", number, run.line,
                       refused ? "refused but stored" : "acknowledged but lost");
      if (place.empty()) continue;
      breaches.require(std::exchange(last_place, place.mapped()) <= place.mapped(),
                       "durable: quote {} of {} is out of order", number, run.line);
    }
  }
  breaches.require(places.empty(), "durable: {} stored quotes were never sent", places.size());
}

/// However many runs it took, a line's quotes are the start of its source.
void LogAudit::check_sources(const History& history, Breaches& breaches) const {
  for (const auto& [line, source] : history.sources) {
    if (source.is_lossy) {
      audit_twins(history, line, log_, oracle_, breaches);
      continue;
    }
    std::size_t stored = 0;
    for (const Oracle::StoredQuote& each : oracle_.quotes()) {
      if (each.line != line) continue;
      if (each.quote != source.arrivals.at(stored).quote) {
        return breaches.require(false, "durable: {} has a gap or a repeat after {} quotes", line,
                                stored);
      }
      ++stored;
    }
    breaches.require(stored >= log_.acked.at(line), "durable: {} has {} of {} acknowledged quotes",
                     line, stored, log_.acked.at(line));
  }
}

/// Reads the steps as step.proto defines them. Any use of the slots will do that gives each symbol
/// its return, and none two slots.
void LogAudit::check_returns(Breaches& breaches) const {
  std::vector<std::string> holders;
  for (const wire::Record& record : log_.records) {
    if (!record.has_seal()) continue;
    const wire::Step& step = record.seal();
    holders.resize(step.returns_size());
    std::ranges::copy_backward(step.new_symbols(), holders.end());
    for (const auto& change : step.reassigned()) holders.at(change.slot()) = change.symbol();

    Oracle::Returns logged;
    bool distinct = true;
    for (int slot = 0; slot < step.returns_size(); ++slot) {
      if (holders[slot].empty() && step.returns(slot) == 0) continue;
      distinct &= logged.emplace(holders[slot], step.returns(slot)).second;
    }
    for (int i = 0; i < step.unslotted_symbols_size(); ++i) {
      distinct &= logged.emplace(step.unslotted_symbols(i), step.unslotted_returns(i)).second;
    }
    std::erase_if(logged, [](const auto& entry) { return entry.second == 0; });
    breaches.require(distinct && logged == oracle_.sealed().at(step.version()).returns,
                     "replayable: the returns of {} differ", step.version());
  }
}

void LogAudit::check_result(const wire::Result& result, Breaches& breaches) const {
  const std::int64_t version = result.version();
  const auto sealed = oracle_.sealed().find(version);
  const wire::View* view = sealed == oracle_.sealed().end()
                               ? nullptr
                               : wire::find_view(sealed->second.settings, result.view());
  breaches.require(view != nullptr, "replayable: {} in {} is not in the log", version,
                   result.view());
  if (view == nullptr) return;
  const Oracle::Graph graph = oracle_.graph(version, *view);
  breaches.require(!wire::is_whole(result) || (result.digest() == graph.digest &&
                                               2 * result.edges() == graph.edges.size()),
                   "replayable: the graph of {} in {} differs", version, result.view());
  breaches.require(result.threshold_e4() == view->threshold_e4(),
                   "true: {} has the wrong threshold", version);
  breaches.require(result.disputed().empty(), "true: groups of {} in {} are disputed", version,
                   result.view());
  check_cliques(result, graph, sealed->second.settings, breaches);
  check_faithful(result, *view, breaches);
}

/// A result cannot know of quotes that come after it, so its window is compared with a file of
/// those that were stored before its seal. It must also blame no line for more than that line did.
void LogAudit::check_faithful(const wire::Result& result, const wire::View& view,
                              Breaches& breaches) const {
  const std::int64_t version = result.version();
  std::set<std::string> unnamed = oracle_.unfaithful_lines(version, view);
  const auto& remembered = oracle_.sealed().at(version).remembered;
  std::int64_t from = remembered.empty() ? 0 : remembered.back() - 1;
  if (const auto oldest = oracle_.sealed().find(from + 1); oldest != oracle_.sealed().end()) {
    from = std::min(from, oldest->second.swayed_from);
  }
  const std::ranges::subrange recent{oracle_.sealed().lower_bound(from),
                                     oracle_.sealed().upper_bound(version)};
  for (const wire::LineReport& line : result.lines()) {
    if (line.late_quotes() > 0) unnamed.erase(line.name());
    std::int64_t late = 0;
    for (const auto& [at, sealed] : recent) {
      late += sealed.late.contains(line.name()) ? sealed.late.at(line.name()) : 0;
    }
    breaches.require(std::cmp_less_equal(line.late_quotes(), late),
                     "faithful: {} in {} counts {} late quotes of {}, which had {}", version,
                     result.view(), line.late_quotes(), line.name(), late);
  }
  for (const std::string& line : unnamed) {
    breaches.require(false, "faithful: {} in {} differs from the file, and does not name {}",
                     version, result.view(), line);
  }
}

}  // namespace comove::sim
