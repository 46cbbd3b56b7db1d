#include "roles/gateway/sites/line_owners.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>
#include <set>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "cluster/site.hpp"
#include "roles/gateway/sites/site_line.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using Texts = google::protobuf::RepeatedPtrField<std::string>;

bool contains(const auto& texts, const std::string& text) {
  return std::ranges::find(texts, text) != texts.end();
}

/// In order, and each text as often as either has it.
Texts united(Texts some, Texts others) {
  std::ranges::sort(some);
  std::ranges::sort(others);
  std::vector<std::string> all;
  std::ranges::set_union(some, others, std::back_inserter(all));
  return {all.begin(), all.end()};
}

/// The entries and shares that the cluster file gives a site.
wire::LineClaims listed_claims(const Site& site, const Cluster& cluster) {
  wire::LineClaims claims;
  for (const std::string& entry : site.lines) {
    claims.add_entries(entry);
    std::string& share = *claims.add_shares() = entry;
    for (const Site& each : cluster.sites) {
      if (contains(each.lines, entry)) share += " " + each.name;
    }
  }
  return claims;
}

std::string entry_of(const std::string& share) { return share.substr(0, share.find(' ')); }

/// In the main log: visits the line and the claims of each site that is not gone.
void for_claims_in_force(const Ledger& ledger, const Cluster& cluster, const auto& visit) {
  for (const auto& [site, claims] : ledger.claims()) {
    if (!site.empty() && !is_gone(ledger, site)) visit(site, claims);
  }
  for (const Site& listed : cluster.sites) {
    const std::string site = line_of_site(listed.name);
    if (!ledger.claims().contains(site) && !is_gone(ledger, site)) {
      visit(site, listed_claims(listed, cluster));
    }
  }
}

Texts basis_of_round(const Ledger& ledger, const Cluster& cluster) {
  Texts basis;
  for_claims_in_force(ledger, cluster, [&](const std::string& site, const wire::LineClaims& its) {
    basis.Add(fmt::format("{} {}", site, its.serial()));
    basis.MergeFrom(its.shares());
  });
  return basis;
}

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

Ownership ownership_in_main(const std::string& line, const Ledger& ledger, const Cluster& cluster) {
  const auto named = [](const std::string& site_line) {
    return "site " + site_line.substr(line_of_site("").size());
  };
  const wire::LineState* here = ledger.find_line(line);
  if (here != nullptr && here->run() != 0) return {};
  for (const auto& [site, state] : ledger.lines()) {
    if (line_at_site(state, line) != nullptr || contains(state.site().lost_lines(), line)) {
      return foreign(line, named(site));
    }
  }
  for (const auto& [site, claims] : ledger.claims()) {
    if (std::ranges::binary_search(claims.names(), line)) return foreign(line, named(site));
  }
  if (has_had(ledger.lines(), line)) return {};
  std::string claimant;
  std::size_t most = 0;
  for_claims_in_force(ledger, cluster, [&](const std::string& site, const wire::LineClaims& its) {
    if (closest(its.entries(), line) <= most) return;
    most = closest(its.entries(), line);
    claimant = site;
  });
  if (most > 0) return claimed(line, named(claimant));
  const Texts& awaited = standing_of(ledger).awaited();
  if (awaited.empty()) return {};
  return {Ownership::kUnknown,
          fmt::format("the main log was restored, and takes new lines once {} has said which it "
                      "has. If that will never be back, run `comove retire {} --gone`",
                      named(awaited[0]), awaited[0])};
}

const Site& own_site(const Cluster& cluster) {
  return *std::ranges::find(cluster.sites, cluster.site, &Site::name);
}

/// Whether another site deals out the entry that matches the line so closely in other turns.
bool has_other_turns(const std::string& line, std::size_t own, const wire::LineClaims& told,
                     const Cluster& cluster) {
  return own != 0 && std::ranges::any_of(told.shares(), [&](const std::string& share) {
           return closeness(entry_of(share), line) == own &&
                  !contains(listed_claims(own_site(cluster), cluster).shares(), share);
         });
}

