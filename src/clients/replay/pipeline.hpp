#pragma once

#include <boost/asio/thread_pool.hpp>
#include <cstdint>
#include <deque>
#include <functional>
#include <future>
#include <optional>

#include "comove/result.pb.h"
#include "lists/list_round.hpp"
#include "measure/stripe.hpp"
#include "round/round.hpp"

namespace comove {

/// The correlators, the farm and the judge of one view, in one process. The correlations have a
/// crew and the search has another, so several versions are under way at once. The results depend
/// on the windows, the seed and the budget, and not on the number of threads.
class Pipeline {
 public:
  /// push() waits for the oldest version when this many are under way.
  static constexpr std::size_t kMaxUnderWay = 16;

  struct Options {
    /// Of the crew that correlates, and at most of the one that searches.
    unsigned threads = 1;
    std::uint64_t seed = 1;
    Work budget = Round::kBudgetAlone;
    /// Earlier versions only lead up to this one, for the sake of its events, and get less.
    Version from;
  };

  /// `on_result` is called in order, from inside push() and finish().
  Pipeline(const Options& options, std::function<void(const wire::Result&)> on_result);

  /// Takes the windows of one tape, in rising order.
  void push(const WindowPtr& window);

  /// Waits for the results of all that was pushed.
  void finish();

 private:
  wire::Result choose(const WindowPtr& window, const wire::GraphUpdate& update);
  wire::Result choose_in_list(const WindowPtr& window);
  wire::Result keep(wire::Result result);
  void deliver_oldest();

  std::function<void(const wire::Result&)> on_result_;
  std::deque<std::future<wire::Result>> results_;
  Work budget_;
  Version from_;
  Crew crew_;
  std::uint64_t seed_;
  /// This and the next three are the search thread's.
  Round round_;
  std::optional<lists::ListRound> list_round_;
  Drafter drafter_;
  ResultPtr previous_ = std::make_shared<wire::Result>();
  Crew stripe_crew_;
  /// The whole graph, as one stripe. It is the stripe thread's.
  Stripe stripe_;
  boost::asio::thread_pool stripe_thread_{1};
  /// Declared after that thread, so that it stops first: it may be waiting for it.
  boost::asio::thread_pool search_thread_{1};
};

}  // namespace comove
