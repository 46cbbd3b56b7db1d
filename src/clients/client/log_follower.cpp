#include "client/log_follower.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "wire/settings.hpp"

namespace comove {
namespace {

/// Beyond this many undelivered steps the oldest is dropped, and fetched again if it is needed.
constexpr std::size_t kMaxWaitingSteps = 256;
constexpr Duration kResendPeriod = 200ms;
constexpr Duration kRefetchPause = 100ms;
/// A backlog that no gateway had whole is asked for again after this.
constexpr Duration kHolePause = 2s;

}  // namespace

LogFollower::LogFollower(Env& env, const Cluster& cluster, std::string_view name, Handlers handlers,
                         std::uint32_t recent_results)
    : env_(env),
      handlers_(std::move(handlers)),
      recent_results_(recent_results),
      archive_(env, cluster, name) {
  const bool is_node = !cluster.credentials.secured() || !cluster.credentials.node_token.empty();
  const wire::Hello hello = cluster.hello(name, is_node ? wire::Hello::PROPOSE : wire::Hello::READ);
  for (const Address& address : cluster.addresses(RoleKind::kGateway)) {
    Dialer::Handlers link{
        .on_open = [this, i = gateways_.size()] { greet(*gateways_[i]); },
        .on_message = [this](wire::Message& message) { receive(*message.mutable_archive()); }};
    gateways_.push_back(
        std::make_unique<Dialer>(env, std::vector{address}, hello, std::move(link)));
  }
}

bool LogFollower::is_connected() const { return std::ranges::any_of(gateways_, &Dialer::is_open); }

void LogFollower::greet(Dialer& gateway) {
  wire::Message message;
  wire::Follow& follow = *message.mutable_archive()->mutable_follow();
  follow.set_steps(handlers_.on_step != nullptr);
  follow.set_results(handlers_.on_result ? recent_results_ : 0);
  gateway.send(message);
}

void LogFollower::receive(wire::ArchiveMessage& message) {
  if (message.has_head()) take_head(message.head());
  if (!settings_) return;
  if (message.has_step() && handlers_.on_step) take_step(*message.mutable_step());
  if (message.has_result() && handlers_.on_result) {
    chain_of(message.result().view()).add(message.result(), wire::step_of(*settings_));
  }
}

void LogFollower::take_head(const wire::Head& head) {
  if (head.settings_serial() > settings_serial_) {
    wire::validate(head.settings());
    settings_serial_ = head.settings_serial();
    settings_ = head.settings();
    std::erase_if(proposals_, [&](const auto& entry) {
      return wire::find_view(*settings_, entry.first) == nullptr;
    });
    if (handlers_.on_settings) handlers_.on_settings(*settings_);
  }
  newest_ = std::max(newest_, to_version(head.version()));
  if (handlers_.on_step && settings_) schedule_advance(0s);
}

void LogFollower::take_step(wire::Step& step) {
  const Version version = to_version(step.version());
  if (version <= delivered_) return;
  newest_ = std::max(newest_, version);
  waiting_.try_emplace(version, std::move(step));
  if (waiting_.size() > kMaxWaitingSteps) waiting_.erase(waiting_.begin());
  // Input that is already waiting comes first, so that `more` knows of the steps in it.
  schedule_advance(0s);
}

void LogFollower::schedule_advance(Duration delay) {
  if (advance_) return;
  advance_ = env_.after(delay, [this] {
    advance_.reset();
    advance();
  });
}

void LogFollower::advance() {
  if (fetch_) return;
  while (!waiting_.empty() && to_version(waiting_.begin()->second.previous()) <= delivered_) {
    const auto next = waiting_.extract(waiting_.begin());
    if (next.key() > delivered_) deliver(next.mapped());
  }
  const Version start = window_start(newest_, *settings_);
  if (delivered_ < newest_) {
    const bool restarts = delivered_ == Version{} || delivered_ < start;
    fetch(restarts ? start : delivered_ + 1s, restarts);
  } else if (needed_from_ < filled_from_) {
    // The newest settings have a shorter window than the newest step has, or the backlog was cut.
    fetch(needed_from_, true);
  }
}

void LogFollower::fetch(Version from, bool restarts) {
  if (restarts) delivered_ = {};
  const auto each = [this](const wire::Step& step) {
    if (delivered_ != Version{} && to_version(step.previous()) != delivered_) {
      delivered_ = {};
      throw Error("retention has dropped the steps before {}", step.version());
    }
    deliver(step);
  };
  const auto done = [this, from, to = newest_](const std::optional<Error>& error) {
    if (error) spdlog::warn("fetching steps: {}", error->what());
    fetch_.reset();
    if (from < filled_from_ && needed_from_ < filled_from_) {
      spdlog::warn("no gateway has the steps before {}: waiting for a whole window",
                   count(filled_from_));
      advance_.reset();
      return schedule_advance(kHolePause);
    }
    schedule_advance(delivered_ < to ? kRefetchPause : 0s);
  };
  fetch_ = archive_.steps(from, newest_, each, done, restarts);
}

void LogFollower::deliver(const wire::Step& step) {
  if (delivered_ == Version{}) {
    symbols_.clear();
    needed_from_ = Version::min();
    filled_from_ = step.previous() == 0 ? Version::min() : to_version(step.previous()) + 1s;
    if (handlers_.on_restart) handlers_.on_restart();
  }
  delivered_ = to_version(step.version());
  // A window that grows does not take in again what an earlier one had let go.
  needed_from_ = std::max(needed_from_, window_start(delivered_, step.settings()));
  symbols_.insert(symbols_.end(), step.new_symbols().begin(), step.new_symbols().end());
  handlers_.on_step(step, delivered_ < newest_ || needed_from_ < filled_from_);
}

ResultChain& LogFollower::chain_of(const std::string& view) {
  const auto take = [this](const wire::Result& result) { take_result(result); };
  return chains_.try_emplace(view, env_, archive_, recent_results_, take).first->second;
}

void LogFollower::take_result(const wire::Result& result) {
  std::erase_if(proposals_, [&](const auto& entry) {
    return entry.first == result.view() &&
           entry.second.archive().result().follows() < result.version();
  });
  handlers_.on_result(result);
}

void LogFollower::propose(const wire::Result& result) {
  if (to_version(result.follows()) < chain_of(result.view()).delivered()) return;
  wire::Message& message = proposals_[result.view()];
  *message.mutable_archive()->mutable_result() = result;
  send_to_all(message);
  if (resend_) return;
  resend_ = env_.every(kResendPeriod, [this] {
    for (const auto& [view, proposal] : proposals_) send_to_all(proposal);
    if (proposals_.empty()) resend_.reset();
  });
}

/// Every gateway keeps the proposal, so one that comes to lead logs it at once.
void LogFollower::send_to_all(const wire::Message& message) {
  const wire::Frame frame = wire::encode(message);
  for (const auto& gateway : gateways_) gateway->send(frame);
}

}  // namespace comove
