#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/list_view.hpp"
#include "comove/settings.pb.h"
#include "events/lineage.hpp"
#include "roles/publisher/channel.hpp"
#include "roles/publisher/outlines.hpp"
#include "roles/publisher/watchlist.hpp"

namespace comove::publisher {

/// Kept by all of a publisher's subscriptions, on any thread.
struct Counts {
  std::atomic<std::size_t> screens = 0;
  std::atomic<std::uint32_t> late_results = 0;
  std::atomic<std::uint32_t> skip_notices = 0;
};

/// A view's results, for as long as it stays in force and after its removal.
struct Topic {
  /// A view that is added again has another.
  std::uint64_t serial = 0;
  std::shared_ptr<const Channel> channel;
  /// Null once the view has been removed.
  std::shared_ptr<Outlines> outlines;
};

/// That of a list view, for as long as it is watched. Its results are always whole.
struct ListTopic : Topic {
  /// The serial of its Watch.
  std::uint64_t watch = 0;
  /// Null unless it is in force.
  lists::Definition definition;
  /// Once it is not, and the log has been asked: explains the versions after its last result.
  std::optional<events::Lineage> ending;
  /// The catalog's revision when the definition was read, or 0 before then.
  std::uint64_t revision = 0;
  /// The definition of its newest result. Results may come before the catalog's change does.
  std::uint64_t result_definition = 0;
  /// Whether the results from before the watch have been read, as far as they will be.
  bool has_past = false;
};

/// Its topic takes no more results. It is empty if the view was removed before we knew it.
struct RemovedView {
  events::Lineage ending;
  Topic topic;
};

/// All that screens are told from. The publisher issues a copy whenever it changes, which nobody
/// changes again, so any thread can make a screen's next message without a lock.
struct Bulletin {
  std::string cluster_id;
  /// As LogFollower::history().
  std::string log;
  std::shared_ptr<Counts> counts = std::make_shared<Counts>();
  std::shared_ptr<Watchlist> watchlist = std::make_shared<Watchlist>();
  /// It rises ten times a second.
  std::uint64_t ticks = 0;
  /// Null until the log has been heard.
  std::shared_ptr<const wire::Settings> settings;
  std::uint64_t settings_changes = 0;
  /// How often the log has lost what it had delivered.
  std::uint64_t rewinds = 0;
  /// Whether a gateway is linked, and a majority has told the time.
  bool has_quorum = false;
  /// At least cluster time minus the monotonic clock. Empty until the gateways have been heard.
  std::optional<Duration> clock_offset;
  /// By how much that may have become too small, through a pause that only the wall clock shows.
  std::function<Duration()> unseen_pause = [] { return Duration{}; };
  /// Since when the publisher has known of such a one.
  std::optional<Instant> doubts_since;
  /// One for each view in force.
  std::map<std::string, Topic, std::less<>> topics;
  std::map<std::string, RemovedView, std::less<>> removed;
  /// By the slots of their watches. A topic is replaced whenever it changes.
  std::vector<std::shared_ptr<const ListTopic>> lists;

  Moment moment(Instant now) const;
  /// Whether to say nothing for now. The wall clock may only have been set, which the gateways'
  /// next answers will show.
  bool awaits_time(Instant now) const;

  /// Null unless the view is in force.
  const Topic* find(std::string_view view) const;
  /// Null until the publisher has taken the watch up.
  const ListTopic* find(const Watch& watch) const;
  /// Of whichever watch has it. The topic itself is not fetched from memory.
  const ListTopic* in_slot(std::size_t slot) const {
    return slot < lists.size() ? lists[slot].get() : nullptr;
  }
  /// Null unless it has been removed, and the gateways remember that.
  const RemovedView* find_removed(std::string_view view) const;

  /// Why the channel is not current in that form. It is null for a view that is not in force.
  std::string_view stale_reason(const Channel* channel, Form form, const Moment& moment) const;
};
using BulletinPtr = std::shared_ptr<const Bulletin>;

/// Where any thread finds the newest bulletin. So none is behind what another has told a screen.
class BulletinBoard {
 public:
  explicit BulletinBoard(const Bulletin& first) { post(first); }

  void post(const Bulletin& bulletin);
  BulletinPtr newest() const;
  /// It takes no lock, so it may be asked before each write.
  bool is_newest(const Bulletin& bulletin) const { return &bulletin == address_; }

 private:
  mutable std::mutex mutex_;
  BulletinPtr newest_;
  std::atomic<const Bulletin*> address_ = nullptr;
};

}  // namespace comove::publisher
