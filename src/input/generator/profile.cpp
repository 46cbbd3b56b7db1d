#include "generator/profile.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "base/error.hpp"

namespace comove::generator {
namespace {

std::vector<Profile> all_profiles() {
  return {
      {"small", 200, 2'000, 0.75, 12},
      {"desk", 4'000, 300'000, 0.73, 100},
      {"busy", 4'000, 300'000, 0.73, 100, /*busy=*/true},
      {"shock", 4'000, 300'000, 0.73, 100, /*busy=*/false, /*crashes=*/true},
      {"hard", 4'000, 300'000, 0, 28, /*busy=*/false, /*crashes=*/false, /*flat=*/true},
      {.name = "even",
       .instruments = 4'000,
       .rate = 300'000,
       .top_loading = 0.65,
       .planted = 100,
       .bottom_loading = 0.55},
      {"market", 12'000, 1'000'000, 0.695, 220},
      {"stress", 40'000, 3'000'000, 0.62, 400},
      {.name = "world",
       .instruments = 100'000,
       .rate = 10'000'000,
       .top_loading = 0.585,
       .planted = 600},
      {.name = "rough",
       .instruments = 4'000,
       .rate = 300'000,
       .top_loading = 0.73,
       .planted = 100,
       .tails = 4,
       .churn = 0.5,
       .junk = 1'000,
       .silence = {.length = 15s, .period = 60s},
       .delivery = {.lags = {20ms, 150ms, 900ms, 12s}, .jitter = 30ms, .disorder = 20ms}},
  };
}

}  // namespace

Profile find_profile(std::string_view name) {
  const std::vector<Profile> profiles = all_profiles();
  const auto found = std::ranges::find(profiles, name, &Profile::name);
  if (found == profiles.end()) {
    throw Error("there is no profile \"{}\"; the profiles are {}", name,
                fmt::join(profiles | std::views::transform(&Profile::name), ", "));
  }
  return *found;
}

Profile scaled(Profile profile, std::uint32_t instruments) {
  const double factor = static_cast<double>(instruments) / profile.instruments;
  profile.instruments = instruments;
  profile.rate = static_cast<std::uint32_t>(profile.rate * factor);
  profile.churn *= factor;
  // Natural groups grow with the market, and far more slowly in a flat one.
  const double planted = profile.planted * std::pow(factor, profile.flat ? 0.15 : 0.6);
  profile.planted = std::max(3U, static_cast<std::uint32_t>(std::lround(planted)));
  return profile;
}

}  // namespace comove::generator
