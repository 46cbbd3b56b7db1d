#include "usual/past.hpp"

#include <algorithm>
#include <utility>

namespace comove::usual {

Past::Past(std::int64_t before, std::vector<std::shared_ptr<const Day>> days)
    : before_(before), days_(std::move(days)) {
  for (const auto& day : days_) {
    samples_.insert(samples_.end(), day->samples().begin(), day->samples().end());
  }
}

std::vector<std::string_view> Past::symbols() const {
  std::vector<std::string_view> all;
  for (const auto& day : days_) all.insert(all.end(), day->symbols().begin(), day->symbols().end());
  std::ranges::sort(all);
  all.erase(std::ranges::unique(all).begin(), all.end());
  return all;
}

bool Past::read(std::uint64_t key, std::span<float> returns) const {
  bool is_known = false;
  for (const auto& day : days_) {
    const std::span<const Packed> row = day->returns(key);
    is_known |= !row.empty();
    std::ranges::transform(row, returns.begin(), [](Packed x) { return unpack(x); });
    if (row.empty()) std::ranges::fill(returns.first(day->samples().size()), 0);
    returns = returns.subspan(day->samples().size());
  }
  return is_known;
}

bool Past::add(std::uint64_t key, double weight, std::span<double> sums) const {
  bool is_known = false;
  for (const auto& day : days_) {
    const std::span<const Packed> row = day->returns(key);
    is_known |= !row.empty();
    for (std::size_t i = 0; i < row.size(); ++i) sums[i] += weight * double{unpack(row[i])};
    sums = sums.subspan(day->samples().size());
  }
  return is_known;
}

}  // namespace comove::usual
