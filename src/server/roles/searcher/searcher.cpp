#include "roles/searcher/searcher.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "farm/schedule.hpp"
#include "farm/shedding.hpp"
#include "groups/pool.hpp"

namespace comove {
namespace {

constexpr Work kSlice = 5'000'000;
/// Rests are saved up to this much, since waking costs more than going on.
constexpr Duration kShortestRest = 60ms;
/// With more updates than this waiting, a view's are dropped, and it starts again from a snapshot.
constexpr std::size_t kMaxArrivals = 32;

}  // namespace

Searcher::View::View(Searcher& node) : copy(node.tuning_.stripes, node.crew_) {
  const Manner manner = node.is_tireless() ? Manner::kTireless : Manner::kUsual;
  while (searches.size() < node.searchers_) searches.emplace_back(node.seeds_(), manner);
}

Searcher::Searcher(Env& env, const Cluster& cluster, const NodeSpec& self)
    : env_(env),
      tuning_(cluster.tuning),
      searchers_(self.searchers),
      seeds_(env.entropy()),
      crew_(std::min(searchers_, env.cores())),
      uplink_(env, cluster, self,
              {
                  .graph_held = std::bind_front(&Searcher::graph_held, this),
                  .on_update = std::bind_front(&Searcher::take_update, this),
                  .on_published = std::bind_front(&Searcher::take_published, this),
              }),
      lane_(env.make_lane("search")) {}

void Searcher::accept(std::unique_ptr<Link>&& /*link*/, const wire::Hello& /*hello*/) {
  throw Error("a searcher serves no callers");
}

void Searcher::describe(wire::NodeStatus& status) const {
  status.set_ready(uplink_.is_connected());
  status.set_state(uplink_.is_connected() ? "ready" : "cut off");
  status.set_version(count(views_.newest()));
  status.set_detail(uplink_.describe());
}

GraphName Searcher::graph_held(const std::string& view) {
  for (const Arrival& arrival : std::views::reverse(arrivals_)) {
    if (arrival.update.view() == view) return GraphName::of(arrival.update);
  }
  const View* known = views_.find(view);
  return known != nullptr ? known->name : GraphName{};
}

void Searcher::take_update(wire::GraphUpdate& update, Instant started_at) {
  let_loop_shed(Shed::kFarm, update.instruments());
  const bool overflows = arrivals_.size() >= kMaxArrivals;
  if (overflows || update.base() == 0) {
    std::erase_if(arrivals_,
                  [&](const Arrival& old) { return old.update.view() == update.view(); });
  }
  if (!overflows || update.base() == 0) arrivals_.push_back({std::move(update), started_at});
  work();
}

void Searcher::take_published(const wire::Cliques& message) {
  View* view = views_.find(message.view());
  if (view == nullptr) return;
  view->published = unpack_cliques(message);
  view->has_news = true;
}

/// Gives the lane a job, whose processor time goes to `counter`.
void Searcher::post(std::string_view counter, std::function<void()> job,
                    std::function<void()> done) {
  busy_ = true;
  const Duration before = env_.metrics().cpu_time();
  lane_->post(std::move(job), [this, counter, before, done = std::move(done)] {
    env_.metrics().add(counter, (env_.metrics().cpu_time() - before) / 1.0s);
    busy_ = false;
    done();
    wake(0ns);
  });
}

void Searcher::apply(Arrival arrival) {
  const auto update = std::make_shared<wire::GraphUpdate>(std::move(arrival.update));
  drop_outdated(views_, *update);
  View& view = views_.find_or_add(update->view(), *this);
  view.name = GraphName::of(*update);
  view.started_at = arrival.started_at;
  view.report_at = arrival.started_at + report_time(*update);
  view.is_live = update->period_ms() * 1ms >= kLeastLivePeriod;
  const auto job = [update, &view] {
    let_shed(Shed::kFarm, update->instruments());
    try {
      view.copy.apply(*update);
    } catch (const Error& error) {
      spdlog::warn("view {}: {}; starting again from a snapshot", update->view(), error.what());
    }
  };
  post("apply_seconds", job, [this, &view] {
    const bool fits = std::exchange(view.name, view.copy.name()) == view.copy.name();
    view.stage = fits ? Stage::kArrived : Stage::kResting;
    env_.metrics().time("searcher_apply", env_.now() - view.started_at);
  });
}

void Searcher::wake(Duration delay) {
  timer_ = env_.after(delay, [this] { work(); });
}

/// Applies an update if one waits. Otherwise it sends the reports that are due, and gives one slice
/// to the most urgent view, or each in turn.
void Searcher::work() {
  if (busy_) return;
  if (!arrivals_.empty()) {
    Arrival arrival = std::move(arrivals_.front());
    arrivals_.pop_front();
    return apply(std::move(arrival));
  }
  if (views_.size() == 0) return;
  Instant wake_at = rest_until_;
  for (auto& [name, view] : views_) {
    if (view.stage != Stage::kSearching) continue;
    const bool pays =
        tuning_.search_duty > 0 && std::ranges::any_of(view.searches, &RankedSearch::promising);
    if (pays && env_.now() < view.report_at) {
      wake_at = std::min(wake_at, view.report_at);
    } else {
      report(name, view);
    }
  }
  const auto urgency = [](const auto& entry) {
    return std::pair{entry.second.stage, entry.second.last_slice};
  };
  View& view = std::ranges::min_element(views_, {}, urgency)->second;
  if (view.stage == Stage::kResting) return;
  const bool is_urgent = view.stage == Stage::kArrived && view.is_live;
  if (!is_urgent && env_.now() < wake_at) return wake(wake_at - env_.now());
  search(view);
}

void Searcher::search(View& view) {
  const Instant start = env_.now();
  view.last_slice = ++slices_;
  const bool begins = view.stage == Stage::kArrived;
  const bool has_news = std::exchange(view.has_news, false);
  const auto job = [=, this, &view,
                    published = begins || has_news ? view.published : std::nullopt] {
    crew_.for_each(searchers_, [&](std::size_t i) {
      RankedSearch& search = view.searches[i];
      if (begins) {
        search.begin(view.copy.graph(), view.copy.rules(),
                     published ? *published : search.groups());
      } else if (published) {
        search.prefer(*published);
      }
      search.run(kSlice);
    });
  };
  if (begins) view.published.reset();
  post("search_seconds", job, [=, this, &view] {
    if (begins) {
      view.stage = Stage::kSearching;
      if (view.is_live) return;
    }
    if (view.stage == Stage::kReported &&
        std::ranges::none_of(view.searches, &RankedSearch::promising)) {
      view.stage = Stage::kResting;
    }
    const double rest = 1 / std::max(tuning_.search_duty, 0.001) - 1;
    rest_owed_ += std::chrono::duration_cast<Duration>((env_.now() - start) * rest);
    if (rest_owed_ >= kShortestRest) rest_until_ = env_.now() + std::exchange(rest_owed_, 0ns);
  });
}

void Searcher::report(const std::string& name, View& view) {
  CliquePool pool(view.copy.graph(), view.copy.rules());
  for (const RankedSearch& search : view.searches) {
    for (const Clique& group : search.groups()) pool.add(group);
  }
  const std::size_t max_bytes = stretch(kMaxReportBytes, view.copy.graph().size());
  const wire::Frame frame =
      report_frame(pack_cliques(name, view.version(), pool.best(), max_bytes), searchers_);
  uplink_.report(frame);
  env_.metrics().add("report_bytes", frame->size());
  env_.metrics().time("search", env_.now() - view.started_at);
  view.stage = is_tireless() ? Stage::kReported : Stage::kResting;
}

}  // namespace comove
