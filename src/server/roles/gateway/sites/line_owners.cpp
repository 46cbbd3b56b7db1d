#include "roles/gateway/sites/line_owners.hpp"

#include <algorithm>
#include <set>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "cluster/site.hpp"
#include "roles/gateway/sites/site_line.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

std::size_t closest(const auto& entries, std::string_view line) {
  std::size_t most = 0;
  for (const std::string& entry : entries) most = std::max(most, closeness(entry, line));
  return most;
}

/// The names of the feed lines that the log has had, whether or not they still have a place.
std::set<std::string> names_in(const Lines& lines) {
  std::set<std::string> names;
  for (const auto& [name, line] : lines) {
    if (line.run() != 0 && !line.has_site()) names.insert(name);
  }
  for (const wire::LineState& line : lines.evicted()) names.insert(line.name());
  wire::ShelfState shelf;
  lines.shelf().save(shelf);
  names.insert(shelf.lines().begin(), shelf.lines().end());
  return names;
}

bool has_had(const Lines& lines, const std::string& name) {
  return lines.find_last(name) != nullptr || lines.shelf().find(name) != nullptr;
}

/// Release 0.5.0 could hand a line over to another log.
bool has_left(const Lines& lines, const std::string& name) {
  const wire::LineState* line = lines.find_last(name);
  return line != nullptr && line->moved_ns() != 0;
}

Ownership foreign(const std::string& line, std::string_view log) {
  return {
      Ownership::kForeign,
      fmt::format("line \"{}\" belongs to {} for life, and only that knows how far it is "
                  "stored. Go on with a cluster file that sends it there, or retire it and send "
                  "only newer quotes under a new name",
                  line, log)};
}

Ownership claimed(const std::string& line, std::string_view log) {
  return {Ownership::kForeign,
          fmt::format("line \"{}\" belongs to {}, which lists it and may have it. Use a cluster "
                      "file that sends it there. If that site will never be back, run `comove "
                      "retire site.NAME --gone`",
                      line, log)};
}

Ownership ownership_in_main(const std::string& line, const Ledger& ledger) {
  const auto named = [](const std::string& site_line) {
    return "site " + site_line.substr(line_of_site("").size());
  };
  const wire::LineState* here = ledger.find_line(line);
  if (here != nullptr && here->run() != 0) return {};
  for (const auto& [site, state] : ledger.lines()) {
    if (line_at_site(state, line) != nullptr) return foreign(line, named(site));
  }
  for (const auto& [site, claims] : ledger.claims()) {
    if (std::ranges::binary_search(claims.names(), line)) return foreign(line, named(site));
  }
  if (has_had(ledger.lines(), line)) return {};
  const auto closeness_of = [&](const auto& each) {
    return is_gone(ledger, each.first) ? 0 : closest(each.second.entries(), line);
  };
  const auto site = std::ranges::max_element(ledger.claims(), {}, closeness_of);
  return site != ledger.claims().end() && closeness_of(*site) > 0
             ? claimed(line, named(site->first))
             : Ownership{};
}

const std::vector<std::string>& own_entries(const Cluster& cluster) {
  return std::ranges::find(cluster.sites, cluster.site, &Site::name)->lines;
}

const wire::LineClaims& told_to_site(const Ledger& ledger) {
  return ledger.claims().empty() ? wire::LineClaims::default_instance()
                                 : ledger.claims().begin()->second;
}

/// For a line that the site has never had.
Ownership ownership_at_site(const std::string& line, const Ledger& ledger, const Cluster& cluster) {
  const wire::LineClaims& told = told_to_site(ledger);
  const std::size_t own = closest(own_entries(cluster), line);
  // Sites share an entry only if each knows that it does, and so leaves the other its turns.
  const auto is_shared = [&](const std::string& entry) { return closeness(entry, line) == own; };
  std::ptrdiff_t unknown = own == 0 ? 0 : std::ranges::count_if(told.entries(), is_shared);
  for (const Site& site : cluster.sites) {
    if (site.name != cluster.site) unknown -= std::ranges::count_if(site.lines, is_shared);
  }
  if (std::ranges::binary_search(told.names(), line)) return foreign(line, "another log");
  if (closest(told.entries(), line) > own || unknown > 0) return claimed(line, "another log");
  if (site_of(cluster.sites, line) != cluster.site) {
    return {Ownership::kForeign,
            fmt::format("the cluster file of site {} does not give it the line \"{}\". Use that "
                        "file, or restart the site's gateways with this one",
                        cluster.site, line)};
  }
  if (closest(told.heeded(), line) >= own) return {};
  return {Ownership::kUnknown,
          fmt::format("site {} takes new lines once it has heard from the main log, and from each "
                      "site that could have had their names. If that will never be back, run "
                      "`comove retire site.NAME --gone`",
                      cluster.site)};
}

