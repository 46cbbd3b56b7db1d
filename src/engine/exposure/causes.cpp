#include "exposure/causes.hpp"

#include <algorithm>
#include <map>

namespace comove::risk {
namespace {

using Cause = wire::RuleState::Cause;

constexpr std::size_t kMostNames = 32;

bool carries(const Breach& breach, const Cause& cause) {
  if (breach.group == cause.group()) return true;
  const std::size_t common = std::ranges::count_if(cause.names(), [&](std::uint32_t name) {
    return std::ranges::binary_search(breach.members, name);
  });
  return 2 * common >= std::min<std::size_t>(cause.names_size(), breach.members.size());
}

}  // namespace

std::vector<Ending> rearm(wire::RuleState& state, std::int64_t version, std::int64_t step_s) {
  auto& causes = *state.mutable_causes();
  std::vector<Ending> endings;
  // By `since`. After a jump of versions, several of one alert go at once.
  std::map<std::int64_t, Ending> latest;
  for (auto cause = causes.begin(); cause != causes.end();) {
    if (cause->ended() == 0 || version - cause->ended() < kRearmSteps * step_s) {
      ++cause;
      continue;
    }
    Ending& ending = latest[cause->since()];
    if (cause->ended() >= ending.ended) ending = {cause->since(), cause->group(), cause->ended()};
    cause = causes.erase(cause);
    if (std::ranges::count(causes, ending.since, &Cause::since) == 0) endings.push_back(ending);
  }
  return endings;
}

std::vector<std::size_t> note_breaches(wire::RuleState& state, std::span<const Breach> breaches,
                                       std::int64_t version) {
  std::vector<bool> is_known(breaches.size());
  for (Cause& cause : *state.mutable_causes()) {
    bool holds = false;
    for (std::size_t at = 0; at < breaches.size(); ++at) {
      if (carries(breaches[at], cause)) is_known[at] = holds = true;
    }
    if (holds) {
      cause.clear_ended();
    } else if (cause.ended() == 0) {
      cause.set_ended(version);
    }
  }
  std::vector<std::size_t> news;
  for (std::size_t at = 0; at < breaches.size(); ++at) {
    if (is_known[at]) continue;
    const auto names = breaches[at].names.first(std::min(breaches[at].names.size(), kMostNames));
    Cause& cause = *state.add_causes();
    cause.set_group(breaches[at].group);
    cause.set_since(version);
    cause.mutable_names()->Add(names.begin(), names.end());
    news.push_back(at);
  }
  return news;
}

}  // namespace comove::risk
