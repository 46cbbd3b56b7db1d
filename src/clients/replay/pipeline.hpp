#pragma once

#include <boost/asio/thread_pool.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <future>

#include "comove/result.pb.h"
#include "measure/stripe.hpp"
#include "round/round.hpp"

namespace comove {

/// The correlators, the farm and the judge of one view, in one process. Each stripe has a thread
/// and the search has a crew, so several versions are under way at once. The results depend on
/// the windows, the seed and the budget, and not on the number of threads.
class Pipeline {
 public:
  /// push() waits for the oldest version when this many are under way.
  static constexpr std::size_t kMaxUnderWay = 16;

  struct Options {
    std::uint32_t stripes = 1;
    std::uint64_t seed = 1;
    Work budget = Round::kBudgetAlone;
  };

  /// `on_result` is called in order, from inside push() and finish().
  Pipeline(const Options& options, std::function<void(const wire::Result&)> on_result);

  /// Takes the windows of one tape, in rising order.
  void push(const WindowPtr& window);

  /// Waits for the results of all that was pushed.
  void finish();

 private:
  struct StripeWorker {
    Stripe stripe;
    boost::asio::thread_pool thread{1};
  };

  wire::Result choose(const WindowPtr& window, const wire::GraphUpdate& update);
  void deliver_oldest();

  std::function<void(const wire::Result&)> on_result_;
  std::deque<std::future<wire::Result>> results_;
  Work budget_;
  Crew crew_;
  /// This and the next are the search thread's.
  Round round_;
  wire::Result previous_;
  std::deque<StripeWorker> workers_;
  /// Declared after the stripes, so that it stops first: it may be waiting for them.
  boost::asio::thread_pool search_thread_{1};
};

}  // namespace comove
