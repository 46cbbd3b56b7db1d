#include "roles/publisher/publisher.hpp"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "events/detector.hpp"
#include "screen/encode.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using publisher::Channel;
using publisher::Moment;

/// How soon screens hear that we have gone stale.
constexpr Duration kTickPeriod = 100ms;
/// A publisher can write faster than a network carries small packets away. So spare connections are
/// written to at this pace, and only once the others have had as long. Otherwise their copies would
/// double the burst in the machine's queue, which the cluster's own traffic shares.
constexpr Duration kNetworkTimePerScreen = 50us;
constexpr int kSparesAtOnce = 20;
/// A write with TLS takes about 20 us, so this many threads write as fast as a network carries.
constexpr unsigned kMaxWriters = 4;
constexpr std::size_t kScreensPerTask = 16;
/// How far `after` may lead cluster time. Clocks that jump stay well within it.
constexpr Duration kMaxAfterLead = 1h;
/// A publisher that starts reads the results that it keeps, and those that their events depend on.
constexpr std::uint32_t kResultsAtStart = Channel::kKeptResults + events::kEventLookbackSteps;
constexpr std::size_t kKeptOutlines = Publisher::kOutlineSteps + 2 * events::kEventLookbackSteps;

}  // namespace

Publisher::Publisher(Env& env, const Cluster& cluster, const NodeSpec& spec)
    : env_(env),
      cluster_id_(cluster.id),
      writers_(std::min(env.cores(), kMaxWriters)),
      clock_(env, cluster.addresses(RoleKind::kGateway),
             cluster.hello(spec.name, wire::Hello::CLOCK)),
      follower_(env, cluster, spec.name,
                {.on_result = [this](const wire::Result& result) { publish(result); },
                 .on_settings = [this](const wire::Settings& settings) { apply(settings); },
                 .on_rewind = [this] { rewind(); }},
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
  screens_.push_back(subscription);
  return subscription;
}

Publisher::Latest Publisher::latest(const std::string& view) const {
  const std::shared_ptr<const Topic> topic = find(view);
  const Moment now = moment();
  if (!topic || !topic->channel.is_current(now)) {
    const Version last = topic ? topic->channel.newest_shown() : Version{};
    return {.stale = true, .json = screen::stale_json(last, stale_reason(topic.get()))};
  }
  Channel::Cursor cursor = topic->channel.join({});
  return {.json = topic->channel.next(cursor, *now.latest)->text()};
}

Version Publisher::newest(const std::string& view) const {
  const auto topic = find(view);
  return topic ? topic->channel.newest() : Version{};
}

