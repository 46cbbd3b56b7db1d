#include "client/result_watch.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "wire/roster.hpp"
#include "wire/settings.hpp"

namespace comove {

ResultWatch::ResultWatch(const Cluster& cluster, std::function<void(Version)> on_progress)
    : on_progress_(std::move(on_progress)),
      step_(wire::step_of(cluster.settings)),
      env_(cluster.credentials),
      gateway_(env_, cluster.addresses(RoleKind::kGateway),
               cluster.hello("feed", wire::Hello::READ),
               {.on_open = [this] { ask_to_follow(); },
                .on_message = [this](wire::Message& message) { receive(message.archive()); },
                .on_roster = [this](const wire::Roster& roster) { follow(roster); }}),
      thread_([this] { env_.run(); }) {}

ResultWatch::~ResultWatch() {
  env_.post([this] { env_.stop(); });
  thread_.join();
}

bool ResultWatch::is_allowed(const Cluster& cluster) {
  const Credentials& held = cluster.credentials;
  return !held.secured() || !held.view_token.empty() || !held.node_token.empty();
}

/// The gateway answers with a Head and each view's newest result, and then sends each new one.
void ResultWatch::ask_to_follow() {
  has_head_ = false;
  wire::Message message;
  message.mutable_archive()->mutable_follow()->set_results(1);
  gateway_.send(message);
}

void ResultWatch::follow(const wire::Roster& roster) {
  wire::validate(roster);
  std::vector<Address> addresses;
  for (const wire::Seat& seat : roster.seats()) addresses.push_back(address_of(seat));
  gateway_.move_to(std::move(addresses));
}

void ResultWatch::receive(const wire::ArchiveMessage& message) {
  if (message.has_head()) {
    // A later Head means that the views have changed, or that results were left out.
    if (std::exchange(has_head_, true)) return ask_to_follow();
    newest_.clear();
    for (const wire::View& view : message.head().settings().views()) newest_[view.name()] = {};
    return;
  }
  const auto view = newest_.find(message.result().view());
  if (view == newest_.end()) return;
  view->second = to_version(message.result().version());
  const Version reached = std::ranges::min(std::views::values(newest_));
  const std::lock_guard lock(mutex_);
  if (reached <= reached_) return;
  reached_ = reached;
  if (on_progress_) on_progress_(reached);
  changed_.notify_all();
}

Version ResultWatch::wait_for(Version first, Version last, const std::stop_token& stop,
                              Duration patience) {
  std::unique_lock lock(mutex_);
  while (reached_ < last) {
    const Version before = reached_;
    if (changed_.wait_for(lock, stop, patience, [&] { return reached_ > before; })) continue;
    if (stop.stop_requested()) break;
    throw Error(
        "the quotes are stored, but results have stood still for {:.0f} s, and versions {} to {} "
        "have none yet; `comove status` says why",
        to_millis(patience) / 1000, count(std::max(first, reached_ + step_)), count(last));
  }
  return reached_;
}

}  // namespace comove