/// For a line that the site has never had.
Ownership ownership_at_site(const std::string& line, const Ledger& ledger, const Cluster& cluster) {
  const wire::LineClaims& told = standing_of(ledger);
  const std::size_t own = closest(own_site(cluster).lines, line);
  // Sites share an entry only if each knows that it does, and so leaves the other its turns.
  const auto is_shared = [&](const std::string& entry) { return closeness(entry, line) == own; };
  std::ptrdiff_t unknown = own == 0 ? 0 : std::ranges::count_if(told.entries(), is_shared);
  for (const Site& site : cluster.sites) {
    if (site.name != cluster.site) unknown -= std::ranges::count_if(site.lines, is_shared);
  }
  if (std::ranges::binary_search(told.names(), line)) return foreign(line, "another log");
  if (closest(told.entries(), line) > own || unknown > 0 ||
      has_other_turns(line, own, told, cluster)) {
    return claimed(line, "another log");
  }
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

/// Whether the site may be taking new lines that match those entries, and has not said which. One
/// that has never reported may never have run. It is taken to know the cluster file, and matters
/// only to other entries that would take lines from it.
bool is_unaware_of(const Texts& entries, const wire::LineClaims& site, const Ledger& ledger,
                   const Cluster& cluster) {
  if (!site.site().empty()) {
    return site.round() != standing_of(ledger).round() &&
           std::ranges::find_first_of(entries, site.entries(), overlap) != entries.end();
  }
  return std::ranges::any_of(entries, [&](const std::string& entry) {
    const auto lists_it = [&](const Site& each) { return contains(each.lines, entry); };
    return closest(site.entries(), entry) > 0 && std::ranges::none_of(cluster.sites, lists_it);
  });
}

}  // namespace

Ownership ownership_of(const std::string& line, const Ledger& ledger, const Cluster& cluster) {
  if (has_left(ledger.lines(), line)) return foreign(line, "the log that it has moved to");
  if (cluster.site.empty()) return ownership_in_main(line, ledger, cluster);
  return has_had(ledger.lines(), line) ? Ownership{} : ownership_at_site(line, ledger, cluster);
}

std::vector<std::string> own_lines(const Ledger& ledger) {
  std::vector<std::string> lines;
  for (const std::string& name : names_in(ledger.lines())) {
    if (!has_left(ledger.lines(), name)) lines.push_back(name);
  }
  return lines;
}

std::string describe_waiting_lines(const Ledger& ledger, const Cluster& cluster) {
  const wire::LineClaims& standing = standing_of(ledger);
  if (cluster.site.empty()) {
    if (standing.awaited().empty()) return {};
    return fmt::format("new lines wait for {}", fmt::join(standing.awaited(), " and "));
  }
  std::vector<std::string> entries = own_site(cluster).lines;
  std::erase_if(entries, [&](const auto& entry) { return contains(standing.heeded(), entry); });
  if (entries.empty()) return {};
  return fmt::format("new lines under {} wait for the main log or another site",
                     fmt::join(entries, ", "));
}

std::string describe_shared_line(const Ledger& ledger) {
  std::optional<std::vector<std::string>> own;
  for (const auto& [site, state] : ledger.lines()) {
    if (!state.has_site()) continue;
    if (!own) own = own_lines(ledger);
    const auto claims = ledger.claims().find(site);
    for (const std::string& line : *own) {
      if (line_at_site(state, line) != nullptr ||
          (claims != ledger.claims().end() &&
           std::ranges::binary_search(claims->second.names(), line))) {
        return fmt::format("line {} is also stored by {}", line, site);
      }
    }
  }
  return {};
}

const wire::LineClaims& standing_of(const Ledger& ledger) {
  const auto found = ledger.claims().find({});
  return found == ledger.claims().end() ? wire::LineClaims::default_instance() : found->second;
}

wire::LineClaims own_claims(const Ledger& ledger, const Cluster& cluster) {
  wire::LineClaims claims = listed_claims(own_site(cluster), cluster);
  claims.set_round(standing_of(ledger).round());
  claims.set_serial(standing_of(ledger).serial());
  claims.set_restored_as(standing_of(ledger).restored_as());
  for (const std::string& name : names_in(ledger.lines())) {
    if (ownership_at_site(name, ledger, cluster).kind == Ownership::kForeign &&
        !has_left(ledger.lines(), name)) {
      claims.add_names(name);
    }
  }
  return claims;
}

std::optional<wire::LineClaims> claims_beside(const std::string& site_line, const Ledger& ledger,
                                              const Cluster& cluster) {
  if (needs_round(ledger, cluster)) return std::nullopt;
  const wire::LineClaims& own = ledger.claims().contains(site_line)
                                    ? ledger.claims().at(site_line)
                                    : wire::LineClaims::default_instance();
  wire::LineClaims others;
  others.set_round(standing_of(ledger).round());
  others.set_serial(own.serial());
  others.set_gone(is_gone(ledger, site_line));
  if (!others.gone() && standing_of(ledger).awaited().empty()) {
    *others.mutable_heeded() = own.entries();
  }
  for_claims_in_force(ledger, cluster, [&](const std::string& site, const wire::LineClaims& its) {
    if (site == site_line) return;
    others.mutable_entries()->MergeFrom(its.entries());
    others.mutable_shares()->MergeFrom(its.shares());
    if (its.site().empty()) others.set_partial(true);
    if (is_unaware_of(own.entries(), its, ledger, cluster)) others.clear_heeded();
  });
  std::set<std::string> names = names_in(ledger.lines());
  for (const auto& [site, claims] : ledger.claims()) {
    if (site != site_line) names.insert(claims.names().begin(), claims.names().end());
  }
  // A site that is retired, or has not run since an upgrade, answers no more.
  for (const auto& [site, state] : ledger.lines()) {
    if (site == site_line) continue;
    for (const wire::SiteLine& line : state.site().lines().lines()) names.insert(line.name());
    names.insert(state.site().lost_lines().begin(), state.site().lost_lines().end());
  }
  for (const std::string& name : names) {
    if (others.gone() || closest(own.entries(), name) > 0) others.add_names(name);
  }
  return others;
}

