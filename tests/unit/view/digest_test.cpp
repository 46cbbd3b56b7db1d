#include "view/digest.hpp"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/random.hpp"

namespace comove {
namespace {

TEST(Digest, HashesEveryPairAlikeAtAnyDensityOnEveryInstructionSet) {
  Random random(1);
  Symbols symbols;
  symbols.keys.resize(300);
  std::ranges::generate(symbols.keys, std::ref(random));
  for (const double density : {0.02, 0.5, 1.0}) {
    Graph graph(symbols.keys.size());
    std::uint64_t expected = 0;
    for (Vertex a = 0; a < graph.size(); ++a) {
      for (Vertex b = 0; b < a; ++b) {
        if (!random.chance(density)) continue;
        graph.flip(a, b);
        expected ^= mix(symbols.keys[a] + symbols.keys[b]);
      }
    }
    for (const std::int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      EXPECT_EQ(hash_graph(graph, symbols), expected) << hwy::TargetName(target);
    }
    hwy::SetSupportedTargetsForTest(0);
  }
}

}  // namespace
}  // namespace comove
