#include "roles/searcher/searcher.hpp"

#include <algorithm>
#include <functional>

#include "base/error.hpp"
#include "farm/messages.hpp"

namespace comove {
namespace {

/// Short before the report, so that it leaves on time; longer after it, so that rests are few.
constexpr Work kHurriedSlice = 400'000;
constexpr Work kLeisurelySlice = 2'000'000;

}  // namespace

Searcher::Searcher(Env& env, const Cluster& cluster, const NodeSpec& self)
    : env_(env),
      tuning_(cluster.tuning),
      seeds_(env.entropy()),
      uplink_(
          env, cluster, self,
          {
              .version_held = [this](const std::string& view) { return views_.version_of(view); },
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

void Searcher::take_update(const wire::GraphUpdate& update) {
  View& view = views_.find_or_add(update.view(), tuning_, seeds_());
  view.arrived_at = env_.now();
  view.stage = Stage::kResting;  // As it stays if the update is malformed.
  view.copy.apply(update);
  view.stage = Stage::kArrived;
  env_.metrics().time("searcher_apply", env_.now() - view.arrived_at);
  wake(0ns);
}

void Searcher::take_published(const wire::Cliques& message) {
  View* view = views_.find(message.view());
  if (view == nullptr) return;
  view->published = unpack_cliques(message);
  if (view->stage == Stage::kHurrying || view->stage == Stage::kReported) {
    view->search.prefer(*view->published);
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
  const bool hurried = view.stage != Stage::kReported;
  const Instant start = env_.now();
  view.last_slice = ++slices_;
  advance(name, view);

  const Duration taken = env_.now() - start;
  env_.metrics().add("search_seconds", std::chrono::duration<double>(taken).count());
  if (hurried) return wake(0ns);
  const double rest = 1 / std::max(tuning_.search_duty, 0.001) - 1;
  wake(std::chrono::duration_cast<Duration>(taken * rest));
}

void Searcher::advance(const std::string& name, View& view) {
  RankedSearch& search = view.search;
  if (view.stage == Stage::kArrived) {
    search.begin(view.copy.graph(), view.copy.rules(),
                 view.published ? *view.published : search.groups());
    view.published.reset();
    view.stage = Stage::kHurrying;
  }
  if (view.stage == Stage::kReported) {
    search.run(kLeisurelySlice);
    if (!search.promising()) view.stage = Stage::kResting;
    return;
  }
  search.run(kHurriedSlice);
  if (search.promising() && env_.now() - view.arrived_at < tuning_.search_budget) return;
  const std::size_t max_bytes = kMaxReportBytes / views_.size();
  const wire::Frame report =
      report_frame(pack_cliques(name, view.version(), search.groups(), max_bytes), 1);
  uplink_.send(report);
  env_.metrics().add("report_bytes", report->size());
  env_.metrics().time("search", env_.now() - view.arrived_at);
  view.stage = tuning_.search_duty > 0 ? Stage::kReported : Stage::kResting;
}

}  // namespace comove
