#include "replay/site_versions.hpp"

#include <algorithm>
#include <iterator>

namespace comove {
namespace {

/// An arrival is stamped with an upper bound on the site's clock, and a part with a lower one.
constexpr Duration kClockSlack = 100ms;

}  // namespace

void SiteVersions::add(const wire::SitePart& part, Version counted,
                       std::vector<std::string> symbols) {
  if (part.previous() < last_number_) forgotten_until_ = last_number_;
  last_number_ = part.number();
  std::vector<Stretch>& stretches = stretches_[to_version(part.version())];
  if (stretches.empty() || stretches.back().closes || stretches.back().counted != counted) {
    stretches.push_back({.counted = counted});
  }
  Stretch& stretch = stretches.back();
  stretch.last_number = part.number();
  stretch.closes = part.closes();
  if (stretch.closes) return stretch.symbols.clear();
  stretch.symbols.insert(std::move_iterator(symbols.begin()), std::move_iterator(symbols.end()));
}

std::optional<Version> SiteVersions::find(Version version, std::int64_t passed_up,
                                          UnixNanos arrived, std::string_view symbol) const {
  // A restored site has forgotten parts that it passed up, but their numbers are earlier times.
  // Clocks may be in doubt by more than the slack, so they decide only if that may have happened.
  const bool is_unbroken = forgotten_until_ <= passed_up && last_number_ > count(arrived);
  const std::int64_t after =
      is_unbroken ? passed_up : std::max(passed_up, count(arrived - kClockSlack));
  const auto found = stretches_.find(version);
  if (found == stretches_.end()) return std::nullopt;
  for (const Stretch& stretch : found->second) {
    if (stretch.last_number > after && (stretch.closes || stretch.symbols.contains(symbol))) {
      return stretch.counted;
    }
  }
  return std::nullopt;
}

}  // namespace comove
