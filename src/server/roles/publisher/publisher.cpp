#include "roles/publisher/publisher.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "events/detector.hpp"
#include "screen/encode.hpp"
#include "wire/result.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using publisher::Channel;
using publisher::Form;
using publisher::Moment;

/// How soon screens hear that we have gone stale.
constexpr Duration kTickPeriod = 100ms;
/// How far `after` may lead cluster time. Clocks that jump stay well within it.
constexpr Duration kMaxAfterLead = 1h;
/// A publisher that starts reads the results that it keeps, and those that their events depend on.
constexpr std::uint32_t kResultsAtStart = Channel::kKeptResults + events::kEventLookbackSteps;
constexpr std::size_t kKeptOutlines = Publisher::kOutlineSteps + 2 * events::kEventLookbackSteps;

}  // namespace

Publisher::Publisher(Env& env, const Cluster& cluster, const NodeSpec& spec)
    : env_(env),
      cluster_id_(cluster.id),
      screens_(env),
      clock_(env, cluster.addresses(RoleKind::kGateway),
             cluster.hello(spec.name, wire::Hello::CLOCK)),
      follower_(env, cluster, spec.name,
                {.on_result = [this](const wire::Result& result) { publish(result); },
                 .on_graph = [this](const wire::GraphReport& report) { publish(report); },
                 .on_settings = [this](const wire::Settings& settings) { apply(settings); },
                 .on_rewind = [this] { rewind(); },
                 .judges_age = false},
                kResultsAtStart),
      timer_(env.every(kTickPeriod, [this] { tick(); })) {}

std::shared_ptr<Publisher::Topic> Publisher::find(const std::string& view) const {
  const auto found = topics_.find(view);
  return found != topics_.end() ? found->second : nullptr;
}

std::shared_ptr<Publisher::Subscription> Publisher::subscribe(const std::string& view,
                                                              std::optional<Version> after,
                                                              std::function<void()> wake) {
  const std::optional<UnixNanos> latest = clock_.latest();
  if (after && latest &&
      *after > std::chrono::ceil<std::chrono::seconds>(*latest + kMaxAfterLead)) {
    throw Error("after={} is in the future; a version is a Unix time in seconds", count(*after));
  }
  auto subscription = std::make_shared<Subscription>(*this, view, after, std::move(wake));
  screens_.add(subscription);
  return subscription;
}

Publisher::Latest Publisher::latest(const std::string& view, Form form) const {
  const std::shared_ptr<const Topic> topic = find(view);
  const Moment now = moment();
  if (!topic || !topic->channel.is_current(now, form)) {
    const Version last = topic ? topic->channel.newest_shown(form) : Version{};
    return {.stale = true, .json = screen::stale_json(last, stale_reason(topic.get(), form))};
  }
  Channel::Cursor cursor{.form = form};
  topic->channel.join(cursor);
  return {.json = topic->channel.next(cursor, *now.latest)->text()};
}

Version Publisher::newest_whole(const std::string& view) const {
  const auto topic = find(view);
  if (!topic) return {};
  const Channel& channel = topic->channel;
  const bool waits = channel.newest() == channel.newest_shown(Form::kGroupsFirst);
  return waits ? channel.newest_shown(Form::kWhole) : channel.newest();
}

const events::Lineage* Publisher::ending(const std::string& view) const {
  const auto found = endings_.find(view);
  return found == endings_.end() ? nullptr : &found->second;
}

Version Publisher::newest(const std::string& view) const {
  const auto topic = find(view);
  return topic ? topic->channel.newest() : Version{};
}

bool Publisher::is_current(const std::string& view) const {
  const auto topic = find(view);
  return topic && topic->channel.is_current(moment(), Form::kGroupsFirst);
}

bool Publisher::is_live(const std::string& view) const {
  const std::optional<UnixNanos> latest = clock_.latest();
  return latest && is_current(view) &&
         *latest - newest(view) <= wire::step_of(*settings_) + screen::kLateAfter;
}

events::Recent* Publisher::recent(const std::string& view) {
  const auto topic = find(view);
  return topic ? &topic->recent : nullptr;
}

std::string_view Publisher::stale_reason(const Topic* topic, Form form) const {
  if (!has_quorum()) {
    return "no quorum";
  }
  if (topic == nullptr && settings_) {
    return "view not in force";
  }
  if (topic == nullptr || topic->channel.newest() == Version{}) {
    return "no result yet";
  }
  const Channel& channel = topic->channel;
  const Moment now = moment();
  if (!channel.is_flowing(now, Form::kGroupsFirst)) return "no new version";
  if (!channel.is_current(now, Form::kGroupsFirst)) return "no quotes";
  if (channel.lacks_graph(now)) return "no graph";
  return channel.newest_shown(form) == Version{} ? "no result yet" : "no new version";
}

