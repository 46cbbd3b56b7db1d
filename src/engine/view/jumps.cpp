#include "view/jumps.hpp"

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

namespace comove {

Jumps add_jumps(const Jumps& earlier, std::vector<Jump> more) {
  if (more.empty()) return earlier;
  std::ranges::sort(more, {}, &Jump::key);
  if (earlier) {
    const auto middle = more.insert(more.end(), earlier->begin(), earlier->end());
    std::ranges::inplace_merge(more, middle, {}, &Jump::key);
  }
  std::vector<Jump> sums;
  sums.reserve(more.size());
  for (const Jump& jump : more) {
    if (sums.empty() || sums.back().key != jump.key) sums.push_back({jump.key});
    sums.back().value += jump.value;
  }
  return std::make_shared<const std::vector<Jump>>(std::move(sums));
}

std::int64_t jump_of(const Jumps& jumps, std::uint64_t key) {
  if (!jumps) return 0;
  const auto found = std::ranges::lower_bound(*jumps, key, {}, &Jump::key);
  return found != jumps->end() && found->key == key ? found->value : 0;
}

}  // namespace comove
