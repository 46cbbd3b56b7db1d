#include "history/outline.hpp"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <tuple>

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
  std::vector sample(members,
                     members + std::min(group.members_size(), GroupOutline::kSampleMembers));
  return {.id = group.id(),
          .size = static_cast<std::uint32_t>(hashes.size()),
          .mean_correlation = group.mean_correlation(),
          .return_bp = group.return_bp(),
          .members = std::make_shared<const GroupOutline::Members>(
              GroupOutline::Members{std::move(sketch), std::move(sample)})};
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
  const auto& [small, large] = a.size <= b.size ? std::tie(a, b) : std::tie(b, a);
  const std::vector<std::uint32_t>& small_sketch = small.members->sketch;
  const std::vector<std::uint32_t>& large_sketch = large.members->sketch;
  // Up to the end of its sketch we know all of the larger group's hashes, so the smaller group's
  // hashes in that range are a sample whose membership we can check.
  const bool complete = large_sketch.size() == large.size;
  const std::span<const std::uint32_t> sample{
      small_sketch.begin(),
      complete ? small_sketch.end() : std::ranges::upper_bound(small_sketch, large_sketch.back())};
  std::array<std::uint32_t, GroupOutline::kSketchHashes> both;
  const auto shared =
      std::ranges::set_intersection(sample, large_sketch, both.begin()).out - both.begin();
  return 2 * shared > std::ssize(sample);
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