std::string Publisher::trouble() const {
  if (!settings_) {
    return std::string{stale_reason(nullptr, Form::kWhole)};
  }
  std::map<std::string_view, std::vector<std::string_view>> views_by_reason;
  for (const auto& [view, topic] : topics_) {
    if (!topic->channel.is_current(moment())) {
      views_by_reason[stale_reason(topic.get(), Form::kWhole)].push_back(view);
    }
  }
  std::vector<std::string> parts;
  parts.reserve(views_by_reason.size());
  for (const auto& [reason, views] : views_by_reason) {
    parts.push_back(views.size() == topics_.size()
                        ? std::string{reason}
                        : fmt::format("{} for {}", reason, fmt::join(views, ", ")));
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

void Publisher::apply(const wire::Settings& settings) {
  const bool is_first = settings_changes_++ == 0;
  settings_ = settings;
  endings_.clear();
  for (const wire::Result& ending : follower_.endings()) {
    endings_[ending.view()] = events::Lineage::of(ending);
  }
  for (const auto& [view, topic] : topics_) {
    topic->in_force = wire::find_view(settings, view) != nullptr;
  }
  std::erase_if(topics_, [](const auto& entry) { return !entry.second->in_force; });
  for (const wire::View& view : settings.views()) {
    if (!topics_.contains(view.name())) {
      topics_[view.name()] = std::make_shared<Topic>(
          Topic{Channel{wire::step_of(settings)}, events::Recent{kKeptOutlines}});
      // If the view was in force before, a screen may still be owed its last results.
      follower_.repeat_results(view.name());
    }
  }
  screens_.for_each([&](publisher::Dispatcher::Screen& each) {
    auto& screen = static_cast<Subscription&>(each);
    screen.attach();
    screen.unfounded_ = is_first && !screen.topic_;
  });
  screens_.wake_idle();
}

/// Screens keep their places, so none is shown a version twice, whatever the log now makes of it.
void Publisher::rewind() {
  ++rewinds_;
  settings_.reset();
  topics_.clear();
  endings_.clear();
  screens_.for_each([](auto& screen) { static_cast<Subscription&>(screen).topic_.reset(); });
  screens_.wake_idle();
}

void Publisher::publish(const wire::Result& result) {
  const std::shared_ptr<Topic> topic = find(result.view());
  if (!topic || to_version(result.version()) <= topic->channel.newest()) {
    return;
  }
  topic->channel.add(result, moment(), topic->recent.add(result, *settings_).events);
  topic->unaided = result.unaided();
  announce(result.view(), true, !result.graph_pending());
  if (const Moment now = moment(); topic->channel.is_current(now, Form::kGroupsFirst)) {
    env_.metrics().time("publish", *now.latest - to_time(result.decided_at_ns()));
    env_.metrics().time("close_to_screens", *now.latest - to_version(result.version()));
  }
  // The old results that a publisher reads as it starts were counted when they were new.
  if (!result.graph_pending() && topic->channel.is_flowing(moment(), Form::kGroupsFirst)) {
    count_graph(wire::report_of(result), *topic);
  }
}

void Publisher::publish(const wire::GraphReport& report) {
  const std::shared_ptr<Topic> topic = find(report.view());
  if (!topic) return;
  topic->channel.add(report, moment());
  announce(report.view(), false, true);
  count_graph(report, *topic);
}

void Publisher::announce(const std::string& view, bool has_groups, bool has_graph) {
  using enum publisher::Dispatcher::Turn;
  screens_.announce([&](const publisher::Dispatcher::Screen& each) {
    const auto& screen = static_cast<const Subscription&>(each);
    const bool wants_whole = screen.cursor_.form == Form::kWhole;
    if (screen.view_ != view || (wants_whole && !has_graph)) return kNoNews;
    if (wants_whole || has_groups) return screen.spare_ ? kSecondCopy : kNow;
    return screen.spare_ ? kSecondGraph : kGraph;
  });
}

void Publisher::count_graph(const wire::GraphReport& report, const Topic& topic) {
  if (report.missing()) return env_.metrics().add("missing_graphs", 1);
  if (!report.disputed().empty()) {
    spdlog::error("version {} of view {}: the whole graph disputes the groups {}", report.version(),
                  report.view(), fmt::join(report.disputed(), ", "));
    env_.metrics().add("disputed_groups", report.disputed_size());
  }
  if (const Moment now = moment(); topic.channel.is_current(now)) {
    env_.metrics().time("close_to_whole", *now.latest - to_version(report.version()));
  }
}

void Publisher::tick() {
  screens_.wake_idle();
  const std::string now = trouble();
  if (std::exchange(logged_trouble_, now) != now) {
    now.empty() ? spdlog::info("serving results") : spdlog::warn("stale: {}", now);
  }
  if (const auto late = late_results_.exchange(0)) env_.metrics().add("late_results", late);
  if (const auto skips = skip_notices_.exchange(0)) env_.metrics().add("skip_notices", skips);
  env_.metrics().set("screens", static_cast<double>(screens_.size()));
  env_.metrics().set("stale", now.empty() ? 0 : 1);
  const bool unaided = std::ranges::any_of(topics_, [this](const auto& entry) {
    return entry.second->unaided && is_current(entry.first);
  });
  env_.metrics().set("unaided", unaided ? 1 : 0);
}

void Publisher::accept(std::unique_ptr<Link>&& /*link*/, const wire::Hello& /*hello*/) {
  throw Error("a publisher serves screens on its HTTP port, and nothing on this one");
}

void Publisher::describe(wire::NodeStatus& status) const {
  const std::string now = trouble();
  status.set_ready(now.empty());
  const bool has_groups = settings_ && std::ranges::all_of(topics_, [this](const auto& entry) {
                            return is_current(entry.first);
                          });
  const char* const state = has_groups ? "groups only" : "stale";
  status.set_state(now.empty() ? "ready" : state);
  status.set_version(settings_ ? count(newest(settings_->views(0).name())) : 0);
  status.set_detail(fmt::format("{} screens{}{}", screens_.size(), now.empty() ? "" : "; ", now));
  follower_.describe_objection(status);
}

}  // namespace comove
