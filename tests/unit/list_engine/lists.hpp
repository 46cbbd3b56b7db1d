#pragma once

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "lists/engine.hpp"
#include "unit/view/steps.hpp"

namespace comove::test {

/// The names that Steps gives to every `stride`-th instrument from `first` to before `end`, sorted.
inline std::vector<std::string> names_of(int first, int end, int stride = 1) {
  std::vector<std::string> names;
  for (int v = first; v < end; v += stride) names.push_back("S" + std::to_string(v));
  std::ranges::sort(names);
  return names;
}

inline lists::Definition define(const std::string& name, const std::vector<std::string>& symbols,
                                const wire::View& view = {}, std::uint64_t definition = 1) {
  auto list = std::make_shared<wire::ListView>();
  *list->mutable_view() = view;
  list->mutable_view()->set_name(name);
  list->mutable_symbols()->Assign(symbols.begin(), symbols.end());
  list->set_definition(definition);
  return list;
}

/// By view.
inline std::map<std::string, ResultPtr> answers(lists::Engine& engine) {
  std::mutex mutex;
  std::map<std::string, ResultPtr> results;
  engine.answer([&](const lists::Answer& answer) {
    const std::scoped_lock lock(mutex);
    EXPECT_EQ(answer.packed.SerializeAsString(),
              lists::pack(*answer.result, *answer.list).SerializeAsString());
    results[answer.result->view()] = answer.result;
  });
  return results;
}

}  // namespace comove::test
