#include "system/shared_turn.hpp"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/post.hpp>

#include "system/steady_now.hpp"

namespace comove {

void SharedTurn::join(Work work) {
  waiting_.push_back(std::move(work));
  if (waiting_.size() == 1) serve_soon();
}

void SharedTurn::serve_soon() {
  boost::asio::post(io_, [this] {
    const absl::Cleanup go_on = [this] {
      if (!waiting_.empty()) serve_soon();
    };
    const Instant ends = steady_now() + kLength;
    do {
      const absl::Cleanup leave = [this] { waiting_.pop_front(); };
      waiting_.front()(ends);
    } while (!waiting_.empty() && steady_now() < ends);
  });
}

}  // namespace comove
