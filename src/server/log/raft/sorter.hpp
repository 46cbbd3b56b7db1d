#pragma once

#include <cstddef>
#include <functional>
#include <map>
#include <optional>

#include "log/storage/store.hpp"

namespace comove::log {

/// Puts a leader's appends back in order, for a follower that gets some of them through another
/// (see Dispatcher). Raft takes them in any order, but would reject one that comes early.
///
/// The gate needs that nothing comes from a leader's earlier boot once a later one has been heard.
/// So an append that was passed on counts only while its leader's own link, on which an append of
/// that term has come, is still the present one.
class Sorter {
 public:
  /// If none comes the other way for so many ticks, the first that waits is let through to be
  /// rejected. A pause of this process counts as one.
  static constexpr int kPatienceTicks = 4;
  /// It waits a tick more for each so many bytes that have come early, since the other way's queue
  /// may be that much longer.
  static constexpr std::size_t kBytesPerTick = 512 << 10;

  using Take = std::function<void(std::size_t leader, wire::LogAppend&)>;

  Sorter(const Store& store, Take take) : store_(store), take_(std::move(take)) {}

  /// `take` gets it now or later, or never. What it says is committed counts at once.
  void receive(std::size_t peer, wire::LogAppend& append);

  /// The peer's link to us has closed, or been replaced.
  void forget(std::size_t peer);

  /// Call it with Member::tick().
  void tick();

 private:
  struct Source {
    std::size_t leader = 0;
    Term term = 0;
    bool operator==(const Source&) const = default;
  };

  void take_commit(const wire::LogAppend& early);
  void take_first();

  const Store& store_;
  Take take_;
  std::optional<Source> source_;
  /// By the entry that each follows. The leader's window bounds them.
  std::multimap<Index, wire::LogAppend> early_;
  int idle_ticks_ = 0;
};

}  // namespace comove::log
