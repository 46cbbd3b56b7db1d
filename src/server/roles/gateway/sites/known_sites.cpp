#include "roles/gateway/sites/known_sites.hpp"

#include <set>

#include "cluster/site.hpp"
#include "roles/gateway/sites/line_owners.hpp"

namespace comove {
namespace {

std::string site_behind(const std::string& line) { return line.substr(line_of_site("").size()); }

}  // namespace

std::vector<std::string> live_sites(const Ledger& ledger, bool is_drill) {
  std::set<std::string> heard;
  for (const auto& [name, line] : ledger.lines()) {
    if (line.site().log() != 0 || line.site().number() != 0) heard.insert(name);
  }
  for (const auto& [name, claims] : ledger.claims()) heard.insert(name);
  if (is_drill) {
    for (const std::string& line : standing_of(ledger).awaited()) heard.erase(line);
  }
  std::vector<std::string> sites;
  for (const std::string& line : heard) {
    if (!line.empty() && !is_gone(ledger, line)) sites.push_back(site_behind(line));
  }
  return sites;
}

void summarize_sites(const Ledger& ledger, bool is_drill, bool with_lines, wire::Summary& summary) {
  for (const std::string& site : live_sites(ledger, is_drill)) summary.add_sites(site);
  for (const auto& [name, line] : ledger.lines()) {
    if (is_gone(ledger, name)) summary.add_gone_sites(site_behind(name));
  }
  if (!with_lines) return;
  for (const std::string& line : own_lines(ledger)) summary.add_lines(line);
}

}  // namespace comove
