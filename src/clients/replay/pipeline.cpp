#include "replay/pipeline.hpp"

#include <boost/asio/post.hpp>
#include <memory>
#include <string>
#include <vector>

#include "correlation/digest.hpp"
#include "graph/edge_set.hpp"

namespace comove {
namespace {

template <typename Job>
auto start(boost::asio::thread_pool& thread, Job job) {
  std::packaged_task<std::invoke_result_t<Job>()> task(std::move(job));
  auto future = task.get_future();
  boost::asio::post(thread, [task = std::move(task)]() mutable { task(); });
  return future;
}

}  // namespace

Pipeline::Pipeline(const Options& options, std::function<void(const wire::Result&)> on_result)
    : on_result_(std::move(on_result)),
      finder_(options.seed, options.budget),
      workers_(options.stripes) {
  for (std::uint32_t i = 0; i < options.stripes; ++i) {
    workers_[i].stripe = Stripe({i, options.stripes});
  }
}

void Pipeline::push(const WindowPtr& window) {
  if (results_.size() >= kMaxUnderWay) deliver_oldest();
  std::vector<std::future<std::string>> stripes;
  stripes.reserve(workers_.size());
  for (StripeWorker& worker : workers_) {
    stripes.push_back(
        start(worker.thread, [&stripe = worker.stripe, window] { return stripe.advance(window); }));
  }
  results_.push_back(start(search_thread_, [this, window, stripes = std::move(stripes)]() mutable {
    graph_.grow(window->instruments());
    for (std::future<std::string>& stripe : stripes) {
      const std::string flips = stripe.get();
      apply_edge_set(flips, graph_);
      graph_hash_ ^= hash_edge_set(flips, window->symbols());
    }
    wire::Result result = finder_.find(*window, graph_, graph_hash_);
    result.set_searchers(1);
    return result;
  }));
}

void Pipeline::finish() {
  while (!results_.empty()) deliver_oldest();
}

void Pipeline::deliver_oldest() {
  const wire::Result result = results_.front().get();
  results_.pop_front();
  on_result_(result);
}

}  // namespace comove
