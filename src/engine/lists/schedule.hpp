#pragma once

#include <algorithm>
#include <chrono>
#include <functional>
#include <queue>
#include <ranges>
#include <span>
#include <utility>
#include <vector>

namespace comove::lists {

/// Takes tasks that are in order of their costs, the cheapest first, which gives most results
/// soonest. It moves each costly one forward just so far that none runs on after the other `hands`
/// have finished.
template <class Task>
void end_together(std::span<Task> tasks, unsigned hands, const auto& cost_of) {
  using Time = std::chrono::nanoseconds;
  // It plans back from the end, and gives the costliest task that is left to the idlest hand.
  std::priority_queue loads(std::greater<>{}, std::vector<Time>(hands));
  std::vector<std::pair<Time, Task>> starts;
  starts.reserve(tasks.size());
  for (const Task& task : std::views::reverse(tasks)) {
    starts.emplace_back(loads.top() + std::invoke(cost_of, task), task);
    loads.pop();
    loads.push(starts.back().first);
  }
  std::ranges::stable_sort(starts, {}, &std::pair<Time, Task>::first);
  std::ranges::copy(starts | std::views::reverse | std::views::values, tasks.begin());
}

}  // namespace comove::lists
