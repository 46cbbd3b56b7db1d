#include "risk/checking/live_market.hpp"

#include <algorithm>
#include <utility>

#include "events/detector.hpp"

namespace comove::risk {
namespace {

/// A start reads this many results of each list view, and there may be a thousand views.
constexpr std::uint32_t kRecentListResults = 16;
/// It has the returns of so many versions before its start, which its last run may have left.
constexpr std::int64_t kRecentHistories = 16;

}  // namespace

LiveMarket::LiveMarket(Env& env, const Cluster& cluster, const std::string& name, Handlers handlers)
    : env_(env),
      handlers_(std::move(handlers)),
      usual_(env, cluster, name, [this] { add_past(); }),
      log_(env, cluster, name, log_handlers(), kMostKept + events::kEventLookbackSteps),
      lists_(env, cluster, name,
             {.on_result = [this](const wire::Result& result) { take(result); },
              .on_rewind = [this] { rewind_lists(); },
              .judges_age = false,
              .can_wait = true},
             kRecentListResults),
      listings_(env, lists_.archive(), [this] { handlers_.on_news(); }) {}

LogFollower::Handlers LiveMarket::log_handlers() {
  LogFollower::Handlers handlers{
      .on_restart =
          [this] {
            tape_ = {};
            moves_ = {};
          },
      .on_step = [this](const wire::Step& step, bool more) { take(step, more); },
      .on_settings =
          [this](const wire::Settings& settings) {
            step_ = std::chrono::seconds{settings.step_s()};
            handlers_.on_news();
          },
      .on_rewind = [this] { rewind(); },
      .judges_age = false,
      .lead_in = kRecentHistories};
  handlers.on_result = [this](const wire::Result& result) { take(result); };
  // With this, groups do not wait for their graph.
  handlers.on_graph = [](const wire::GraphReport&) {};
  return handlers;
}

void LiveMarket::rewind_lists() {
  listings_.forget();
  for (auto& [id, view] : views_) {
    if (view.is_list) view = {.is_list = true};
  }
  handlers_.on_rewind();
}

HistoryPtr LiveMarket::history_at(Version version) const {
  const auto found = std::ranges::lower_bound(histories_, version, {}, &ReturnHistory::version);
  return found != histories_.end() && (*found)->version() == version ? *found : nullptr;
}

bool LiveMarket::awaits_past(Version version) const {
  if (!usual_.is_recalling()) return false;
  const HistoryPtr history = history_at(version);
  return history && !history->past() && history->moves_after(version - 1s).back()->days > 0;
}

void LiveMarket::add_past() {
  const usual::PastPtr past = usual_.past();
  for (HistoryPtr& history : histories_) {
    if (past && !history->past() && count(history->version()) >= past->before()) {
      history = std::make_shared<ReturnHistory>(history->with_past(past));
    }
  }
  handlers_.on_news();
}

void LiveMarket::follow(const std::set<std::string>& lists) {
  const auto is_needless = [&](const auto& each) {
    return each.second.is_list && !lists.contains(each.first);
  };
  for (const auto& each : views_) {
    if (is_needless(each)) lists_.unfollow(each.first);
  }
  std::erase_if(views_, is_needless);
  for (const std::string& id : lists) {
    if (!std::exchange(views_[id].is_list, true)) lists_.follow(id);
  }
}

const std::deque<LiveMarket::Arrival>& LiveMarket::results(const std::string& view) const {
  static const std::deque<Arrival> kNone;
  const auto found = views_.find(view);
  return found != views_.end() ? found->second.results : kNone;
}

void LiveMarket::trim_lists(const std::function<Version(const std::string&)>& needless_until) {
  for (auto& [id, view] : views_) {
    if (!view.is_list) continue;
    const std::int64_t until = count(needless_until(id));
    while (!view.results.empty() && view.results.front().result.version() <= until) {
      view.results.pop_front();
    }
  }
}

void LiveMarket::take(const wire::Step& step, bool more) {
  tape_.set_past(usual_.add(step));
  tape_.absorb(step);
  moves_.take(step);
  const Version version = to_version(step.version());
  const bool is_lead_in = !has_filled_ && version + kRecentHistories * step_ < log_.newest();
  if (more && (!tape_.is_whole() || is_lead_in || (newest() && version <= newest()->version())))
    return;
  has_filled_ |= !more || version + step_ >= log_.newest();
  histories_.push_back(std::make_shared<ReturnHistory>(tape_, newest().get(), moves_));
  if (histories_.size() > kMostKept) histories_.pop_front();
  add_past();
}

void LiveMarket::take(const wire::Result& result) {
  // A result states all that its events need but this.
  wire::Settings settings;
  settings.set_step_s(result.step_s());
  View& view = views_[result.view()];
  if (!view.is_list) newest_result_ = std::max(newest_result_, to_version(result.version()));
  view.results.push_back({result, view.recent.add(result, settings).events, env_.now()});
  if (view.results.size() > kMostKept) view.results.pop_front();
  handlers_.on_news();
}

void LiveMarket::rewind() {
  tape_ = {};
  moves_ = {};
  usual_.forget();
  histories_.clear();
  has_filled_ = false;
  newest_result_ = {};
  listings_.forget();
  for (auto& [id, view] : views_) view = {.is_list = view.is_list};
  lists_.start_afresh();
  handlers_.on_rewind();
}

}  // namespace comove::risk
