#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <string>

#include "base/time.hpp"
#include "comove/result.pb.h"
#include "comove/step.pb.h"
#include "runtime/env.hpp"

namespace comove {

/// Keeps a correlator off its machine's cores while a version's groups are on their way to the
/// screens. Those do not wait for the graph, and the graph has the rest of the second.
///
///     kClear --a live step--> kAwaitingResults --the last of them--> kPublishing --> kClear
///
/// A view whose last result came from its whole graph is never held back, and not waited for.
class Courtesy {
 public:
  /// About how long publishers take to write a result to some hundreds of screens.
  static constexpr Duration kPublishingTime = 10ms;
  /// The results of list views follow those of the whole market by about this much for each.
  static constexpr Duration kListViewTime = 50us;
  /// Beyond this, the graph would lose more than the lists gain.
  static constexpr Duration kMaxPublishingTime = 100ms;
  /// The longest hold, for when no judge answers.
  static constexpr Duration kMaxHold = 250ms;

  /// Calls `on_clear` when a hold ends.
  Courtesy(Env& env, std::function<void()> on_clear) : env_(env), on_clear_(std::move(on_clear)) {}

  /// A live version has been sealed. One that comes during a hold ends it, and starts none.
  void note_step(const wire::Step& step);
  void note_result(const wire::Result& result);
  void note_list_views(std::ptrdiff_t count) { list_views_ = count; }

  bool holds(const std::string& view) const {
    return stage_ != Stage::kClear && early_.contains(view);
  }

 private:
  enum class Stage { kClear, kAwaitingResults, kPublishing };

  void enter(Stage stage, Duration longest);
  void check_results();

  Env& env_;
  std::function<void()> on_clear_;
  Stage stage_ = Stage::kClear;
  Version sealed_;
  std::ptrdiff_t list_views_ = 0;
  /// The views whose last result was ahead of its graph, and its version.
  std::map<std::string, Version> early_;
  Handle timer_;
};

}  // namespace comove
