#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "catalog/list_view.hpp"
#include "events/lineage.hpp"
#include "roles/publisher/channel.hpp"
#include "roles/publisher/outlines.hpp"

namespace comove::publisher {

/// A view's results, for as long as it stays in force and after its removal.
struct Topic {
  /// The channel, to be changed. Whoever else holds it keeps it as it was.
  Channel& own_channel();

  /// A view that is added again has another.
  std::uint64_t serial = 0;
  std::shared_ptr<const Channel> channel;
  /// Null once the view has been removed.
  std::shared_ptr<Outlines> outlines;
};

/// That of a list view, for as long as it is watched. Its results are always whole.
struct ListTopic : Topic {
  /// The bulletins' count of these when its channel was made.
  std::uint64_t rewinds = 0;
  /// Null unless it is in force.
  lists::Definition definition;
  /// Once it is not, and the log has been asked: explains the versions after its last result.
  std::optional<events::Lineage> ending;
  /// The catalog's revision when the definition was read, or 0 before then.
  std::uint64_t revision = 0;
  /// The definition of its newest result. Results may come before the catalog's change does.
  std::uint64_t result_definition = 0;
  /// The results from before the watch have been read after this version, as far as they will be.
  Version past_after = Version::max();
};
using ListTopicPtr = std::shared_ptr<const ListTopic>;

/// Where any thread finds a list view's topic.
///
/// The publisher only queues its changes, and the next reader makes them. So a result is unpacked
/// and encoded by the thread that is about to write it, in the order in which screens are served,
/// and the publisher's own thread never waits for that.
class LiveTopic {
 public:
  /// It runs on any thread, and throws nothing.
  using Change = std::function<void(ListTopic&)>;

  void queue(Change change);
  bool has_queued() const { return has_queued_; }
  /// Whether another thread is making changes, so that read() would wait.
  bool is_changing() const { return is_changing_.load(std::memory_order_relaxed); }

  /// With all changes made, and it stays as it is. Null before the first change. While it is held,
  /// a change costs a copy.
  ListTopicPtr read();

 private:
  /// This is held while changes are made.
  std::mutex reading_;
  ListTopicPtr topic_;
  std::vector<Change> taken_;
  std::atomic<bool> is_changing_ = false;

  std::mutex queuing_;
  std::vector<Change> queued_;
  std::atomic<bool> has_queued_ = false;
};

}  // namespace comove::publisher
