#include "system/handshake_queue.hpp"

#include <iterator>
#include <utility>

namespace comove {

HandshakeQueue::Place HandshakeQueue::add(bool is_node, Job job) {
  const Place place{is_node, ++arrivals_};
  waiting_.emplace(place, std::move(job));
  start_next();
  return place;
}

void HandshakeQueue::start_next() {
  while (!is_busy_ && !waiting_.empty()) {
    Job job = std::move(waiting_.extract(std::prev(waiting_.end())).mapped());
    if (!job.is_wanted()) continue;
    is_busy_ = true;
    lane_->post(std::move(job.work), [this, done = std::move(job.done)] {
      is_busy_ = false;
      start_next();
      done();
    });
  }
}

}  // namespace comove
