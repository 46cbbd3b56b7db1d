#include "runtime/vitals.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>
#include <vector>

namespace comove {
namespace {

constexpr float kFarBetter = 2.5;
constexpr float kClearlyWorse = 2;
constexpr Duration kNotePeriod = 100ms;

}  // namespace

float severity(const wire::Vitals& vitals) {
  float worst = 0;
  for (const Symptom& each : kSymptoms) worst = std::max(worst, each.of(vitals) / each.bound);
  return worst;
}

std::string complaints(const wire::Vitals& vitals) {
  std::vector<std::string> all;
  for (const Symptom& each : kSymptoms) {
    if (!each.shows_in(vitals)) continue;
    all.push_back(fmt::format(fmt::runtime(each.complaint), each.of(vitals) * each.scale));
  }
  return fmt::to_string(fmt::join(all, ", and "));
}

bool is_clearly_steadier(const wire::Vitals& other, const wire::Vitals& own) {
  const auto is_better = [&](const Symptom& each) {
    return each.shows_in(own) && each.of(other) * kFarBetter <= each.of(own);
  };
  const auto is_worse = [&](const Symptom& each) {
    return each.shows_in(other) && each.of(other) > each.of(own) * kClearlyWorse;
  };
  return std::ranges::any_of(kSymptoms, is_better) && std::ranges::none_of(kSymptoms, is_worse);
}

Stillness::Stillness(Env& env)
    : noted_(env.stood_still()),
      still_s_(env, kVitalsSpan),
      timer_(env.every(kNotePeriod, [this, &env] {
        const Duration before = std::exchange(noted_, env.stood_still());
        if (noted_ > before) still_s_.add((noted_ - before) / 1.0s);
      })) {}

float Stillness::share(Trail::Span span) const {
  return static_cast<float>(
      std::min<double>(still_s_.sum(span) / ((span.from - span.to) / 1.0s), 1.0));
}

}  // namespace comove
