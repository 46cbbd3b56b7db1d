#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/list_edit.hpp"
#include "roles/gateway/lists/list_table.hpp"
#include "roles/gateway/lists/run_recall.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Passes the committed results of list views on to those who follow them, and never unpacks one. A
/// result is encoded once, and then only copied for each follower that it is due to. An edit is
/// made whole only for one who may lack what it edits.
///
/// Three in five of the copies are for judges and rules. Those are put off while a close's results
/// are on their way to the screens. See journal/screens-first.md.
class ListRelay {
 public:
  static constexpr std::size_t kMaxFollowed = 4 * lists::kMaxViews;
  /// A follower that can wait does so until every view has its result, but not for those that are
  /// logged this long after their close.
  static constexpr Duration kRush = 150ms;

  /// One caller's part. The relay and the link outlive it.
  class Follower {
   public:
    Follower(ListRelay& relay, Link& link);
    Follower(const Follower&) = delete;
    Follower& operator=(const Follower&) = delete;
    ~Follower();

    /// Throws Error if it asks for too many views.
    void take(const wire::ListFollow& request);

   private:
    friend ListRelay;

    void stop(const std::string& view);
    void owe_greeting(const std::string& view, std::int64_t has_before);
    void greet();
    bool waits() const { return can_wait_ && relay_.rush_; }
    void end_frame(wire::ListMessage rest = {});
    void flush(wire::ListMessage rest = {});
    void report();

    ListRelay& relay_;
    Link& link_;
    std::set<std::string> views_;
    /// Those that it has yet to be sent the last result of.
    std::set<std::string> ungreeted_;
    /// While it stands by: the first key that was held back.
    std::optional<std::int64_t> held_from_;
    std::uint64_t serial_ = 0;
    bool can_wait_ = false;
    wire::ListProgress reported_;
    /// They come before `unsent_`.
    std::vector<wire::Frame> frames_;
    /// Encoded ListMessages, which read as one. All their results were decided at one time.
    std::string unsent_;
    std::int64_t decided_at_ns_ = 0;
  };

  /// `is_current` says whether this gateway has caught up with a leader.
  ListRelay(Env& env, const ListTable& committed, std::function<bool()> is_current)
      : env_(env), committed_(committed), is_current_(std::move(is_current)) {}

  /// Takes a record of results that has just been applied.
  void publish(const std::string& serialized);
  /// The ledger has been replaced by a checkpoint.
  void restart();
  /// The results from before that checkpoint.
  void take_earlier(NameMap<RunRecall::Run> runs);
  void set_leading(bool leads) { leads_ = leads; }
  /// Whether it has passed on a run of every view, and so can make the next edits whole.
  bool has_bases() const {
    return first_version_ != 0 && newest_version_ - first_version_ >= lists::kRunSeconds;
  }
  /// Call it every few milliseconds.
  void tick();

 private:
  struct Reader {
    Follower* follower = nullptr;
    std::uint64_t definition = 0;  ///< The last that it was sent.
    std::int64_t has_before = 0;   ///< Until it is greeted: it has the results before this key.
    bool is_greeted = false;
  };

  struct Topic {
    std::string_view last() const { return std::string_view(run).substr(last_at); }
    /// Makes the last result whole, and forgets those before it.
    void fold();

    std::vector<Reader> readers;
    /// The view's results since this gateway started, from the last whole one on, as encoded
    /// ListMessages.
    std::string run;
    std::size_t last_at = 0;
    bool starts_whole = false;
    std::uint64_t definition = 0;
    std::int64_t decided_at_ns = 0;
    /// Of the last result, and of the one before.
    std::int64_t key = 0;
    std::int64_t previous_key = 0;
  };

  void queue(std::string_view view, const Topic& topic, Reader& reader) const;
  /// Gives the results to their topics, and if this gateway is anyone's source, to their readers.
  void file(const StoredBatch& batch, std::int64_t key, bool is_source);
  void catch_up();
  void follow_rush(const StoredBatch& batch);
  void greet_soon();

  Env& env_;
  const ListTable& committed_;
  std::function<bool()> is_current_;
  bool was_current_ = false;  ///< When that was last asked.
  bool leads_ = false;
  std::vector<Follower*> followers_;
  /// Of the views that are in force or followed.
  NameMap<Topic> topics_;
  std::uint64_t revision_ = 0;
  /// Of the results that it has passed on.
  std::int64_t first_version_ = 0;
  std::int64_t newest_version_ = 0;
  /// How many are of the newest version.
  std::size_t newest_results_ = 0;
  Handle rush_;
  /// While that lasts, a gateway that is nobody's source only keeps the batches, with their keys.
  std::vector<std::pair<std::string, std::int64_t>> unfiled_;
  Handle flushing_;
  Handle greeting_;
};

}  // namespace comove
