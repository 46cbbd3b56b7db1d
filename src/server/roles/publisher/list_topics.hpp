#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <unordered_map>
#include <unordered_set>
#include <vector>

#include "client/catalog_client.hpp"
#include "client/list_follower.hpp"
#include "roles/publisher/bulletin.hpp"

namespace comove::publisher {

/// Follows the definitions and results of the list views that are watched, and queues them for
/// their topics. If the harvest is wanted, it follows those that are at home here for that. Until
/// either, it has no link to the gateways.
class ListTopics {
 public:
  /// For a screen that resumes, up to this many results from before the watch are read.
  static constexpr std::uint32_t kRecentResults = 64;
  /// Enough for the sizes and events that a live screen asks for.
  static constexpr std::size_t kKeptOutlines = 320;

  /// It changes `state`, and then calls `issue`. `name` is the node's.
  ListTopics(Env& env, const Cluster& cluster, std::string name, Bulletin& state,
             std::function<void()> issue);

  /// Starts to follow what is newly watched, once the settings are known.
  void take_watches();
  /// Call it ten times a second. Throws Error if a result could not be unpacked.
  void tick();
  /// Forgets all results, as the log has lost some. It issues nothing.
  void rewind();

  std::size_t size() const { return watches_.size(); }

 private:
  /// The screens of the first results of a batch are served while the rest are heard.
  static constexpr std::size_t kChangesInBulletin = 64;
  /// Work on all views is done this often. It waits for as long again for a lull in the results.
  static constexpr Duration kTendPeriod = 1s;
  static constexpr Duration kLull = 50ms;
  /// Gateways decline a reader's further queries.
  static constexpr std::size_t kReadsAtOnce = 4;

  using Unpack = ListFollower::Unpack;

  /// What the threads that unpack results have to tell.
  struct Findings;

  void connect();
  /// Does nothing unless the view is watched.
  void change(const std::string& view, LiveTopic::Change made);
  void empty(const std::string& view);
  /// Drops the watches that are idle, and makes the changes that nobody has read.
  void tend();
  void define(const std::string& view);
  /// Starts or ends the view's harvest, as the catalog now has it.
  void house(const std::string& view);
  void hear(const std::string& view, Unpack unpack);
  void read_ending(const std::string& view);
  void redefine(const std::vector<std::string>& keys);
  void forget_results();
  /// Reads what screens that resume are waiting for.
  void read_pasts();
  void read_past(const std::string& view, Version after, Version last);
  void queue(const std::string& view, Unpack unpack);
  void issue_now();

  Env& env_;
  const Cluster& cluster_;
  std::string name_;
  Bulletin& state_;
  std::function<void()> issue_;
  /// The watchlist owns them. One that we held would never be idle.
  std::unordered_map<std::string, const Watch*> watches_;
  Homes homes_;
  std::unordered_set<std::string> at_home_;
  /// Watched before the catalog had come.
  std::vector<std::string> undefined_;
  /// Its channels have it. It is fixed for the life of a cluster.
  std::chrono::seconds step_{};
  std::uint64_t topics_made_ = 0;
  std::shared_ptr<Findings> findings_;
  std::uint64_t issued_changes_ = 0;
  Instant heard_at_;
  Instant tended_at_;
  Handle issuing_;
  std::optional<CatalogClient> catalog_;
  std::optional<ListFollower> follower_;
  /// The queries for the endings of the views that are not in force.
  std::map<std::string, Handle> endings_;
  std::optional<Archive> archive_;
  std::map<std::string, Handle> reads_;
};

}  // namespace comove::publisher
