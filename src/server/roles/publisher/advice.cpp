#include "roles/publisher/advice.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/random.hpp"
#include "screen/encode.hpp"

namespace comove::publisher {

std::optional<std::string> Advice::message_for(std::uint64_t serial) const {
  constexpr std::size_t kMostNamed = 8;
  Random random{number << 40 ^ serial};
  if (random.unit() >= share) return {};
  std::vector<std::pair<double, std::string>> drawn;
  drawn.reserve(places.size());
  for (const Place& place : places) {
    drawn.emplace_back(-std::log1p(-random.unit()) / place.room, place.address);
  }
  std::ranges::sort(drawn);
  std::vector<std::string> addresses;
  for (auto& [order, address] : drawn) {
    if (addresses.size() < kMostNamed) addresses.push_back(std::move(address));
  }
  return screen::move_json(addresses);
}

}  // namespace comove::publisher
