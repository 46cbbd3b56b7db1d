#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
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
  mutable LiveTopic topic;
  /// How many subscriptions it has.
  mutable std::atomic<std::size_t> screens = 0;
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

  /// A screen is owed the results after that version, some of which came before the watch began.
  void want_past(const Watch& watch, Version after);
  /// One such view, and the earliest version that is wanted of it. Empty if there is none.
  std::optional<std::pair<std::string, Version>> take_wanted();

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
  std::map<std::string, Version> wanted_;
  std::vector<std::size_t> free_slots_;
  std::function<void()> ring_;
};

}  // namespace comove::publisher
