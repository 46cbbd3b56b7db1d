#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "log/peers.hpp"
#include "log/raft/holdings.hpp"
#include "log/storage/reader.hpp"

namespace comove::log {

/// Fetches from peers the history that this replica lacks: damaged files, holes, and whatever came
/// before its oldest entry. Replicas thin at different times and cut their files at different
/// places, so it asks for the marked entries of a range, and a peer takes them from wherever it has
/// them.
///
/// It goes through the wanted ranges in passes, from the oldest, one file at a time.
class HistoryRepairer {
 public:
  HistoryRepairer(Env& env, const Config& config, Store& store, Reader& reader, Peers& peers,
                  LastWord last_word);

  /// Serves a peer.
  void receive(std::size_t peer, const wire::LogHistoryFetch& fetch);
  void receive(std::size_t peer, wire::LogHistoryFetched& fetched);

  /// Whether entries are missing that peers may have. They have not been asked in vain.
  bool is_copying() const;
  /// The damaged files, and the holes that no peer could fill and that retention does not explain.
  std::size_t count_damage() const;
  /// The last entry of the hole in the history around `index`, if no peer can fill it. Otherwise 0.
  Index end_of_lasting_hole(Index index) const;

 private:
  /// The making of one file.
  struct Job {
    Range wanted;
    /// It replaces a damaged file, and is of no use until it is complete.
    bool repairs = false;
    std::shared_ptr<HistoryFiles::Draft> draft;
    /// It began during a reset, so the shelf may have gained what it did not find.
    bool is_early = false;
    /// The peers that have yet to decline the draft's next entry. The first has been asked.
    std::deque<std::size_t> peers;
    /// The earliest later entry that a peer has offered instead.
    std::optional<Index> offer;
    /// Set by a refusal. Cleared for good by a voter that is silent or cannot be asked, or if a
    /// peer has whole segments, which the Repairer is fetching.
    std::optional<bool> is_refused;
    /// A peer has answered for the voters that are silent.
    bool is_expired = false;
    /// One of those may have the entries all the same, until it returns and deletes them.
    bool may_be_kept = false;
  };

  /// What the present pass has found of the entries just before `end`.
  struct Stretch {
    Index end = 0;
    /// From these on, they were asked for in vain, and no voter may keep them.
    Index in_vain_from = 0;
    Index denied_from = 0;
  };

  std::vector<Range> missing() const;
  /// Whether its start can be had from the shelf, which may have grown since the peers were asked.
  bool is_shelved(Range range) const;
  bool is_before_oldest(Range range) const { return range.last < store_.first_marked(); }
  /// As LogHistoryFetched's, for the entries up to `last`.
  bool is_expired(Index last) const;
  /// The latest entry at which any peer's marked entries are known to start.
  Index latest_start() const;
  void check();
  void find_gaps();
  void start_next();
  void read_own();
  void ask();
  void note_silence(std::size_t peer);
  void pass_over_peer();
  void add(SegmentRead read, UnixNanos sealed);
  void store_draft();
  /// Ends the job without a file, and goes on at `next`. Unless that was `in_vain`, the range is
  /// tried again soon.
  void give_up(Index next, bool in_vain);

  Env& env_;
  const Config& config_;
  Store& store_;
  Reader& reader_;
  Peers& peers_;
  LastWord last_word_;
  std::optional<Job> job_;
  /// How far the present pass has come, or 0 between passes.
  Index cursor_ = 0;
  /// The ranges whose last try brought nothing. They are tried again only from time to time.
  std::set<Range> in_vain_;
  /// Those of them that no voter has.
  std::set<Range> denied_;
  /// The wanted ranges that a peer has called gaps.
  std::set<Range> peers_gaps_;
  Stretch stretch_;
  Instant next_pass_{};
  /// After this replica's own disk has failed.
  Instant retry_at_{};
  std::optional<std::size_t> last_helper_;
  std::set<std::size_t> serving_;
  Handle answer_timeout_;
  Handle timer_;
};

}  // namespace comove::log
