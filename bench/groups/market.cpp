#include "market.hpp"

#include <algorithm>

#include "graph/edge_set.hpp"
#include "wire/settings.hpp"

namespace comove::bench {
namespace {

const Version kStart = to_version(1'800'000'000);

generator::Profile quiet_profile(std::string_view name, std::uint32_t planted) {
  generator::Profile profile = generator::find_profile(name);
  profile.rate = 0;  // One quote an instrument and second gives the same returns.
  if (planted != 0) profile.planted = planted;
  return profile;
}

wire::Settings generator_settings() {
  wire::Settings settings = wire::default_settings();
  settings.mutable_views(0)->set_threshold_e4(generator::kThreshold * 10'000);
  return settings;
}

}  // namespace

Market::Market(std::string_view profile, std::uint64_t seed, std::uint32_t planted)
    : quotes_({.profile = quiet_profile(profile, planted),
               .seed = seed,
               .start = kStart,
               .on_planted = [this](const auto& group) { planted_.push_back(group); }}),
      steps_(quotes_, generator_settings()) {}

void Market::advance() {
  do {
    tape_.push(*steps_.next());
  } while (window().version() <= kStart);
  graph_.grow(window().instruments());
  apply_edge_set(stripe_.advance(tape_.windows().front()).flips(), graph_);
}

std::vector<Plant> Market::plants() const {
  std::vector<Plant> plants;
  for (std::size_t number = 0; number < planted_.size(); ++number) {
    const generator::PlantedGroup& group = planted_[number];
    const Version gone = group.ends + std::chrono::seconds{generator::kWindow};
    if (window().version() < group.starts || window().version() >= gone) continue;
    Plant& plant = plants.emplace_back(Plant{.number = number});
    for (Vertex v = 0; v < graph_.size(); ++v) {
      const std::string& name = window().symbols().names[v];
      if (std::ranges::binary_search(group.members, name)) plant.members.push_back(v);
    }
  }
  return plants;
}

}  // namespace comove::bench
