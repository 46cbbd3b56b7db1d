#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <map>
#include <utility>

#include "base/time.hpp"
#include "client/archive.hpp"
#include "comove/result.pb.h"
#include "runtime/env.hpp"

namespace comove {

/// Puts one view's results in order, and fetches those that were left out. A gateway greets a
/// follower with the results that it has in memory, which after a restart are only a few.
class ResultChain {
 public:
  using Deliver = std::function<void(const wire::Result& result)>;

  /// Gaps are filled among the newest `depth` results. One that the archive cannot fill is left.
  ResultChain(Env& env, Archive& archive, std::size_t depth, Deliver deliver)
      : env_(env), archive_(archive), depth_(depth), deliver_(std::move(deliver)) {}

  /// Takes results in any order, and repeats too. `step` is the time between versions.
  void add(const wire::Result& result, std::chrono::seconds step);

  /// The version of the last result delivered, or 0.
  Version delivered() const { return delivered_; }

 private:
  void hold(const wire::Result& result);
  void release(std::chrono::seconds step);
  void fetch(std::chrono::seconds step);

  Env& env_;
  Archive& archive_;
  std::size_t depth_;
  Deliver deliver_;
  Version delivered_;
  Version asked_until_;  ///< The end of the last fetch, which is not made twice.
  std::map<Version, wire::Result> waiting_;
  Handle fetch_;  ///< The query, or the wait before it.
};

}  // namespace comove
