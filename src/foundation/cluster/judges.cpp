#include "cluster/judges.hpp"

#include <algorithm>
#include <functional>
#include <string_view>
#include <utility>

namespace comove {
namespace {

/// "judge-2.7" stands in for judge-2.
std::string_view post_of(const NodeSpec* judge) {
  return std::string_view(judge->name).substr(0, judge->name.find('.'));
}

/// "judge-x7" is an added machine's.
bool is_in_file(const NodeSpec* judge) {
  return post_of(judge) == judge->name && !judge->name.starts_with("judge-x");
}

}  // namespace

std::vector<const NodeSpec*> market_judges(const Cluster& cluster) {
  std::vector<const NodeSpec*> judges = cluster.with_role(RoleKind::kJudge);
  std::vector<const NodeSpec*> left = judges;
  std::erase_if(left, std::not_fn(is_in_file));
  std::vector<const NodeSpec*> chosen;
  const auto crowding = [&](const NodeSpec* judge) {
    const auto host = [](const NodeSpec* other) { return other->address.host; };
    return std::pair(std::ranges::count(chosen, judge->zone, &NodeSpec::zone),
                     std::ranges::count(chosen, judge->address.host, host));
  };
  while (!left.empty() && chosen.size() < kMaxMarketJudges) {
    const auto best = std::ranges::min_element(left, {}, crowding);
    chosen.push_back(*best);
    left.erase(best);
  }
  std::erase_if(judges, [&](const NodeSpec* judge) {
    return std::ranges::count(chosen, post_of(judge), post_of) == 0;
  });
  return judges;
}

bool judges_market(const Cluster& cluster, const NodeSpec& node) {
  return node.role == RoleKind::kJudge &&
         std::ranges::count(market_judges(cluster), node.name, &NodeSpec::name) > 0;
}

}  // namespace comove
