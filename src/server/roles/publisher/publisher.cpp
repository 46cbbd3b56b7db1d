#include "roles/publisher/publisher.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/error.hpp"
#include "screen/encode.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using publisher::Channel;
using publisher::Moment;
using publisher::Outgoing;

/// How soon screens hear that we have gone stale.
constexpr Duration kTickPeriod = 100ms;
/// How far `after` may lead cluster time. Clocks that jump stay well within it.
constexpr Duration kMaxAfterLead = 1h;

}  // namespace

Publisher::Subscription::Subscription(Publisher& publisher, const Topic& topic,
                                      std::optional<Version> after, std::function<void()> wake)
    : publisher_(publisher),
      topic_(topic),
      cursor_(topic.channel.join(after)),
      wake_(std::move(wake)),
      last_sent_(publisher.env_.now()) {}

std::optional<Outgoing> Publisher::Subscription::next() {
  const Moment moment = publisher_.moment();
  std::optional<Outgoing> message = news(moment);
  if (!message && probed_ && moment.latest) {
    probed_ = false;
    message = Outgoing{screen::probe_answer_json(*moment.latest)};
  }
  if (!message && moment.now - last_sent_ >= screen::kHeartbeatPeriod) {
    message = Outgoing{std::string{screen::kHeartbeatJson}};
  }
  if (message) {
    last_sent_ = moment.now;
  }
  return message;
}

std::optional<Outgoing> Publisher::Subscription::news(const Moment& moment) {
  if (!topic_.channel.is_current(moment)) {
    const std::string_view reason = publisher_.stale_reason(topic_);
    if (std::exchange(told_stale_, reason) == reason) {
      return {};
    }
    return Outgoing{screen::stale_json(topic_.channel.newest(), reason)};
  }
  told_stale_.reset();
  std::optional<Outgoing> message = topic_.channel.next(cursor_, *moment.latest);
  if (message && message->late) {
    publisher_.env_.metrics().add("late_results", 1);
  } else if (message && message->skip) {
    publisher_.env_.metrics().add("skip_notices", 1);
  }
  return message;
}

Publisher::Publisher(Env& env, const Cluster& cluster, const NodeSpec& spec)
    : env_(env),
      settings_(cluster.settings),
      clock_(env, cluster.addresses(RoleKind::kGateway),
             cluster.hello(spec.name, wire::Hello::CLOCK)),
      follower_(env, cluster, spec.name,
                {.on_result = [this](const wire::Result& result) { publish(result); },
                 .on_settings = [this](const wire::Settings& settings) { settings_ = settings; }},
                Channel::kKeptResults),
      timer_(env.every(kTickPeriod, [this] { tick(); })) {
  topic(settings_.views(0).name());
}

std::optional<std::string> Publisher::resolve_view(std::string_view name) const {
  const wire::View* view = name.empty() ? &settings_.views(0) : wire::find_view(settings_, name);
  return view != nullptr ? std::optional{view->name()} : std::nullopt;
}

Publisher::Topic& Publisher::topic(const std::string& view) {
  auto found = topics_.find(view);
  if (found == topics_.end()) {
    found = topics_.emplace(view, Topic{Channel{wire::step_of(settings_)}}).first;
  }
  return found->second;
}

std::shared_ptr<Publisher::Subscription> Publisher::subscribe(const std::string& view,
                                                              std::optional<Version> after,
                                                              std::function<void()> wake) {
  const std::optional<UnixNanos> latest = clock_.latest();
  if (after && latest &&
      *after > std::chrono::ceil<std::chrono::seconds>(*latest + kMaxAfterLead)) {
    throw Error("after={} is in the future; a version is a Unix time in seconds", count(*after));
  }
  Topic& chosen = topic(view);
  auto subscription = std::make_shared<Subscription>(*this, chosen, after, std::move(wake));
  chosen.screens.push_back(subscription);
  return subscription;
}

Publisher::Latest Publisher::latest(const std::string& view) {
  const Topic& chosen = topic(view);
  const Moment now = moment();
  if (!chosen.channel.is_current(now)) {
    return {.stale = true,
            .json = screen::stale_json(chosen.channel.newest(), stale_reason(chosen))};
  }
  Channel::Cursor cursor = chosen.channel.join({});
  return {.json = chosen.channel.next(cursor, *now.latest)->text()};
}

std::string_view Publisher::stale_reason(const Topic& topic) const {
  if (!follower_.is_connected() || !clock_.latest()) {
    return "no quorum";
  }
  return topic.channel.newest() == Version{} ? "no result yet" : "no new version";
}

void Publisher::publish(const wire::Result& result) {
  Topic& chosen = topic(result.view());
  chosen.channel.add(result, moment());
  wake(chosen);
  if (const Moment now = moment(); chosen.channel.is_current(now)) {
    env_.metrics().time("publish", *now.latest - to_time(result.decided_at_ns()));
    env_.metrics().time("close_to_screens", *now.latest - to_version(result.version()));
  }
  if (observer_) {
    observer_(result);
  }
}

void Publisher::wake(Topic& topic) {
  // By index, because a screen that is woken may subscribe anew.
  for (std::size_t index = 0; index < topic.screens.size(); ++index) {
    if (const auto screen = topic.screens[index].lock()) {
      screen->wake_();
    }
  }
}

void Publisher::tick() {
  std::size_t screens = 0;
  for (auto& [view, each] : topics_) {
    std::erase_if(each.screens, [](const auto& screen) { return screen.expired(); });
    screens += each.screens.size();
    wake(each);
  }
  const Topic& first = topic(settings_.views(0).name());
  const bool current = first.channel.is_current(moment());
  if (std::exchange(was_current_, current) != current) {
    current ? spdlog::info("serving results from version {}", count(first.channel.newest()))
            : spdlog::warn("stale after version {}: {}", count(first.channel.newest()),
                           stale_reason(first));
  }
  env_.metrics().set("screens", static_cast<double>(screens));
  env_.metrics().set("stale", current ? 0 : 1);
}

void Publisher::accept(std::unique_ptr<Link>&& /*link*/, const wire::Hello& /*hello*/) {
  throw Error("a publisher serves screens on its HTTP port, and nothing on this one");
}

void Publisher::describe(wire::NodeStatus& status) const {
  const auto first = topics_.find(settings_.views(0).name());
  const bool known = first != topics_.end();
  const bool current = known && first->second.channel.is_current(moment());
  status.set_ready(current);
  status.set_state(current ? "ready" : "stale");
  status.set_version(known ? count(first->second.channel.newest()) : 0);
  std::size_t screens = 0;
  for (const auto& [view, each] : topics_) {
    screens += each.screens.size();
  }
  status.set_detail(known && !current
                        ? fmt::format("{} screens; {}", screens, stale_reason(first->second))
                        : fmt::format("{} screens", screens));
}

}  // namespace comove
