#include "feeding/result_watch.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace comove::feeding {
namespace {

constexpr Duration kPollPeriod = 50ms;

}  // namespace

ResultWatch::ResultWatch(const Cluster& cluster, const wire::Settings& settings,
                         std::function<void(Version)> on_progress)
    : on_progress_(std::move(on_progress)),
      env_(cluster.credentials),
      archive_(env_, cluster, "feed") {
  for (const wire::View& view : settings.views()) views_.push_back(view.name());
  invariant(!views_.empty(), "settings have a view");
  ask(0, Version::max());
  thread_ = std::thread([this] { env_.run(); });
}

ResultWatch::~ResultWatch() {
  env_.post([this] { env_.stop(); });
  thread_.join();
}

bool ResultWatch::is_allowed(const Cluster& cluster) {
  const Credentials& held = cluster.credentials;
  return !held.secured() || !held.view_token.empty() || !held.node_token.empty();
}

/// Asks for each view in turn. `least` is the oldest answer of the views before this one. A query
/// that fails counts as no result, and the next round asks again.
void ResultWatch::ask(std::size_t view, Version least) {
  if (view == views_.size()) {
    publish(least);
    pending_ = env_.after(kPollPeriod, [this] { ask(0, Version::max()); });
    return;
  }
  answer_ = {};
  pending_ = archive_.newest_result(
      views_[view], Version::max(),
      [this](const wire::Result& result) { answer_ = to_version(result.version()); },
      [this, view, least](const auto&) { ask(view + 1, std::min(least, answer_)); });
}

void ResultWatch::publish(Version reached) {
  const std::lock_guard lock(mutex_);
  if (reached <= reached_) return;
  reached_ = reached;
  on_progress_(reached);
  changed_.notify_all();
}

void ResultWatch::wait_for(Version version, const std::stop_token& stop, Duration patience) {
  std::unique_lock lock(mutex_);
  while (reached_ < version) {
    const Version before = reached_;
    if (changed_.wait_for(lock, stop, patience, [&] { return reached_ > before; })) continue;
    if (stop.stop_requested()) return;
    throw Error(
        "the quotes are stored, but results have stood still for {:.0f} s, short of version {}; "
        "`comove status` says why",
        to_millis(patience) / 1000, count(version));
  }
}

}  // namespace comove::feeding
