#include "roles/judge/judged_view.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "farm/messages.hpp"
#include "farm/schedule.hpp"
#include "wire/result.hpp"

namespace comove {
namespace {

/// Of the windows that wait for their graphs. Beyond this the oldest is dropped.
constexpr std::size_t kMaxOpen = wire::kMaxInTurnAhead + 8;
/// A long run of steps that were sealed late, and come this close together, is a backlog.
constexpr Duration kBacklogPace = 300ms;
/// A step that is this much later than the last one was has probably waited for an election.
constexpr Duration kOverdue = 15ms;

}  // namespace

JudgedView::Rear::Rear(const Services& services, StripeFeed& feed)
    : graphs(feed),
      round(services.front.tuning.stripes, services.front.env.entropy(),
            services.rear_background.crew()),
      reports(services.front.env.metrics()),
      lane(services.rear_background.make_lane()) {}

JudgedView::JudgedView(const Services& services, std::string name, const ResultPtr& committed)
    : services_(services),
      env_(services.front.env),
      name_(std::move(name)),
      proposals_(env_, [this](const wire::Result& result) { services_.log.propose(result); }),
      front_(services.front, [this] { advance(); }) {
  if (committed) take_result(committed);
}

Duration JudgedView::wait_for_graph() const {
  return waiting_since_ ? env_.now() - *waiting_since_ : 0s;
}

void JudgedView::use_graphs(StripeFeed* graphs) {
  if (graphs == nullptr) return rear_.reset();
  if (!rear_) rear_.emplace(services_, *graphs);
}

void JudgedView::take_window(WindowPtr window) {
  const Instant now = env_.now();
  // What the steps before the first were like is not known.
  if (!newest_.window) hurried_steps_ = kMaxBehind;
  const bool is_hurried = is_sealed_late(window->step()) &&
                          (!newest_.window || now - newest_.arrived_at < kBacklogPace);
  hurried_steps_ = is_hurried ? hurried_steps_ + 1 : 0;
  const Version version = window->version();
  const bool is_overdue =
      newest_.window && now - newest_.arrived_at > version - newest_.window->version() + kOverdue;
  open_[version] = newest_ = {std::move(window), now, is_overdue};
  if (open_.size() > kMaxOpen) open_.erase(open_.begin());
  if (!waiting_since_) waiting_since_ = now;
  is_front_informed_ = false;
}

void JudgedView::take_result(const ResultPtr& result) {
  proposals_.note_committed(result);
  untold_ = result;
  others_took_ = result->chosen_at_ns() == chosen_at_ns_
                     ? 0s
                     : to_time(result->chosen_at_ns()) - to_time(result->sealed_at_ns());
  is_front_informed_ = false;
  const Version version = to_version(result->version());
  if (!result->graph_pending()) return take_final(version);
  unchecked_[version] = result;
  if (unchecked_.size() > wire::kMaxPendingGraphs) unchecked_.erase(unchecked_.begin());
}

void JudgedView::take_final(Version version) {
  unchecked_.erase(unchecked_.begin(), unchecked_.upper_bound(version));
}

void JudgedView::take_report(const std::string& relay, const wire::Cliques& report) {
  if (rear_) rear_->reports.add(relay, report);
}

/// Each graph's leads are taken from one senior, since every change has the front prepare again.
void JudgedView::take_leads(std::size_t senior, const wire::Cliques& leads) {
  const Version version = to_version(leads.version());
  // Those of a version that has not come may be of a log that has since gone back.
  if (version > newest_.window->version() || version < leads_.version) return;
  if (version == leads_.version && senior != leads_.senior) return;
  Tally tally = Tally::claimed_by(leads);
  // A graph whose version has no result may yet be needed, if this judge gets a rear.
  const Version done = std::min(version, proposals_.committed());
  if (!open_.empty() && open_.begin()->first <= done) note_graph(done);
  set_leads({std::move(tally.cliques), version, tally.searchers, senior});
}

void JudgedView::advance() {
  advance_front();
  if (rear_) advance_rear();
}

/// Most versions of a backlog get no graph. Those that do get results, as long as any graphs come.
bool JudgedView::is_history(const Window& window) const {
  return window.step().in_turn() ||
         (hurried_steps_ > kMaxBehind && env_.now() < newest_.arrived_at + kBacklogPace &&
          wait_for_graph() < kUnaidedAfter);
}

void JudgedView::note_graph(Version version) {
  open_.erase(open_.begin(), open_.upper_bound(version));
  waiting_since_ = open_.empty() ? std::nullopt : std::optional(env_.now());
}

void JudgedView::set_leads(Leads leads) {
  if (leads.cliques != leads_.cliques) is_front_informed_ = false;
  leads_ = std::move(leads);
}

void JudgedView::add_draft(wire::Result draft, const ResultPtr& followed, const Window& window,
                           std::uint32_t searchers) {
  draft.set_searchers(searchers);
  chosen_at_ns_ = count(env_.wall_clock());
  draft.set_chosen_at_ns(chosen_at_ns_);
  proposals_.drop_until(services_.log.closed_until(name_));
  proposals_.add(std::move(draft), to_version(window.step().previous()), followed);
  if (window.step().in_turn()) return;
  searchers_heard_ = searchers;
  env_.metrics().set("searchers_heard", searchers);
}

void JudgedView::advance_front() {
  if (rear_ && rear_->state == Rear::State::kDeciding) return;
  const auto undecided = open_.upper_bound(version());
  const std::size_t behind = std::distance(undecided, open_.end());
  if (behind == 0) return prepare();
  if (!front_.make_way()) return;
  const Open& next = behind > kMaxBehind ? newest_ : undecided->second;
  if (next.window->step().in_turn()) return;
  if (is_history(*next.window) && !has_waited(newest_.arrived_at + kBacklogPace)) return;
  Duty duty = services_.panel.duty();
  // The first judge may be lost with its leader, and the new leader's may have prepared nothing.
  if (duty == Duty::kSpare && undecided->second.is_overdue) duty = Duty::kFirst;
  if (!has_waited(undecided->second.arrived_at + patience(duty))) return;
  if (behind > kMaxBehind) env_.metrics().add("versions_jumped", behind - 1);
  choose(next.window, duty);
}

Duration JudgedView::patience(Duty duty) const {
  if (duty == Duty::kFirst) return 0s;
  const Duration least = duty == Duty::kSpare ? kSparePatience : kStandbyPatience;
  return std::clamp(2 * others_took_, least, 3 * least);
}

bool JudgedView::has_waited(Instant until) {
  if (env_.now() >= until) return true;
  front_timer_ = env_.after(until - env_.now(), [this] { advance(); });
  return false;
}

void JudgedView::choose(const WindowPtr& window, Duty duty) {
  const bool follows_leads = leads_.version == to_version(window->step().previous());
  const std::uint32_t searchers = follows_leads ? leads_.searchers : 0;
  const bool unaided = wait_for_graph() >= kUnaidedAfter;
  const Front::Urgency urgency = duty != Duty::kFirst ? Front::Urgency::kSpare
                                 : window->settings().views_size() > 1
                                     ? Front::Urgency::kFirst
                                     : Front::Urgency::kFirstAndOnly;
  const ResultPtr previous = proposals_.newest();
  front_.choose({window, previous, leads_.cliques}, urgency, [=, this](wire::Result draft) {
    draft.set_unaided(unaided);
    add_draft(std::move(draft), previous, *window, searchers);
    services_.panel.note_draft();
  });
}

/// Once the last result is known, the front gets ready to start from it.
void JudgedView::prepare() {
  const WindowPtr& last = newest_.window;
  if (is_front_informed_ || !front_.is_idle() || proposals_.committed() != last->version()) return;
  is_front_informed_ = true;
  const Front::Basis basis{last, proposals_.newest(), leads_.cliques};
  if (services_.panel.duty() == Duty::kStandby || is_history(*last)) return front_.stand_by(basis);
  front_.prepare(basis, newest_.arrived_at + wire::step_of(last->settings()));
}

/// What a result or a screen waits for comes first, and the farm's reports last.
void JudgedView::advance_rear() {
  if (rear_->state != Rear::State::kIdle) return;
  const Round& round = rear_->round;
  const bool is_moved = round.stage() == Round::Stage::kMoved;
  if (is_moved && round.version() > version()) {
    if (front_.make_way()) decide();
    return;
  }
  const bool has_graph = round.stage() != Round::Stage::kNoGraph;
  if (has_graph) {
    if (auto due = unchecked_.extract(round.version())) return check(due.mapped());
  }
  if (const std::optional<GraphName> graph = next_graph()) return move(*graph);
  if (untold_) return tell_farm();
  if (!has_graph) return;
  if (is_moved) return survey();
  if (std::optional<Tally> report = rear_->reports.next()) hear(std::move(*report));
}

/// The version to go to, among those that have both their window and their graph.
std::optional<GraphName> JudgedView::next_graph() {
  std::vector<GraphName> ready = rear_->graphs.complete(name_);
  std::erase_if(ready, [&](GraphName graph) {
    const auto open = open_.find(graph.version);
    return open == open_.end() || open->second.window->id() != graph.window_id;
  });
  if (ready.empty()) return std::nullopt;

  const Version committed = proposals_.committed();
  const auto due = std::ranges::find_if(ready, [&](GraphName graph) {
    return graph.version > committed || unchecked_.contains(graph.version);
  });
  const std::size_t behind = ready.end() - due;
  // History that is to be browsed goes in turn, and at the pace at which the log takes results.
  const bool in_turn = newest_.window->step().in_turn();
  const bool jumps = behind > kMaxBehind && !in_turn;
  const GraphName graph = behind == 0 || jumps ? ready.back() : *due;
  if (graph.version > committed) {
    // A draft of the front's is checked once it is known whose result the log took.
    if (graph.version <= version() || !is_history(*open_.at(graph.version).window)) {
      return std::nullopt;
    }
    if (in_turn && proposals_.size() == Proposals::kMaxDrafts) return std::nullopt;
  }
  if (jumps) env_.metrics().add("versions_jumped", behind - 1);
  return graph;
}

void JudgedView::tell_farm() {
  const auto groups = std::make_shared<wire::Cliques>();
  post_to_rear(
      [groups, result = std::exchange(untold_, nullptr), window = newest_.window] {
        *groups = pack_cliques(result->view(), to_version(result->version()),
                               groups_of(*result, window->symbols()));
      },
      [this, groups] {
        services_.relays.broadcast(published_frame(std::move(*groups), env_.now()));
      });
}

void JudgedView::move(GraphName graph) {
  const Instant start = env_.now();
  const WindowPtr window = open_.at(graph.version).window;
  note_graph(graph.version);
  rear_->searchers_before = rear_->reports.move_to(graph.version);
  const auto update = std::make_shared<wire::GraphUpdate>(rear_->graphs.take(name_, graph));
  const auto failure = std::make_shared<std::optional<Error>>();
  post_to_rear(
      [=, &round = rear_->round, previous = proposals_.newest()] {
        try {
          round.move_to(window, *update, *previous);
        } catch (const Error& error) {
          failure->emplace(error);
        }
      },
      [=, this] {
        env_.metrics().time("judge_apply", env_.now() - start);
        rear_->graph_at = env_.wall_clock();
        if (!*failure) return;
        spdlog::warn("view {}: {}; starting again from snapshots", name_, (*failure)->what());
        rear_->graphs.restart(name_);
      });
}

/// If another judge is first meanwhile, the draft goes no further.
void JudgedView::decide() {
  Round& round = rear_->round;
  // The farm cannot keep up with history, which is searched as a replay would.
  const bool in_turn = round.window().step().in_turn();
  const Work work = in_turn ? Round::work_alone(round.window())
                            : judge_work(services_.front.tuning, round.window().instruments());
  const Instant start = env_.now();
  const auto draft = std::make_shared<wire::Result>();
  const ResultPtr previous = proposals_.newest();
  post_to_rear(
      [=, &round, &drafter = front_.drafter()] { *draft = round.decide(work, previous, drafter); },
      [=, this, &round] {
        draft->set_graph_at_ns(count(rear_->graph_at));
        add_draft(std::move(*draft), previous, round.window(),
                  in_turn ? 1 : rear_->searchers_before);
        env_.metrics().time("choose", env_.now() - start);
        take_own_leads();
      });
  rear_->state = Rear::State::kDeciding;
}

void JudgedView::check(const ResultPtr& result) {
  const auto report = std::make_shared<wire::GraphReport>();
  post_to_rear([=, &round = rear_->round] { *report = round.check(*result); },
               [=, this] {
                 if (!report->disputed().empty()) {
                   spdlog::error("view {}: the graph of version {} disagrees with {} of its groups",
                                 name_, report->version(), report->disputed_size());
                 }
                 report->set_graph_at_ns(count(rear_->graph_at));
                 services_.log.propose(*report);
               });
}

void JudgedView::survey() {
  Round& round = rear_->round;
  const Work work = judge_work(services_.front.tuning, round.window().instruments());
  post_to_rear([work, &round] { round.survey(work); }, [this] { take_own_leads(); });
}

void JudgedView::hear(Tally report) {
  const auto dropped = std::make_shared<std::size_t>();
  post_to_rear(
      [dropped, &round = rear_->round, cliques = std::move(report.cliques)]() mutable {
        *dropped = round.offer(std::move(cliques));
      },
      [=, this] {
        env_.metrics().add("false_cliques", *dropped);
        take_own_leads();
      });
}

void JudgedView::post_to_rear(std::function<void()> work, std::function<void()> done) {
  rear_->state = Rear::State::kWorking;
  rear_->lane->post(std::move(work), [this, done = std::move(done)] {
    done();
    rear_->state = Rear::State::kIdle;
    advance();
  });
}

void JudgedView::take_own_leads() {
  const Version version = rear_->round.version();
  set_leads({rear_->round.leads(), version, rear_->reports.heard_on(version)});
  share_leads();
}

void JudgedView::share_leads() {
  if (!rear_ || !services_.panel.has_juniors()) return;
  services_.panel.share_leads(pack_cliques(name_, leads_.version, leads_.cliques),
                              leads_.searchers);
}

}  // namespace comove
