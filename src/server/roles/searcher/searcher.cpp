#include "roles/searcher/searcher.hpp"

#include <algorithm>
#include <functional>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "farm/schedule.hpp"

namespace comove {
namespace {

constexpr Work kSlice = 2'000'000;
/// Before the report, the clock is read this many times in a slice.
constexpr Work kChecksPerSlice = 10;
/// The next version is a second away at least, so for most of that the link can wait longer.
constexpr Duration kLull = 800ms;
constexpr Work kSliceInLull = 12'000'000;
/// Rests are saved up to this much, since waking costs more than going on.
constexpr Duration kShortestRest = 60ms;

}  // namespace

Searcher::Searcher(Env& env, const Cluster& cluster, const NodeSpec& self)
    : env_(env),
      tuning_(cluster.tuning),
      seeds_(env.entropy()),
      uplink_(env, cluster, self,
              {
                  .graph_held =
                      [this](const std::string& name) {
                        const View* view = views_.find(name);
                        return view != nullptr ? view->copy.name() : GraphName{};
                      },
                  .on_update = std::bind_front(&Searcher::take_update, this),
                  .on_published = std::bind_front(&Searcher::take_published, this),
              }) {}

void Searcher::accept(std::unique_ptr<Link>&& /*link*/, const wire::Hello& /*hello*/) {
  throw Error("a searcher serves no callers");
}

void Searcher::describe(wire::NodeStatus& status) const {
  status.set_ready(uplink_.is_connected());
  status.set_state(uplink_.is_connected() ? "ready" : "cut off");
  status.set_version(count(views_.newest()));
  status.set_detail(uplink_.describe());
}

void Searcher::count_cpu(std::string_view counter, const auto& action) {
  Metrics& metrics = env_.metrics();
  const Duration before = metrics.cpu_time();
  action();
  metrics.add(counter, (metrics.cpu_time() - before) / 1.0s);
}

void Searcher::take_update(const wire::GraphUpdate& update, Instant started_at) {
  drop_outdated(views_, update);
  View& view = views_.find_or_add(update.view(), tuning_, seeds_());
  view.started_at = started_at;
  view.stage = Stage::kResting;  // As it stays if the update is malformed.
  count_cpu("apply_seconds", [&] { view.copy.apply(update); });
  view.stage = Stage::kArrived;
  env_.metrics().time("searcher_apply", env_.now() - started_at);
  wake(0ns);
}

void Searcher::take_published(const wire::Cliques& message) {
  View* view = views_.find(message.view());
  if (view == nullptr) return;
  view->published = unpack_cliques(message);
  if (view->stage == Stage::kHurrying || view->stage == Stage::kReported) {
    count_cpu("search_seconds", [&] { view->search.prefer(*view->published); });
  }
}

void Searcher::wake(Duration delay) {
  timer_ = env_.after(delay, [this] { run_slice(); });
}

/// Gives one slice to a view that has yet to report, or else to any that is not resting, in turn.
void Searcher::run_slice() {
  const auto urgency = [](const auto& entry) {
    return std::pair{std::max(entry.second.stage, Stage::kHurrying), entry.second.last_slice};
  };
  auto& [name, view] = *std::ranges::min_element(views_, {}, urgency);
  if (view.stage == Stage::kResting) return;
  if (view.stage == Stage::kReported && env_.now() < rest_until_) {
    return wake(rest_until_ - env_.now());
  }
  view.last_slice = ++slices_;
  view.stage == Stage::kReported ? search_on(view) : hurry(name, view);
  wake(0ns);
}

void Searcher::hurry(const std::string& name, View& view) {
  RankedSearch& search = view.search;
  const Instant due = view.started_at + stretch(tuning_.search_budget, view.copy.graph().size());
  const auto goes_on = [&] { return env_.now() < due && search.promising(); };
  bool finished = false;
  count_cpu("search_seconds", [&] {
    if (std::exchange(view.stage, Stage::kHurrying) == Stage::kArrived) {
      search.begin(view.copy.graph(), view.copy.rules(),
                   view.published ? *view.published : search.groups());
      view.published.reset();
    }
    for (Work i = 0; i < kChecksPerSlice && goes_on(); ++i) search.run(kSlice / kChecksPerSlice);
    finished = !goes_on();
  });
  if (finished) report(name, view);
}

void Searcher::report(const std::string& name, View& view) {
  const std::size_t max_bytes = stretch(kMaxReportBytes, view.copy.graph().size()) / views_.size();
  const wire::Frame frame =
      report_frame(pack_cliques(name, view.version(), view.search.groups(), max_bytes), 1);
  uplink_.send(frame);
  env_.metrics().add("report_bytes", frame->size());
  env_.metrics().time("search", env_.now() - view.started_at);
  view.stage = tuning_.search_duty > 0 ? Stage::kReported : Stage::kResting;
  const Duration round = tuning_.search_budget + tuning_.report_wait;
  rest_until_ = view.started_at + stretch(round, view.copy.graph().size());
}

void Searcher::search_on(View& view) {
  const Instant start = env_.now();
  count_cpu("search_seconds", [&] {
    view.search.run(start < view.started_at + kLull ? kSliceInLull : kSlice);
    if (!view.search.promising()) view.stage = Stage::kResting;
  });
  const double rest = 1 / std::max(tuning_.search_duty, 0.001) - 1;
  rest_owed_ += std::chrono::duration_cast<Duration>((env_.now() - start) * rest);
  if (rest_owed_ >= kShortestRest) rest_until_ = env_.now() + std::exchange(rest_owed_, 0ns);
}

}  // namespace comove
