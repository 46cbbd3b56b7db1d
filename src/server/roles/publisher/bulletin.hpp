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

#include "comove/settings.pb.h"
#include "events/lineage.hpp"
#include "roles/publisher/advice.hpp"
#include "roles/publisher/change_log.hpp"
#include "roles/publisher/harvest.hpp"
#include "roles/publisher/topic.hpp"
#include "roles/publisher/watchlist.hpp"

namespace comove::publisher {

/// Kept by all of a publisher's subscriptions, on any thread.
struct Counts {
  std::atomic<std::size_t> screens = 0;
  /// Views that share one count once. Then how many there have been.
  std::atomic<std::size_t> connections = 0;
  std::atomic<std::uint64_t> serials = 0;
  /// Whether any has said that it takes advice.
  std::atomic<bool> takes_advice = false;
  std::atomic<std::uint32_t> late_results = 0;
  std::atomic<std::uint32_t> skip_notices = 0;
};

/// Its topic takes no more results. It is empty if the view was removed before we knew it.
struct RemovedView {
  events::Lineage ending;
  Topic topic;
};

/// All that screens are told from. The publisher issues a copy whenever it changes, which nobody
/// changes again, so any thread can make a screen's next message. It does not grow with list views.
struct Bulletin {
  std::string cluster_id;
  /// As LogFollower::history().
  std::string log;
  std::shared_ptr<Counts> counts = std::make_shared<Counts>();
  std::shared_ptr<Watchlist> watchlist = std::make_shared<Watchlist>();
  std::shared_ptr<Harvest> harvest = std::make_shared<Harvest>();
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
  /// The list views' topics are with their watches. So many changes of those are in the log.
  std::shared_ptr<ChangeLog> change_log = std::make_shared<ChangeLog>();
  std::uint64_t list_changes = 0;
  /// Null while all screens are to stay.
  std::shared_ptr<const Advice> advice;

  Moment moment(Instant now) const;
  /// Whether to say nothing for now. The wall clock may only have been set, which the gateways'
  /// next answers will show.
  bool awaits_time(Instant now) const;

  /// Null unless the view is in force.
  const Topic* find(std::string_view view) const;
  /// As it is now, which may be newer than this. Null until the publisher has taken the watch up.
  ListTopicPtr find(const Watch& watch) const;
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
