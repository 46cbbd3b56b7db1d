#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>

#include "base/time.hpp"

namespace comove {

/// Calls `show` on the loop `io`, which another thread runs, whenever its owner's thread is overdue
/// with renew(). A call that has begun may outlast this.
class SignOfLife {
 public:
  SignOfLife(boost::asio::io_context& io, std::function<void()> show);

  /// Unless this is called again, `show` is called after each `period`, for `limit` at most. A
  /// shorter period than the last may take that long to come into force.
  void renew(Duration period, Duration limit);

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace comove
