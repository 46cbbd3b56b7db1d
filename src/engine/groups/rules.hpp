#pragma once

#include <cstdint>
#include <vector>

#include "comove/settings.pb.h"
#include "graph/graph.hpp"

namespace comove {

/// Groups that are followed beyond those that are shown, since they may be next to rank.
inline constexpr std::uint32_t kSpareGroups = 4;

/// The settings that decide which cliques are a version's groups.
struct GroupRules {
  std::uint32_t groups = 0;
  std::uint32_t min_size = 0;

  static GroupRules of(const wire::Settings& settings) {
    return {settings.groups(), settings.min_size()};
  }
};

/// Cliques that share no vertex, largest first.
using Groups = std::vector<Clique>;

}  // namespace comove
