#include "roles/judge/judge.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "base/memory.hpp"

namespace comove {
namespace {

/// More threads than this find too few tasks.
constexpr unsigned kMaxHands = 8;

/// After a step, the tape gets ready for the next once no result can be waiting for this thread.
constexpr Duration kTapeDelay = 500ms;

}  // namespace

Judge::Judge(Env& env, const Cluster& cluster, const NodeSpec& self, const ArenaLimits& limits)
    : env_(env),
      cluster_(cluster),
      self_(self),
      limits_(limits),
      crew_(std::min(env.cores(), kMaxHands)),
      front_background_(env.make_background("prepare", crew_.hands(), Background::Need::kTimely)),
      rear_background_(env.make_background("rear", crew_.hands(), Background::Need::kTimely)),
      relays_(env, {.on_message = std::bind_front(&Judge::take_farm_report, this),
                    .on_leave = [](const std::string& /*relay*/) {}}),
      panel_(env, cluster, self,
             {.on_leads = std::bind_front(&Judge::take_leads, this),
              .on_review = [this] { review(); },
              .is_connected = [this] { return log_.is_connected(); }}),
      log_(env, cluster, self.name,
           {
               .on_restart = [this] { steps_ = {}; },
               .on_step = std::bind_front(&Judge::take_step, this),
               .on_result = std::bind_front(&Judge::take_result, this),
               .on_graph = std::bind_front(&Judge::take_graph_report, this),
               .on_rewind = [this] { drop_everything(); },
               .takes_steps_ahead = true,
               .on_overtaken = [this] { go_first(); },
           }) {
  fit_rears();
}

void Judge::accept(std::unique_ptr<Link>&& link, const wire::Hello& hello) {
  if (hello.purpose() != wire::Hello::REPORT) throw Error("a judge takes only reports");
  if (panel_.is_judge(hello.name())) return panel_.admit(std::move(link), hello.name());
  relays_.admit(std::move(link), hello.name());
}

void Judge::describe(wire::NodeStatus& status) const {
  std::string state = !log_.is_connected()              ? "no gateway"
                      : feed_ && !feed_->is_connected() ? "stripe missing"
                                                        : "ready";
  std::uint32_t searchers = 0;
  std::string stalls;
  for (const auto& [name, view] : views_) {
    searchers = std::max(searchers, view.searchers_heard());
    if (view.wait_for_graph() < kStallLimit) continue;
    if (state == "ready") state = "view stalled";
    stalls += fmt::format("; no graph for view {}", name);
  }
  status.set_ready(state == "ready");
  status.set_state(state);
  status.set_version(count(views_.newest()));
  status.set_detail(fmt::format("{} relays, {} searchers heard{}{}", relays_.size(), searchers,
                                feed_ ? "" : "; other judges hold the graph", stalls));
  log_.describe_objection(status);
}

JudgedView::Services Judge::services() {
  return {.front = {env_, cluster_.tuning, limits_, crew_, *front_background_},
          .rear_background = *rear_background_,
          .log = log_,
          .relays = relays_,
          .panel = panel_};
}

void Judge::take_step(const wire::Step& step, bool more) {
  const auto windows = steps_.push(step, more);
  if (windows.empty()) return;
  tape_timer_ = env_.after(kTapeDelay, [this] { steps_.prepare(); });
  std::vector<std::string> names;
  for (const WindowPtr& window : windows) names.push_back(window->view().name());
  views_.keep_only(names);
  log_.withdraw_all_but(names);
  panel_.note_step(log_.is_ahead());
  for (const WindowPtr& window : windows) {
    const std::string& name = window->view().name();
    JudgedView& view = views_.find_or_add(name, services(), name, committed_[name]);
    view.use_graphs(feed_ ? &*feed_ : nullptr);
    view.take_window(window);
    if (!more || step.in_turn()) view.advance();
  }
}

void Judge::go_first() {
  panel_.note_first(true);
  for (auto& [name, view] : views_) view.advance();
}

void Judge::take_result(const wire::Result& result) {
  const ResultPtr& shared = committed_[result.view()] = std::make_shared<wire::Result>(result);
  if (JudgedView* view = views_.find(result.view())) view->take_result(shared);
  advance(result.view());
}

void Judge::take_graph_report(const wire::GraphReport& report) {
  if (JudgedView* view = views_.find(report.view())) view->take_final(to_version(report.version()));
}

void Judge::take_farm_report(const std::string& relay, const wire::FarmMessage& message) {
  if (!message.has_report()) throw Error("expected a report");
  const wire::Cliques& report = message.report();
  if (JudgedView* view = views_.find(report.view())) view->take_report(relay, report);
  advance(report.view());
}

void Judge::take_leads(std::size_t senior, const wire::Cliques& leads) {
  if (JudgedView* view = views_.find(leads.view())) view->take_leads(senior, leads);
  advance(leads.view());
}

/// Leads are repeated for a judge that has only just come to want them.
void Judge::review() {
  fit_rears();
  for (auto& [name, view] : views_) view.share_leads();
}

void Judge::fit_rears() {
  if (panel_.keeps_rear() == feed_.has_value()) return;
  for (auto& [name, view] : views_) view.use_graphs(nullptr);
  feed_.reset();
  if (!panel_.keeps_rear()) {
    spdlog::info("two other judges hold the whole graph");
    return release_free_memory();
  }
  feed_.emplace(env_, cluster_, self_, Assembly::Check::kWhenApplied,
                std::bind_front(&Judge::advance, this));
  for (auto& [name, view] : views_) view.use_graphs(&*feed_);
}

void Judge::drop_everything() {
  steps_ = {};
  committed_.clear();
  views_.clear();
}

void Judge::advance(const std::string& name) {
  if (JudgedView* view = views_.find(name)) view->advance();
}

}  // namespace comove
