#include "history/outline.hpp"

#include <xxhash.h>

#include <algorithm>

#include "screen/encode.hpp"

namespace comove::history {
namespace {

GroupOutline group_outline(const wire::Group& group) {
  std::vector<std::uint32_t> hashes;
  hashes.reserve(group.members_size());
  for (const std::string& member : group.members()) {
    hashes.push_back(static_cast<std::uint32_t>(XXH3_64bits(member.data(), member.size())));
  }
  std::vector<std::uint32_t> sketch(std::min(hashes.size(), GroupOutline::kSketchHashes));
  std::ranges::partial_sort_copy(hashes, sketch);
  const auto members = group.members().begin();
  return {
      .id = group.id(),
      .size = static_cast<std::uint32_t>(hashes.size()),
      .mean_correlation = group.mean_correlation(),
      .return_bp = group.return_bp(),
      .sketch = std::move(sketch),
      .sample = {members, members + std::min(group.members_size(), GroupOutline::kSampleMembers)}};
}

}  // namespace

OutlinePtr outline_of(const wire::Result& result) {
  Outline outline{to_version(result.version()), to_version(result.follows()), result.warming_up()};
  std::ranges::transform(result.groups(), std::back_inserter(outline.groups), group_outline);
  return std::make_shared<const Outline>(std::move(outline));
}

bool is_same_group(const GroupOutline& a, const GroupOutline& b) {
  if (a.id == b.id) {
    return true;
  }
  // The smallest hashes of the union are a sample of it, and those in both are its shared part.
  std::size_t sampled = 0;
  std::size_t shared = 0;
  auto x = a.sketch.begin();
  auto y = b.sketch.begin();
  for (; sampled < GroupOutline::kSketchHashes && (x != a.sketch.end() || y != b.sketch.end());
       ++sampled) {
    const bool from_a = y == b.sketch.end() || (x != a.sketch.end() && *x <= *y);
    const bool from_b = x == a.sketch.end() || (y != b.sketch.end() && *y <= *x);
    shared += from_a && from_b ? 1 : 0;
    x += from_a ? 1 : 0;
    y += from_b ? 1 : 0;
  }
  return 4 * shared >= sampled;
}

std::string sizes_json(std::span<const OutlinePtr> outlines) {
  const auto group_json = [](const GroupOutline& group) {
    return fmt::format(R"({{"id":{},"size":{},"mean_correlation":{},"return_bp":{}}})", group.id,
                       group.size, screen::rounded(group.mean_correlation, 4),
                       screen::rounded(group.return_bp, 2));
  };
  return screen::json_array(outlines, [&](const OutlinePtr& outline) {
    return fmt::format(R"({{"version":{},"groups":{}}})", count(outline->version),
                       screen::json_array(outline->groups, group_json));
  });
}

}  // namespace comove::history
