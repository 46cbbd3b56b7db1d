#include "farm/assembly.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "graph/edge_set.hpp"

namespace comove {

void Assembly::add(wire::StripeUpdate update) {
  check_update(update);
  const std::uint32_t count = stripes_.size();
  if (update.stripe() >= count) {
    throw Error("an update is for stripe {}, but the cluster file has {}", update.stripe(), count);
  }
  Updates& updates = stripes_[update.stripe()];
  const std::pair key{update.version(), update.base()};
  if (update.version() <= version_ || updates.contains(key)) return;
  check_edge_set(update.flips(), update.instruments(), {update.stripe(), count});
  updates.emplace(key, std::move(update));

  std::size_t bytes = 0;
  for (const auto& entry : updates) bytes += entry.second.flips().size();
  while (updates.size() > kMaxUpdates || (bytes > kMaxBytes && updates.size() > 1)) {
    bytes -= updates.begin()->second.flips().size();
    updates.erase(updates.begin());
  }
}

bool Assembly::reaches(std::uint32_t stripe, Version version) const {
  return count(version) <= version_ || routes(stripes_[stripe]).contains(count(version));
}

std::vector<Version> Assembly::complete() const {
  std::map<std::int64_t, std::size_t> stripes_reaching;
  for (const Updates& updates : stripes_) {
    if (updates.empty()) return {};
    for (const auto& route : routes(updates)) ++stripes_reaching[route.first];
  }
  std::vector<Version> versions;
  for (const auto& [version, stripes] : stripes_reaching) {
    if (stripes == stripes_.size()) versions.push_back(to_version(version));
  }
  return versions;
}

wire::GraphUpdate Assembly::take(Version version) {
  wire::GraphUpdate whole;
  whole.set_version(count(version));
  for (Updates& updates : stripes_) {
    const auto route_to = routes(updates);
    invariant(route_to.contains(count(version)), "only a complete version is taken");
    std::vector<wire::StripeUpdate*> legs;
    for (std::int64_t at = count(version); at > version_; at = legs.back()->base()) {
      legs.push_back(&updates.at({at, route_to.at(at).base}));
    }
    whole.set_view(legs.front()->view());
    whole.set_groups(legs.front()->groups());
    whole.set_min_size(legs.front()->min_size());
    whole.set_base(std::max(whole.base(), legs.back()->base()));
    for (auto leg = legs.rbegin(); leg != legs.rend(); ++leg) {
      whole.set_instruments(std::max(whole.instruments(), (*leg)->instruments()));
      wire::GraphUpdate::Part& part = *whole.add_parts();
      part.set_stripe((*leg)->stripe());
      part.set_replaces((*leg)->base() == 0);
      part.set_flips(std::move(*(*leg)->mutable_flips()));
    }
    std::erase_if(updates, [&](const auto& entry) { return entry.first.first <= count(version); });
  }
  version_ = count(version);
  return whole;
}

std::map<std::int64_t, Assembly::Route> Assembly::routes(const Updates& updates) const {
  std::map<std::int64_t, Route> found;
  for (const auto& [key, update] : updates) {
    const auto [version, base] = key;
    Route route{base, update.flips().size()};
    if (base != 0 && base != version_) {
      const auto earlier = found.find(base);
      if (earlier == found.end()) continue;
      route.bytes += earlier->second.bytes;
    }
    Route& best = found.try_emplace(version, route).first->second;
    if (route.bytes < best.bytes) best = route;
  }
  return found;
}

}  // namespace comove