/// Whether the site may be taking new lines that match those entries, and has not said which.
bool is_unaware_of(const wire::LineClaims& site, const wire::LineClaims& other) {
  return std::ranges::any_of(other.entries(), [&](const std::string& entry) {
    const auto overlaps = [&](const std::string& own) { return overlap(own, entry); };
    return std::ranges::count(site.heeded(), entry) == 0 &&
           std::ranges::any_of(site.entries(), overlaps);
  });
}

}  // namespace

Ownership ownership_of(const std::string& line, const Ledger& ledger, const Cluster& cluster) {
  if (has_left(ledger.lines(), line)) return foreign(line, "the log that it has moved to");
  if (cluster.site.empty()) return ownership_in_main(line, ledger);
  return has_had(ledger.lines(), line) ? Ownership{} : ownership_at_site(line, ledger, cluster);
}

wire::LineClaims own_claims(const Ledger& ledger, const Cluster& cluster) {
  wire::LineClaims claims;
  claims.mutable_entries()->Add(own_entries(cluster).begin(), own_entries(cluster).end());
  *claims.mutable_heeded() = told_to_site(ledger).entries();
  for (const std::string& name : names_in(ledger.lines())) {
    if (ownership_at_site(name, ledger, cluster).kind == Ownership::kForeign &&
        !has_left(ledger.lines(), name)) {
      claims.add_names(name);
    }
  }
  return claims;
}

wire::LineClaims claims_beside(const std::string& site_line, const Ledger& ledger) {
  const wire::LineClaims& own = ledger.claims().at(site_line);
  wire::LineClaims others;
  *others.mutable_heeded() = own.entries();
  others.set_gone(is_gone(ledger, site_line));
  std::set<std::string> names = names_in(ledger.lines());
  for (const auto& [site, claims] : ledger.claims()) {
    if (site == site_line) continue;
    names.insert(claims.names().begin(), claims.names().end());
    if (is_gone(ledger, site)) continue;
    others.mutable_entries()->MergeFrom(claims.entries());
    if (is_unaware_of(claims, own)) others.clear_heeded();
  }
  // A site that is retired, or has not run since an upgrade, answers no more.
  for (const auto& [site, state] : ledger.lines()) {
    if (site == site_line) continue;
    for (const wire::SiteLine& line : state.site().lines().lines()) names.insert(line.name());
  }
  for (const std::string& name : names) {
    if (closest(own.entries(), name) > 0) others.add_names(name);
  }
  return others;
}

bool is_gone(const Ledger& ledger, const std::string& site_line) {
  const wire::LineState* line = ledger.find_line(site_line);
  return line != nullptr && line->site().retired() && line->cursor() == kGoneCursor;
}

bool was_told_gone(const Ledger& ledger) { return told_to_site(ledger).gone(); }

std::string line_in_two_logs(const Ledger& ledger) {
  const wire::LineClaims& told = told_to_site(ledger);
  if (!told.gone()) return {};
  for (const std::string& name : names_in(ledger.lines())) {
    if (std::ranges::binary_search(told.names(), name) && !has_left(ledger.lines(), name)) {
      return name;
    }
  }
  return {};
}

void require_valid(const wire::LineClaims& claims) {
  if (!std::ranges::all_of(claims.names(), wire::is_name) ||
      !std::ranges::is_sorted(claims.names())) {
    throw Error("a log claims lines whose names are invalid or out of order");
  }
}

}  // namespace comove
