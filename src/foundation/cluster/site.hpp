#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace comove {

inline constexpr std::size_t kMaxSites = 16;
inline constexpr std::size_t kMaxSiteNameBytes = 32;

/// A group of gateways that stores some feed lines in a log of its own, and passes each version's
/// last prices to the main log. Its gateways are the nodes that name it.
struct Site {
  std::string name;
  /// Each is a line's name, or the start of names and then a star.
  std::vector<std::string> lines;

  bool operator==(const Site&) const = default;
};

/// A site that stores the line `name`, and those that start with `name` and a dash.
Site make_site(const std::string& name);

/// Throws Error unless the name is valid for a site.
void require_site_name(std::string_view name);

/// Throws Error unless all names are valid, and no site is there twice, and no two list one line.
void validate(std::span<const Site> sites);

/// Throws Error, listing the sites, unless one has this name.
void require_site(std::span<const Site> sites, std::string_view name);

/// 0 if an entry of Site::lines does not match the line, and otherwise higher the closer it does.
std::size_t closeness(std::string_view entry, std::string_view line);

/// Whether some line matches both entries.
bool overlap(std::string_view entry, std::string_view other);

/// The name of the site that stores a line, or empty text for the main log. The entry that spells
/// out most of the line's name decides. Sites that list the same entry share its lines: in turn by
/// the number that ends a name, as in part-1 and part-2, and otherwise by the sum of its bytes.
std::string site_of(std::span<const Site> sites, std::string_view line);

/// The line that stands for a site in the main log.
inline std::string line_of_site(const std::string& site) { return "site." + site; }

/// What callers and stored files know a log by. It keeps the logs of one cluster apart.
inline std::string log_id_of(const std::string& cluster_id, const std::string& site) {
  return site.empty() ? cluster_id : cluster_id + "/" + site;
}

}  // namespace comove
