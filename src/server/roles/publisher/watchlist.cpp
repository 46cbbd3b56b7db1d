#include "roles/publisher/watchlist.hpp"

#include <algorithm>
#include <utility>

namespace comove::publisher {

WatchPtr Watchlist::watch(std::string_view view, Instant now) {
  const std::scoped_lock lock{mutex_};
  if (const auto found = entries_.find(view); found != entries_.end()) {
    found->second.held_at = now;
    return found->second.watch;
  }
  if (free_slots_.empty()) free_slots_.push_back(entries_.size());
  WatchPtr watch{new Watch{std::string{view}, free_slots_.back(), now}};
  free_slots_.pop_back();
  entries_.emplace(view, Entry{watch, now});
  new_.push_back(watch);
  if (new_.size() == 1 && ring_) ring_();
  return watch;
}

WatchPtr Watchlist::find(std::string_view view) const {
  const std::scoped_lock lock{mutex_};
  const auto found = entries_.find(view);
  return found != entries_.end() ? found->second.watch : nullptr;
}

void Watchlist::want_past(const Watch& watch, Version after) {
  const std::scoped_lock lock{mutex_};
  Version& wanted = wanted_.try_emplace(watch.view, after).first->second;
  wanted = std::min(wanted, after);
}

std::optional<std::pair<std::string, Version>> Watchlist::take_wanted() {
  const std::scoped_lock lock{mutex_};
  if (wanted_.empty()) return {};
  const auto taken = wanted_.extract(wanted_.begin());
  return std::pair{taken.key(), taken.mapped()};
}

void Watchlist::set_bell(std::function<void()> ring) {
  const std::scoped_lock lock{mutex_};
  ring_ = std::move(ring);
}

std::vector<WatchPtr> Watchlist::take_new() {
  const std::scoped_lock lock{mutex_};
  return std::exchange(new_, {});
}

std::vector<WatchPtr> Watchlist::take_idle(Instant now) {
  const std::scoped_lock lock{mutex_};
  std::vector<WatchPtr> idle;
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto each = next++;
    Entry& entry = each->second;
    if (entry.watch.use_count() > 1) {
      entry.held_at = now;
    } else if (now - entry.held_at > kLinger) {
      free_slots_.push_back(entry.watch->slot);
      idle.push_back(std::move(entry.watch));
      entries_.erase(each);
    }
  }
  return idle;
}

}  // namespace comove::publisher
