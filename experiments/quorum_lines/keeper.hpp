#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>

#include "fold.hpp"
#include "notes.hpp"
#include "plan.hpp"
#include "synced_file.hpp"

namespace comove::quorum {

/// One replica of one line, on a thread of its own. It stores the producer's batches in order, says
/// how far it has synced, and fetches from the other replicas whatever it lacks.
class Keeper {
 public:
  struct Handlers {
    /// The constructor calls it too, for each batch that it finds on disk.
    std::function<void(std::uint64_t number, UnixNanos reached)> on_synced;
    /// One for each cut, in order.
    std::function<void(Part)> on_part;
  };

  Keeper(Env& env, const Plan& plan, Seat seat, std::uint32_t line, Handlers handlers);

  /// Gets the batches up to `through`, asking replica `source` first.
  void want(std::uint64_t through, std::uint32_t source);

  /// The next version ends with batch `through`.
  void cut(std::uint64_t through);

 private:
  void receive(Link& caller, Note& note);
  void take(Note& note);
  void synced(std::uint64_t number);
  void fold();
  void fetch_after(Duration delay);
  void serve(Link& peer, const Fetch& fetch) const;

  Env& env_;
  std::uint32_t rank_;
  Handlers handlers_;
  /// Every batch from the first, with no gap. Nothing is ever dropped.
  std::deque<Batch> batches_;
  std::map<std::uint64_t, Note> beyond_gap_;
  std::uint64_t synced_ = 0;
  std::uint64_t wanted_ = 0;
  std::uint32_t source_ = 0;
  std::deque<std::uint64_t> cuts_;
  Fold fold_;
  SyncedFile file_;
  Callers callers_;
  std::array<std::unique_ptr<Dialer>, kReplicas> peers_;
  Handle fetcher_;
  Handle folder_;
  Handle receipt_;
};

}  // namespace comove::quorum
