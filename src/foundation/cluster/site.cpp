#include "cluster/site.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "base/quoted.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

/// An entry of Site::lines without its star.
std::string_view stem(std::string_view entry) {
  return entry.ends_with('*') ? entry.substr(0, entry.size() - 1) : entry;
}

std::size_t turn_of(std::string_view line, std::size_t sharers) {
  const std::string_view digits = line.substr(line.find_last_not_of("0123456789") + 1);
  std::size_t turn = 0;
  for (const char digit : digits) turn = (turn * 10 + (digit - '0')) % sharers;
  if (!digits.empty()) return (turn + sharers - 1) % sharers;
  for (const unsigned char byte : line) turn += byte;
  return turn % sharers;
}

}  // namespace

Site make_site(const std::string& name) { return {name, {name, name + "-*"}}; }

void require_site_name(std::string_view name) {
  if (wire::is_name(name) && name.size() <= kMaxSiteNameBytes) return;
  throw Error("the site {} must be 1 to {} letters, digits, dots, dashes or underscores",
              in_quotes(name), kMaxSiteNameBytes);
}

void validate(std::span<const Site> sites) {
  if (sites.size() > kMaxSites) throw Error("a cluster has at most {} sites", kMaxSites);
  std::map<std::string, std::string> owners;
  for (const Site& site : sites) {
    require_site_name(site.name);
    if (std::ranges::count(sites, site.name, &Site::name) > 1) {
      throw Error("there are two sites named {}", site.name);
    }
    if (site.lines.empty()) throw Error("site {} must list the lines that it stores", site.name);
    for (const std::string& entry : site.lines) {
      if (entry != "*" && !wire::is_name(stem(entry))) {
        throw Error("site {} lists {}, which must be a line's name, or its start and then a *",
                    site.name, in_quotes(entry));
      }
      if (entry.ends_with('*')) continue;
      if (const std::string& owner = owners.emplace(entry, site.name).first->second;
          owner != site.name) {
        throw Error("the sites {} and {} both list {}", owner, site.name, in_quotes(entry));
      }
    }
  }
}

void require_site(std::span<const Site> sites, std::string_view name) {
  if (std::ranges::find(sites, name, &Site::name) != sites.end()) return;
  if (sites.empty()) throw Error("the cluster file has no site {}, nor any other", in_quotes(name));
  throw Error("the cluster file has no site {}; its sites are: {}", in_quotes(name),
              fmt::join(std::views::transform(sites, &Site::name), ", "));
}

std::size_t closeness(std::string_view entry, std::string_view line) {
  if (entry == line) return line.size() + 2;
  return entry.ends_with('*') && line.starts_with(stem(entry)) ? entry.size() : 0;
}

bool overlap(std::string_view entry, std::string_view other) {
  return closeness(entry, stem(other)) > 0 || closeness(other, stem(entry)) > 0;
}

std::string site_of(std::span<const Site> sites, std::string_view line) {
  std::vector<std::string_view> sharers;
  std::size_t closest = 1;
  for (const Site& site : sites) {
    std::size_t own = 0;
    for (const std::string& entry : site.lines) own = std::max(own, closeness(entry, line));
    if (own < closest) continue;
    if (std::exchange(closest, own) < own) sharers.clear();
    sharers.push_back(site.name);
  }
  return sharers.empty() ? "" : std::string(sharers[turn_of(line, sharers.size())]);
}

}  // namespace comove