bool needs_round(const Ledger& ledger, const Cluster& cluster) {
  return !std::ranges::equal(basis_of_round(ledger, cluster), standing_of(ledger).basis());
}

/// The stride is random, so that a restored log repeats no round that it has forgotten.
wire::LineClaims next_round(const Ledger& ledger, const Cluster& cluster, std::uint64_t entropy,
                            std::uint64_t after) {
  constexpr std::uint64_t kStrides = std::uint64_t{1} << 32;
  wire::LineClaims standing = standing_of(ledger);
  standing.set_round(std::max(standing.round(), after) + 1 + entropy % kStrides);
  *standing.mutable_basis() = basis_of_round(ledger, cluster);
  return standing;
}

/// A site that the backup calls gone may have been taken back, unless it has left the cluster file.
std::vector<std::string> sites_to_await(const Ledger& ledger, const Cluster& cluster) {
  std::vector<std::string> sites;
  for (const auto& [site, claims] : ledger.claims()) {
    if (!site.empty() && !is_gone(ledger, site)) sites.push_back(site);
  }
  for (const Site& listed : cluster.sites) {
    if (is_gone(ledger, line_of_site(listed.name))) sites.push_back(line_of_site(listed.name));
  }
  return sites;
}

wire::LineClaims with_earlier_names(wire::LineClaims report, const Ledger& ledger) {
  if (const auto earlier = ledger.claims().find(report.site()); earlier != ledger.claims().end()) {
    *report.mutable_names() = united(report.names(), earlier->second.names());
  }
  return report;
}

wire::LineClaims standing_at_start(const Ledger& ledger, const Cluster& cluster,
                                   wire::LogIdentity restored_as, std::uint64_t entropy) {
  const wire::LineClaims& before = standing_of(ledger);
  const Texts shares = listed_claims(own_site(cluster), cluster).shares();
  const bool is_same_log = before.restored_as() == restored_as;
  if (is_same_log && std::ranges::equal(shares, before.basis())) return before;
  wire::LineClaims standing = before;
  standing.set_serial(entropy | 1);
  standing.set_restored_as(restored_as);
  *standing.mutable_basis() = shares;
  standing.clear_heeded();
  for (const std::string& share : shares) {
    // Release 0.6.0 recorded no basis.
    const bool is_same = before.basis().empty() || contains(before.basis(), share);
    if (is_same_log && is_same && contains(before.heeded(), entry_of(share))) {
      standing.add_heeded(entry_of(share));
    }
  }
  return standing;
}

wire::LineClaims standing_after(const wire::LineClaims& told, const Ledger& ledger) {
  wire::LineClaims standing = standing_of(ledger);
  const bool is_current = told.round() >= standing.round();
  if (is_current && told.serial() == standing.serial() && !told.heeded().empty()) {
    *standing.mutable_heeded() = told.heeded();
    standing.clear_entries();
    standing.clear_shares();
    if (!told.partial()) standing.clear_names();
  }
  *standing.mutable_entries() = united(standing.entries(), told.entries());
  *standing.mutable_shares() = united(standing.shares(), told.shares());
  *standing.mutable_names() = united(standing.names(), told.names());
  if (is_current) standing.set_round(told.round());
  if (is_current || told.gone()) standing.set_gone(told.gone());
  if (told.gone()) standing.clear_heeded();
  return standing;
}

bool is_gone(const Ledger& ledger, const std::string& site_line) {
  const wire::LineState* line = ledger.find_line(site_line);
  return line != nullptr && line->site().retired() && line->cursor() == kGoneCursor;
}

bool was_told_gone(const Ledger& ledger) { return standing_of(ledger).gone(); }

std::string line_in_two_logs(const Ledger& ledger) {
  const wire::LineClaims& told = standing_of(ledger);
  if (!told.gone()) return {};
  for (const std::string& name : own_lines(ledger)) {
    if (std::ranges::binary_search(told.names(), name)) return name;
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
