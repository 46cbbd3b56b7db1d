#include "cli/added_gateways.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "client/blocking.hpp"

namespace comove::cli {
namespace {

constexpr Duration kPatience = 2s;

std::optional<wire::Step> read_newest_step(const Cluster& cluster) try {
  SystemEnv env{cluster.credentials};
  Archive archive{env, cluster, "operator", kPatience};
  const Version newest = to_version(read_summary(env, archive).head().version());
  std::optional<wire::Step> found;
  await_query(env, [&](Archive::Done done) {
    return archive.first_step(
        newest, [&](wire::Step& step) { found = step; }, std::move(done));
  });
  return found;
} catch (const Error&) {
  return std::nullopt;
}

}  // namespace

void require_memory_for(const Cluster& cluster, std::span<const NodeSpec> added) {
  Cluster grown = cluster;
  for (const NodeSpec& gateway : added) {
    if (std::ranges::count(cluster.nodes, gateway.name, &NodeSpec::name) == 0) {
      grown.nodes.push_back(gateway);
    }
  }
  if (grown.max_instruments(cluster.settings) >= cluster.max_instruments(cluster.settings)) return;
  const std::optional<wire::Step> step = read_newest_step(cluster.at_site({}));
  grown.require_room(std::max(2, step ? step->returns_size() : 0),
                     step ? step->settings() : cluster.settings);
}

}  // namespace comove::cli
