#include "lists/cost.hpp"

#include <algorithm>
#include <functional>

#include "base/error.hpp"
#include "catalog/list_view.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove::lists {

Cost estimate_cost(const wire::ListView& list, const wire::Settings& settings) {
  const wire::View view = resolve(list, settings);
  const auto names = static_cast<double>(list.symbols_size());
  const double pairs = names * (names + 64) / 2;
  const double places = wire::reach(view, settings);
  const double before_ns = 30 * places + 2 * names * places + pairs * places / 100;
  const double after_ns = 100'000 + 1500 * names + 2 * pairs;
  return {std::chrono::microseconds{static_cast<std::int64_t>(before_ns / 1000)},
          std::chrono::microseconds{static_cast<std::int64_t>(after_ns / 1000)},
          static_cast<std::size_t>(500 * places + 12 * names * places + 2 * pairs)};
}

void check_view(const wire::ListView& list, const wire::Settings& settings) {
  const auto& symbols = list.symbols();
  if (symbols.empty() || std::cmp_greater(symbols.size(), kMaxSymbols)) {
    throw Error("a list has 1 to {} symbols, and this one has {}", kMaxSymbols, symbols.size());
  }
  if (symbols[0].empty() ||
      std::ranges::adjacent_find(symbols, std::greater_equal{}) != symbols.end()) {
    throw Error("a list's symbols must be sorted, and none may be empty or come twice");
  }
  const wire::View view = resolve(list, settings);
  wire::validate_shape(view);
  if (const std::uint32_t reach = wire::reach(view, settings); reach > wire::reach(settings)) {
    throw Error(
        "the view looks back {} steps, and the cluster keeps {}; shorten its window or horizon, or "
        "have an operator raise list_reach",
        reach, wire::reach(settings));
  }
}

}  // namespace comove::lists
