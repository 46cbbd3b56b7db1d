#include "client/result_watch.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "runtime/gateway_addresses.hpp"
#include "wire/log_identity.hpp"
#include "wire/roster.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

constexpr Duration kLookPeriod = 500ms;
constexpr Duration kLongestSilence = 1min;

/// A view gets no result for what was sealed before it was added.
Version closed_until(const wire::Head& head, const std::string& view) {
  if (std::ranges::count(head.new_views(), view) > 0) return to_version(head.version());
  const auto removal = std::ranges::find(head.removals(), view, &wire::Removal::view);
  return to_version(removal == head.removals().end() ? 0 : removal->version());
}

}  // namespace

ResultWatch::ResultWatch(const Cluster& cluster, std::function<void(Version)> on_progress)
    : on_progress_(std::move(on_progress)),
      env_(cluster.credentials),
      listed_(cluster.addresses(RoleKind::kGateway)),
      gateway_(env_, listed_, cluster.hello("feed", wire::Hello::READ),
               {.on_open = [this] { ask_to_follow(); },
                .on_message = [this](wire::Message& message) { receive(message.archive()); },
                .on_roster = [this](const wire::Roster& roster) { follow(roster); },
                .on_log = [this](const wire::LogTag& log) { leave_a_stray(log); }}),
      asking_(env_.every(50ms, [this] { ask_about_lists(); })),
      looking_(env_.every(kLookPeriod, [this] { leave_a_stalled_gateway(); })),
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

/// Only a Head says how far the list views are.
void ResultWatch::ask_about_lists() {
  if (!has_head_ || head_.lists_reached() == 0 || newest_.empty()) return;
  if (to_version(head_.lists_reached()) < std::ranges::min(std::views::values(newest_)))
    ask_to_follow();
}

/// One that has no leader, or keeps another log, answers a call and then has nothing to say.
void ResultWatch::leave_a_stalled_gateway() {
  silence_ = gateway_.is_open() ? silence_ + kLookPeriod : Duration{};
  if (silence_ < max_silence_) return;
  silence_ = {};
  max_silence_ = std::min(2 * max_silence_, kLongestSilence);  // The link may only be slow.
  gateway_.redial("it has no new results");
}

/// As producers and queries do, unless it was restored from the log that is known.
void ResultWatch::leave_a_stray(const wire::LogTag& log) {
  const bool is_known = log.identity() == log_ || wire::descends_from(log, log_);
  if (log.alone() && listed_.size() > 1 && !is_known)
    return gateway_.redial("it keeps a log alone");
  log_ = log.identity();
}

void ResultWatch::follow(const wire::Roster& roster) {
  wire::validate(roster);
  if (!is_to_follow(roster, gateway_.address())) return;
  std::vector<Address> addresses;
  for (const wire::Seat& seat : roster.seats()) addresses.push_back(address_of(seat));
  gateway_.move_to(addresses);  // This leaves a gateway that has lost its seat.
  // The roster may be another log's, so the listed ones are still tried after its own.
  for (const Address& address : listed_) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  gateway_.move_to(std::move(addresses));
}

void ResultWatch::receive(const wire::ArchiveMessage& message) {
  silence_ = {};
  if (message.has_head()) {
    // A later Head means that the views have changed, or that results were left out.
    if (std::exchange(has_head_, true)) return ask_to_follow();
    newest_.clear();
    const wire::Head& head = message.head();
    for (const wire::View& view : head.settings().views()) {
      newest_[view.name()] = closed_until(head, view.name());
    }
    const std::lock_guard lock(mutex_);
    head_ = head;
  } else if (const auto view = newest_.find(message.result().view()); view != newest_.end()) {
    view->second = std::max(view->second, to_version(message.result().version()));
  }
  if (newest_.empty()) return;
  Version reached = std::ranges::min(std::views::values(newest_));
  if (head_.lists_reached() != 0) reached = std::min(reached, to_version(head_.lists_reached()));
  const std::lock_guard lock(mutex_);
  if (reached <= reached_) return;
  reached_ = reached;
  max_silence_ = kShortestSilence;
  if (on_progress_) on_progress_(reached);
  changed_.notify_all();
}

std::vector<std::string> ResultWatch::views_at(Version version) {
  const std::lock_guard lock(mutex_);
  std::vector<std::string> views;
  for (const wire::View& view : head_.settings().views()) {
    if (closed_until(head_, view.name()) < version) views.push_back(view.name());
  }
  return views;
}

std::optional<Error> ResultWatch::list_jump(Version first, Version last) {
  const std::lock_guard lock(mutex_);
  const Version jumped = to_version(head_.lists_jumped());
  if (jumped == Version{} || jumped < first || jumped > last) return std::nullopt;
  return Error(
      "the quotes are stored, but a list view has jumped over versions up to {}, so those have no "
      "result in it; `comove replay --view` computes them",
      count(jumped));
}

Version ResultWatch::wait_for(Version first, Version last, const std::stop_token& stop,
                              Duration patience) {
  std::unique_lock lock(mutex_);
  while (reached_ < last) {
    const Version before = reached_;
    if (changed_.wait_for(lock, stop, patience, [&] { return reached_ > before; })) continue;
    if (stop.stop_requested()) break;
    const Version next = reached_ + wire::step_of(head_.settings());
    throw Error(
        "the quotes are stored, but results have stood still for {:.0f} s, and versions {} to {} "
        "have none yet; `comove status` says why",
        to_millis(patience) / 1000, count(std::max(first, next)), count(last));
  }
  return reached_;
}

}  // namespace comove
