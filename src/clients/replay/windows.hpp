#pragma once

#include <functional>

#include "base/quote_source.hpp"
#include "cluster/cluster.hpp"
#include "replay/selection.hpp"
#include "view/window.hpp"

/// Reads the past as windows. Each function calls `each` on the calling thread for every selected
/// version that is not empty, in order, and reads nothing beyond the last. It throws Error if there
/// is no such version or the log lacks steps between two of them, and passes on what `each` throws.
namespace comove {

using EachWindow = std::function<void(const WindowPtr& window)>;

/// From a file or the generator. `settings` stand in for recorded ones.
void read_windows(QuoteSource& source, const wire::Settings& settings, const Selection& selection,
                  const EachWindow& each);

enum class LogReturns {
  /// Computed afresh from every quote since the log began, and cut where the seals cut them.
  kRecomputed,
  /// As the seals hold them. This reads only the selected windows, and needs no older records.
  kStored,
};

/// From the log of a running cluster, as far as it reaches at the time of the call. The view may
/// be a list view.
void read_windows(const Cluster& cluster, LogReturns returns, Selection selection,
                  const EachWindow& each);

}  // namespace comove