bool Publisher::is_current(const std::string& view) const {
  const auto topic = find(view);
  return topic && topic->channel.is_current(moment());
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

std::string_view Publisher::stale_reason(const Topic* topic) const {
  if (!has_quorum()) {
    return "no quorum";
  }
  if (topic == nullptr && settings_) {
    return "view not in force";
  }
  if (topic == nullptr || topic->channel.newest() == Version{}) {
    return "no result yet";
  }
  return topic->channel.is_flowing(moment()) ? "no quotes" : "no new version";
}

std::string Publisher::trouble() const {
  if (!settings_) {
    return std::string{stale_reason(nullptr)};
  }
  std::map<std::string_view, std::vector<std::string_view>> views_by_reason;
  for (const auto& [view, topic] : topics_) {
    if (!topic->channel.is_current(moment())) {
      views_by_reason[stale_reason(topic.get())].push_back(view);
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
  std::erase_if(topics_, [&](const auto& entry) {
    return wire::find_view(settings, entry.first) == nullptr;
  });
  for (const wire::View& view : settings.views()) {
    if (!topics_.contains(view.name())) {
      topics_[view.name()] = std::make_shared<Topic>(
          Topic{Channel{wire::step_of(settings)}, events::Recent{kKeptOutlines}});
      // If the view was in force before, a screen may still be owed its last results.
      follower_.repeat_results(view.name());
    }
  }
  for (const auto& each : screens_) {
    if (const auto screen = each.lock()) {
      screen->unfounded_ = !screen->attach() && is_first;
    }
  }
  wake();
}

/// Screens keep their places, so none is shown a version twice, whatever the log now makes of it.
void Publisher::rewind() {
  ++rewinds_;
  settings_.reset();
  topics_.clear();
  wake();
}

void Publisher::publish(const wire::Result& result) {
  const std::shared_ptr<Topic> topic = find(result.view());
  if (!topic || to_version(result.version()) <= topic->channel.newest()) {
    return;
  }
  topic->channel.add(result, moment(), topic->recent.add(result, *settings_).events);
  announce(result.view());
  if (const Moment now = moment(); topic->channel.is_current(now)) {
    env_.metrics().time("publish", *now.latest - to_time(result.decided_at_ns()));
    env_.metrics().time("close_to_screens", *now.latest - to_version(result.version()));
  }
}

void Publisher::wake() {
  for (const auto& each : screens_) {
    const auto screen = each.lock();
    if (screen && !screen->waiting_) screen->wake_();
  }
}

void Publisher::announce(std::string_view view) {
  std::vector<std::shared_ptr<Subscription>> first;
  for (const auto& each : screens_) {
    auto screen = each.lock();
    if (!screen || screen->view_ != view) continue;
    if (!screen->spare_) {
      first.push_back(std::move(screen));
    } else if (!std::exchange(screen->waiting_, true)) {
      waiting_spares_.push_back(screen);
    }
  }
  writers_.for_each((first.size() + kScreensPerTask - 1) / kScreensPerTask, [&](std::size_t task) {
    const std::size_t end = std::min(first.size(), (task + 1) * kScreensPerTask);
    for (std::size_t index = task * kScreensPerTask; index < end; ++index) {
      first[index]->wake_();
    }
  });
  if (!spare_timer_ && !waiting_spares_.empty()) {
    spare_timer_ =
        env_.after(std::ssize(first) * kNetworkTimePerScreen, [this] { wake_some_spares(); });
  }
}

void Publisher::wake_some_spares() {
  for (int turn = 0; turn < kSparesAtOnce && !waiting_spares_.empty(); ++turn) {
    const auto screen = waiting_spares_.front().lock();
    waiting_spares_.pop_front();
    if (screen) {
      screen->waiting_ = false;
      screen->wake_();
    }
  }
  spare_timer_ = waiting_spares_.empty() ? nullptr
                                         : env_.after(kSparesAtOnce * kNetworkTimePerScreen,
                                                      [this] { wake_some_spares(); });
}

void Publisher::tick() {
  std::erase_if(screens_, [](const auto& screen) { return screen.expired(); });
  wake();
  const std::string now = trouble();
  if (std::exchange(logged_trouble_, now) != now) {
    now.empty() ? spdlog::info("serving results") : spdlog::warn("stale: {}", now);
  }
  if (const auto late = late_results_.exchange(0)) env_.metrics().add("late_results", late);
  if (const auto skips = skip_notices_.exchange(0)) env_.metrics().add("skip_notices", skips);
  env_.metrics().set("screens", static_cast<double>(screens_.size()));
  env_.metrics().set("stale", now.empty() ? 0 : 1);
}

void Publisher::accept(std::unique_ptr<Link>&& /*link*/, const wire::Hello& /*hello*/) {
  throw Error("a publisher serves screens on its HTTP port, and nothing on this one");
}

void Publisher::describe(wire::NodeStatus& status) const {
  const std::string now = trouble();
  status.set_ready(now.empty());
  status.set_state(now.empty() ? "ready" : "stale");
  status.set_version(settings_ ? count(newest(settings_->views(0).name())) : 0);
  status.set_detail(fmt::format("{} screens{}{}", screens_.size(), now.empty() ? "" : "; ", now));
}

}  // namespace comove
