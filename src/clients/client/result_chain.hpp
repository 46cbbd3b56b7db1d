#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/time.hpp"
#include "client/archive.hpp"
#include "comove/result.pb.h"
#include "runtime/env.hpp"

namespace comove {

/// Puts one view's results in order, and then the graphs of those that lacked them. It fetches what
/// was left out: a gateway greets a follower with the results that it has in memory, which after a
/// restart are only a few.
class ResultChain {
 public:
  struct Handlers {
    /// Once for each version, in whichever form its result has by then.
    std::function<void(const wire::Result& result)> on_result;
    /// For a result that was delivered as `graph_pending`, once it has its final form. It comes
    /// before any later result that is final.
    std::function<void(const wire::GraphReport& report)> on_graph;
  };

  /// Gaps are filled among the newest `depth` results, or without that, all that follow the first
  /// result. One that the archive cannot fill is left. Without a depth, that is only once it has
  /// failed again after a gateway was heard: an outage passes, but damage does not.
  ResultChain(Env& env, Archive& archive, std::optional<std::size_t> depth, Handlers handlers)
      : env_(env), archive_(archive), depth_(depth), handlers_(std::move(handlers)) {}

  /// Takes results in any order and form, and repeats too. `step` is the time between versions.
  void add(wire::Result result, std::chrono::seconds step);

  /// Counts a whole result as delivered, unless it has to wait for others.
  bool pass(Version follows, Version version) {
    if (!waiting_.empty() || (delivered_ != Version{} && delivered_ != follows)) return false;
    delivered_ = newest_final_ = version;
    return true;
  }

  /// The version of the last result delivered, or 0.
  Version delivered() const { return delivered_; }

  /// The newest version that is known to have its final form, or 0.
  Version newest_final() const { return newest_final_; }

 private:
  /// Whether a query has failed, and if so, whether a result has come since.
  enum class Trouble { kNone, kFailed, kHeardSince };

  /// For a query that starts now. Calls `settle` unless it is to be made again.
  Archive::Done on_done(Handle& query, std::chrono::seconds step, std::function<void()> settle);
  void hold(wire::Result result);
  bool lacks_results_until(Version follows) const;
  void release(std::chrono::seconds step);
  void fetch(std::chrono::seconds step);
  void release_graphs(std::chrono::seconds step);
  void fetch_graphs(std::chrono::seconds step);

  Env& env_;
  Archive& archive_;
  std::optional<std::size_t> depth_;
  Handlers handlers_;
  std::string view_;
  Trouble trouble_ = Trouble::kNone;
  Version delivered_;
  Version asked_until_;  ///< The end of the last fetch, which is not made twice.
  std::map<Version, wire::Result> waiting_;
  Handle fetch_;  ///< The query, or the wait before it.
  /// The results that were delivered as `graph_pending`, with their reports if those have come.
  std::map<Version, std::optional<wire::GraphReport>> graphs_;
  Version newest_final_;
  Handle graph_fetch_;  ///< As `fetch_`.
};

}  // namespace comove
