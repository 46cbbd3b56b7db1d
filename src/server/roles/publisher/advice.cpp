#include "roles/publisher/advice.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/random.hpp"
#include "screen/encode.hpp"

namespace comove::publisher {

std::optional<std::string> Advice::message_for(std::uint64_t serial, const Watch* watch) const {
  constexpr std::size_t kMostNamed = 8;
  const std::vector<std::size_t> order =
      watch != nullptr ? homes->order(watch->view) : std::vector<std::size_t>{};
  const auto rank_of = [&](std::size_t publisher) -> std::size_t {
    return std::ranges::find(order, publisher) - order.begin();
  };
  const auto is_home = [&](std::size_t publisher) { return rank_of(publisher) < Homes::kHomes; };
  Kind kind = kSettled;
  if (watch == nullptr || watch->screens >= kManyScreens) {
    kind = kLoose;
  } else if (!is_home(homes->own()) && std::ranges::any_of(places, is_home, &Place::publisher)) {
    kind = kStray;
  }
  ++seen.at(kind);

  Random random{number << 40 ^ (kind == kLoose ? serial : watch->slot)};
  if (random.unit() >= shares.at(kind)) return {};
  std::vector<std::pair<double, std::size_t>> drawn;
  drawn.reserve(places.size());
  for (const Place& place : places) {
    const double turn = kind == kLoose ? -std::log1p(-random.unit()) / place.room
                                       : static_cast<double>(rank_of(place.publisher));
    drawn.emplace_back(turn, place.publisher);
  }
  std::ranges::sort(drawn);
  std::vector<std::string> addresses;
  for (const auto& [turn, publisher] : drawn) {
    if (addresses.size() < kMostNamed) addresses.push_back(homes->address(publisher));
  }
  return screen::move_json(addresses);
}

}  // namespace comove::publisher
