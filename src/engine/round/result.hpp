#pragma once

#include <memory>
#include <optional>

#include "comove/result.pb.h"
#include "events/trend.hpp"
#include "groups/rules.hpp"
#include "view/statistics.hpp"

namespace comove {

using ResultPtr = std::shared_ptr<const wire::Result>;

/// Describes the `groups` of the statistics' window. `complete` is what RankedSearch::finish()
/// said. The caller adds what comes from the whole graph, `searchers` and the times after the seal,
/// and calls name_groups().
wire::Result draft_result(GroupStatistics& statistics, const Groups& groups, bool complete,
                          const events::Watched& watched = {}, Crew& crew = Crew::alone());

/// The statistics of one window after another. It keeps the window that they borrow alive. They
/// remember more than the window, so all the results of one view are to be drafted with the same.
class MovingStatistics {
 public:
  /// Does nothing if it is at that window.
  void move_to(const WindowPtr& window, Crew& crew);

  /// Not before the first move.
  GroupStatistics& operator*() { return *statistics_; }

 private:
  WindowPtr window_;
  std::optional<GroupStatistics> statistics_;
};

/// A result's groups as vertices. Members that `symbols` does not name are left out.
Groups groups_of(const wire::Result& result, const Symbols& symbols);

}  // namespace comove
