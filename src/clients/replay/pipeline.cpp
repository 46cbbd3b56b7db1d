#include "replay/pipeline.hpp"

#include <algorithm>
#include <boost/asio/post.hpp>

namespace comove {
namespace {

/// Only groups that stand out raise events, and a search that goes on from the last finds those
/// soon.
constexpr Work kLeadInBudget = Round::kBudgetAlone / 32;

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
      budget_(options.budget),
      from_(options.from),
      crew_(std::min<unsigned>(options.threads, Team::kSearches)),
      seed_(options.seed),
      round_(1, options.seed, crew_),
      stripe_crew_(options.threads),
      stripe_({}, stripe_crew_) {}

void Pipeline::push(const WindowPtr& window) {
  if (results_.size() >= kMaxUnderWay) deliver_oldest();
  if (window->is_of_list()) {
    results_.push_back(start(search_thread_, [this, window] { return choose_in_list(window); }));
    return;
  }
  auto flips = start(stripe_thread_, [this, window] { return stripe_.advance(window); });
  results_.push_back(start(search_thread_, [this, window, flips = std::move(flips)]() mutable {
    wire::GraphUpdate update;
    add_part(update, flips.get());
    return choose(window, update);
  }));
}

wire::Result Pipeline::choose(const WindowPtr& window, const wire::GraphUpdate& update) {
  round_.move_to(window, update, *previous_);
  const Work budget = window->version() < from_ ? std::min(budget_, kLeadInBudget) : budget_;
  return keep(round_.decide(Round::work_alone(*window, budget), previous_, drafter_));
}

wire::Result Pipeline::choose_in_list(const WindowPtr& window) {
  if (!list_round_) list_round_.emplace(window->instruments(), crew_, Effort{}, seed_);
  // With the usual effort, a list has the groups that it had live.
  const Work budget = window->version() < from_ ? std::min(budget_, Round::kBudgetAlone) : budget_;
  Effort effort;
  effort.steps = static_cast<std::int64_t>(effort.steps * budget / Round::kBudgetAlone);
  effort.work = effort.work * budget / Round::kBudgetAlone;
  list_round_->set_effort(effort);
  return keep(list_round_->decide(window, previous_));
}

wire::Result Pipeline::keep(wire::Result result) {
  result.set_searchers(1);
  previous_ = std::make_shared<wire::Result>(result);
  return result;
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
