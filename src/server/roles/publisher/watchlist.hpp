#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.hpp"
#include "roles/publisher/topic.hpp"

namespace comove::publisher {

/// A list view is followed while anyone holds its watch, and for a while after.
struct Watch {
  /// How long a new watch may take to load, before its view counts as stale.
  static constexpr Duration kLoadingTime = 1s;

  std::string view;
  /// A small number. A later watch may have it again.
  std::size_t slot = 0;
  Instant since;
  /// A screen is owed results from before the watch began.
  mutable std::atomic<bool> wants_past = false;
  mutable LiveTopic topic;
};
using WatchPtr = std::shared_ptr<const Watch>;

/// The list views that a publisher is to follow. Any thread may use it.
class Watchlist {
 public:
  /// So a client that polls, or that connects again, finds its view loaded.
  static constexpr Duration kLinger = 10s;

  WatchPtr watch(std::string_view view, Instant now);
  /// Null if the view is not watched.
  WatchPtr find(std::string_view view) const;

  /// Sets the watch's `wants_past`. take_wanting() then has its view once.
  void want_past(const Watch& watch);
  std::vector<std::string> take_wanting();

  /// `ring` is called, on the thread that watches, when take_new() has something.
  void set_bell(std::function<void()> ring);
  std::vector<WatchPtr> take_new();
  /// Ends the watches that nobody has held for kLinger, and returns them.
  std::vector<WatchPtr> take_idle(Instant now);

 private:
  struct Entry {
    WatchPtr watch;
    Instant held_at;
  };

  mutable std::mutex mutex_;
  std::map<std::string, Entry, std::less<>> entries_;
  std::vector<WatchPtr> new_;
  std::vector<std::string> wanting_;
  std::vector<std::size_t> free_slots_;
  std::function<void()> ring_;
};

}  // namespace comove::publisher
