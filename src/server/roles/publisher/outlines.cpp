#include "roles/publisher/outlines.hpp"

#include <algorithm>

namespace comove::publisher {

documents::KnownEvents Outlines::add(const wire::Result& result, const wire::Settings& settings) {
  const std::scoped_lock lock{mutex_};
  return recent_.add(result, settings).events;
}

void Outlines::extend_back(std::span<const events::OutlinePtr> older) {
  const std::scoped_lock lock{mutex_};
  recent_.extend_back(older);
}

bool Outlines::recalls_enough(std::chrono::seconds step) const {
  const std::scoped_lock lock{mutex_};
  return recent_.recalls_enough(step);
}

Outlines::Known Outlines::between(Version from, Version to) const {
  const std::scoped_lock lock{mutex_};
  const std::deque<events::OutlinePtr>& kept = recent_.outlines();
  if (kept.empty() || to > kept.back()->version) return {.unknown_to = to};
  const auto first = std::ranges::lower_bound(kept, from, {}, &events::Outline::version);
  const auto end = std::ranges::upper_bound(first, kept.end(), to, {}, &events::Outline::version);
  // A list view may have had the name before.
  Version unknown_to = kept.front()->follows;
  for (const auto& run : kept.front()->losses) unknown_to = std::max(unknown_to, run.until);
  return {{first, end}, std::min({to, unknown_to, kept.front()->version - 1s})};
}

}  // namespace comove::publisher
