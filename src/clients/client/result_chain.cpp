#include "client/result_chain.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/error.hpp"
#include "wire/folded.hpp"
#include "wire/result.hpp"

namespace comove {
namespace {

/// The rest of a greeting, or another gateway's, usually makes a query needless.
constexpr Duration kGreetingWait = 20ms;
/// Bounds the results that are held while a long gap is filled.
constexpr int kStepsAtOnce = 1024;

}  // namespace

void ResultChain::add(wire::Result result, std::chrono::seconds step) {
  view_ = result.view();
  if (trouble_ == Trouble::kFailed) trouble_ = Trouble::kHeardSince;
  hold(std::move(result));
  release(step);
}

void ResultChain::hold(wire::Result result) {
  const Version version = to_version(result.version());
  if (!result.graph_pending()) {
    newest_final_ = std::max(newest_final_, version);
    if (const auto graph = graphs_.find(version); graph != graphs_.end()) {
      graph->second = wire::report_of(result);
    }
  }
  const auto held = waiting_.find(version);
  if (version > delivered_ && (held == waiting_.end() || held->second.graph_pending())) {
    if (!wire::unfold(result)) throw Error("a gateway sent a malformed result");
    waiting_[version] = std::move(result);
  }
}

bool ResultChain::lacks_results_until(Version follows) const {
  if (!depth_) return delivered_ != Version{} && follows > std::max(delivered_, asked_until_);
  return follows > delivered_ && follows != asked_until_ && waiting_.size() < *depth_;
}

void ResultChain::release(std::chrono::seconds step) {
  release_graphs(step);
  while (!waiting_.empty()) {
    const Version follows = to_version(waiting_.begin()->second.follows());
    if (lacks_results_until(follows)) {
      if (!fetch_) fetch_ = env_.after(kGreetingWait, [this, step] { fetch(step); });
      return;
    }
    // A final result tells its taker that no earlier graph will come, so those go first.
    if (!waiting_.begin()->second.graph_pending() && !graphs_.empty()) {
      fetch_.reset();
      return release_graphs(step);
    }
    const auto next = waiting_.extract(waiting_.begin());
    delivered_ = next.key();
    if (next.mapped().graph_pending()) graphs_.try_emplace(delivered_);
    handlers_.on_result(next.mapped());
  }
  fetch_.reset();
}

Archive::Done ResultChain::on_done(Handle& query, std::chrono::seconds step,
                                   std::function<void()> settle) {
  const bool is_last_try = depth_ || trouble_ == Trouble::kHeardSince;
  return [=, this, &query, settle = std::move(settle)](const std::optional<Error>& error) {
    if (error) spdlog::warn("fetching results: {}", error->what());
    query.reset();
    if (!error || is_last_try) {
      trouble_ = Trouble::kNone;
      settle();
    } else if (trouble_ == Trouble::kNone) {
      trouble_ = Trouble::kFailed;
    }
    release(step);
  };
}

/// If versions were skipped, the range has too few results, and release() asks for the one before.
void ResultChain::fetch(std::chrono::seconds step) {
  const wire::Result& result = waiting_.begin()->second;
  Version from = std::max(delivered_, asked_until_) + 1s;
  Version to = to_version(result.follows());
  if (depth_) {
    const auto wanted = static_cast<int>(*depth_ - waiting_.size());
    from = std::max(delivered_ + 1s, to - (wanted - 1) * step);
  } else {
    to = std::min(to, from + kStepsAtOnce * step);
  }
  const auto done = on_done(fetch_, step, [this, to] { asked_until_ = to; });
  // The name may have been that of a view of the other kind, whose results are of another chain.
  const auto each = [this, is_of_list = result.definition() != 0](wire::Result& older) {
    if ((older.definition() != 0) == is_of_list) hold(std::move(older));
  };
  fetch_ = archive_.results(result.view(), from, to, each, done);
}

/// The log makes results final in order, so one that a later one has overtaken was left out.
void ResultChain::release_graphs(std::chrono::seconds step) {
  while (!graphs_.empty() && graphs_.begin()->second) {
    handlers_.on_graph(*graphs_.extract(graphs_.begin()).mapped());
  }
  if (graphs_.empty() || graphs_.begin()->first > newest_final_) return graph_fetch_.reset();
  if (!graph_fetch_) graph_fetch_ = env_.after(kGreetingWait, [this, step] { fetch_graphs(step); });
}

void ResultChain::fetch_graphs(std::chrono::seconds step) {
  const Version to = std::min(newest_final_, graphs_.rbegin()->first);
  const auto done = on_done(graph_fetch_, step, [this, to] {
    std::erase_if(graphs_, [to](const auto& graph) { return graph.first <= to && !graph.second; });
  });
  graph_fetch_ = archive_.results(
      view_, graphs_.begin()->first, to, [this](wire::Result& result) { hold(std::move(result)); },
      done);
}

}  // namespace comove
