#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/crew.hpp"
#include "client/catalog_client.hpp"
#include "client/list_follower.hpp"
#include "roles/publisher/bulletin.hpp"

namespace comove::publisher {

/// Keeps a bulletin's lists: it follows the definitions and results of the list views that are
/// watched. Until the first is, it has no link to the gateways.
class ListTopics {
 public:
  /// For a screen that resumes, this many results from before the watch are read.
  static constexpr std::uint32_t kRecentResults = 64;
  /// Enough for the sizes and events that a live screen asks for.
  static constexpr std::size_t kKeptOutlines = 320;

  /// It changes `state`, and then calls `issue`. `name` is the node's.
  ListTopics(Env& env, const Cluster& cluster, std::string name, Bulletin& state,
             std::function<void()> issue);

  /// Starts to follow what is newly watched, once the settings are known.
  void take_watches();
  /// Stops following what nobody watches. Call it now and then.
  void drop_idle();
  /// Reads what screens that resume are waiting for. Call it now and then.
  void read_pasts();
  /// Forgets all results, as the log has lost some. It issues nothing.
  void rewind();

  std::size_t size() const { return watches_.size(); }

 private:
  /// The screens of the first results of a batch are served while the rest are encoded.
  static constexpr std::size_t kResultsInBulletin = 256;
  /// The threads that encode. Beyond these, the writes to the screens are the limit.
  static constexpr unsigned kMaxHands = 8;
  /// Gateways decline a reader's further queries.
  static constexpr std::size_t kReadsAtOnce = 4;

  using Unpack = ListFollower::Unpack;

  void connect();
  /// The view's topic, which no issued bulletin has. Null if it is not watched.
  ListTopic* edit(const std::string& view);
  void empty(ListTopic& topic);
  void define(const std::string& view);
  void read_ending(const std::string& view);
  void redefine(const std::vector<std::string>& keys);
  void forget_results();
  void read_past(const std::string& view, Version last);
  void queue(const std::string& view, Unpack unpack);
  void encode_queued();
  void issue_soon();
  void issue_now();

  Env& env_;
  const Cluster& cluster_;
  std::string name_;
  Bulletin& state_;
  std::function<void()> issue_;
  /// The watchlist owns them. One that we held would never be idle.
  std::map<std::string, const Watch*, std::less<>> watches_;
  /// Watched before the catalog had come.
  std::vector<std::string> undefined_;
  /// Its channels have it. It is fixed for the life of a cluster.
  std::chrono::seconds step_{};
  std::uint64_t topics_made_ = 0;
  /// At most one result of each view.
  std::vector<std::pair<std::string, Unpack>> queued_;
  std::optional<Crew> crew_;
  Handle issuing_;
  std::optional<CatalogClient> catalog_;
  std::optional<ListFollower> follower_;
  /// The queries for the endings of the views that are not in force.
  std::map<std::string, Handle> endings_;
  std::optional<Archive> archive_;
  std::map<std::string, Handle> reads_;
};

}  // namespace comove::publisher
