#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "history/index_files.hpp"
#include "history/index_peers.hpp"
#include "history/shelf.hpp"

namespace comove::history {

/// Keeps the shelf of the index of groups stocked without reading the log. It indexes the results
/// of the list views that are at home here as they come, copies from other publishers what it has
/// missed of those and of the whole market's views, and answers their questions. Without a disk it
/// does none of that.
class IndexKeeper {
 public:
  /// How often it takes the results that have come, unless a search needs them sooner.
  static constexpr Duration kHarvestPeriod = 2s;
  /// From the end of one round of copying to the next. Any new view is copied at once.
  static constexpr Duration kRoundPause = 10min;

  IndexKeeper(Env& env, IndexFiles& files);

  /// Runs `work` on the shelf's lane, once that has all results that have come, and then `done`
  /// here. If `work` throws Error it has only been cut short.
  void post(std::function<void(Shelf&)> work, std::function<void()> done);

  IndexPeers& peers() { return peers_; }

  /// Replies to another publisher's IndexMessage.
  void answer(const std::string& question, std::function<void(std::string)> reply);

 private:
  /// The copying of one view.
  struct Copying {
    std::string view;
    /// Those that are yet to be asked. The first is asked about the periods before `before`.
    std::vector<std::size_t> peers;
    Version before = kEndOfTime;
    bool has_failed = false;
    /// For a view of the whole market, this comes after its spells.
    bool is_of_events = false;
  };
  static constexpr Version kEndOfTime{std::chrono::seconds{1LL << 36}};

  void tick();
  void save_completed();
  /// Queues the views that are new, or all if a round is due.
  void plan_copying();
  void copy_soon(const std::string& view);
  void copy_next();
  void ask_peer();
  /// `epoch` is that in which it was asked for.
  void store(wire::IndexAnswer answer, std::uint64_t epoch);
  /// The view's newest result that has been heard, or 0.
  Version newest(const std::string& view) const;

  Env& env_;
  const publisher::Outlook& publisher_;
  IndexFiles& files_;
  std::shared_ptr<publisher::Harvest> harvest_;
  IndexPeers peers_;
  /// It is fixed for the life of a cluster, and 0 until the settings are known.
  std::chrono::seconds step_{};
  /// When each view that is indexed here is next to be copied.
  std::map<std::string, Instant> copy_at_;
  std::deque<std::string> due_;
  std::optional<Copying> copying_;
  Handle copy_step_;
  Handle timer_;
  Shelf shelf_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::history
