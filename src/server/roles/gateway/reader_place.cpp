#include "roles/gateway/reader_place.hpp"

#include <algorithm>
#include <functional>
#include <vector>

namespace comove {
namespace {

/// Publishers write a result to some hundreds of screens in this long.
constexpr Duration kWritingTime = 10ms;
/// The spares take turns.
constexpr Duration kFirstSpareDelay = 80ms;
constexpr Duration kSpareSpacing = 15ms;

}  // namespace

ReaderPlace place_reader(const Cluster& cluster, const NodeSpec& gateway, std::string_view reader) {
  using enum ReaderPlace::Precedence;
  const auto node = std::ranges::find(cluster.nodes, reader, &NodeSpec::name);
  if (node == cluster.nodes.end()) return {};
  const auto is_near = [&](const NodeSpec* each) {
    return each->address.host == node->address.host;
  };
  if (node->role == RoleKind::kPublisher) return {is_near(&gateway) ? kNearPublisher : kPublisher};

  std::vector<const NodeSpec*> sources = cluster.with_role(RoleKind::kGateway);
  const bool has_near = std::ranges::any_of(sources, is_near);
  const bool is_judge = node->role == RoleKind::kJudge;
  if (is_judge && !has_near) return {kJudge};
  if (has_near) std::erase_if(sources, std::not_fn(is_near));
  const auto precedence = !is_judge ? kOther : is_near(&gateway) ? kNearJudge : kJudge;
  if (sources[cluster.rank(*node) % sources.size()]->name != gateway.name) {
    return {precedence, kFirstSpareDelay + static_cast<int>(cluster.rank(gateway)) * kSpareSpacing,
            !is_judge};
  }
  return {precedence, is_judge ? 0s : kWritingTime, !is_judge};
}

}  // namespace comove
