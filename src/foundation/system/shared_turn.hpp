#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <deque>
#include <functional>

#include "base/time.hpp"

namespace comove {

/// One place in each round of a loop, for many that have bulk to deliver at the same time. With a
/// place for each, a round would be so long that what the first had brought could not be shipped,
/// nor its acknowledgements be read, until the last was done.
class SharedTurn {
 public:
  static constexpr Duration kLength = 2ms;

  /// It should return soon after `ends`, and join again if it has more to do.
  using Work = std::function<void(Instant ends)>;

  /// `io` must not run once this is gone.
  explicit SharedTurn(boost::asio::io_context& io) : io_(io) {}

  /// Those that have joined are served in that order.
  void join(Work work);

 private:
  void serve_soon();

  boost::asio::io_context& io_;
  /// The first stays here while it is served.
  std::deque<Work> waiting_;
};

}  // namespace comove
