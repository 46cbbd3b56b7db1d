#pragma once

#include <functional>
#include <string>

#include "base/time.hpp"
#include "round/graph_name.hpp"
#include "wire/frame.hpp"

namespace comove {

/// Where a relay or a searcher gets its graphs, and sends its reports.
class Upstream {
 public:
  struct Handlers {
    /// The view's graph that the node holds, with a version of 0 if there is none.
    std::function<GraphName(const std::string& view)> graph_held;
    /// A snapshot or an update of the graph held, and when its round started. It is of a newer
    /// version, unless the source has stayed behind for so long that the log must have gone back.
    std::function<void(wire::GraphUpdate&, Instant started_at)> on_update;
    std::function<void(wire::Cliques&)> on_published;
  };

  virtual ~Upstream() = default;

  /// Dropped if nobody is there to take it.
  virtual void report(wire::Frame frame) = 0;

  /// The node has lost the view's graph, and needs a snapshot.
  virtual void restart(const std::string& view) = 0;

  virtual bool is_connected() const = 0;

  /// Where reports go, in words.
  virtual std::string describe() const = 0;
};

}  // namespace comove
