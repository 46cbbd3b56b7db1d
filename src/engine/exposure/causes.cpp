#include "exposure/causes.hpp"

#include <algorithm>
#include <map>

namespace comove::risk {
namespace {

using Cause = wire::RuleState::Cause;

constexpr std::size_t kMostNames = 32;
constexpr int kFewestNames = 8;

bool carries(const Breach& breach, const Cause& cause) {
  if (breach.group == cause.group()) return true;
  const std::size_t common = std::ranges::count_if(cause.names(), [&](std::uint32_t name) {
    return std::ranges::binary_search(breach.members, name);
  });
  return 2 * common >= std::min<std::size_t>(cause.names_size(), breach.members.size());
}

void keep_fewest_names(wire::RuleState& state) {
  for (Cause& cause : *state.mutable_causes()) {
    cause.mutable_names()->Truncate(std::min(cause.names_size(), kFewestNames));
  }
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

News note_breaches(wire::RuleState& state, std::span<const Breach> breaches, std::int64_t version,
                   std::size_t most_bytes) {
  std::vector<bool> is_known(breaches.size());
  for (Cause& cause : *state.mutable_causes()) {
    bool holds = false;
    for (std::size_t at = 0; at < breaches.size(); ++at) {
      if (holds && is_known[at]) continue;
      if (carries(breaches[at], cause)) is_known[at] = holds = true;
    }
    if (holds) {
      cause.clear_ended();
    } else if (cause.ended() == 0) {
      cause.set_ended(version);
    }
  }
  News news;
  for (std::size_t at = 0; at < breaches.size(); ++at) {
    if (is_known[at]) continue;
    const auto names = breaches[at].names.first(std::min(breaches[at].names.size(), kMostNames));
    Cause& cause = *state.add_causes();
    cause.set_group(breaches[at].group);
    cause.set_since(version);
    cause.mutable_names()->Add(names.begin(), names.end());
    news.places.push_back(at);
  }
  if (state.causes().empty() || state.ByteSizeLong() <= most_bytes) return news;
  keep_fewest_names(state);
  for (std::size_t bytes = state.ByteSizeLong(); bytes > most_bytes && !news.places.empty();) {
    bytes -= state.causes().rbegin()->ByteSizeLong();
    state.mutable_causes()->RemoveLast();
    news.places.pop_back();
    news.is_cut = true;
  }
  return news;
}

bool shrink(wire::RuleState& state, std::size_t most_bytes) {
  const std::size_t before = state.ByteSizeLong();
  if (before / 3 * 2 <= most_bytes) return false;
  keep_fewest_names(state);
  auto& causes = *state.mutable_causes();
  std::size_t bytes = state.ByteSizeLong();
  for (int at = causes.size() - 1; at > 0 && bytes > most_bytes; --at) {
    if (causes[at].since() != causes[at - 1].since()) continue;
    bytes -= causes[at].ByteSizeLong();
    causes.DeleteSubrange(at, 1);
  }
  return bytes < before;
}

}  // namespace comove::risk
