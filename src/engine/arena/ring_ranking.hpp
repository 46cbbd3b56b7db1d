#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <optional>
#include <stop_token>
#include <utility>
#include <vector>

#include "arena/contest.hpp"
#include "arena/leads.hpp"
#include "arena/limits.hpp"
#include "groups/rules.hpp"

namespace comove {

/// Fills the ranks from the top down, each with the largest clique that any lead's ring gives among
/// the slots that are still free.
///
/// It does so twice for a version. Before the close it draws the rings and searches them at length.
/// After it, it mends what it found with a short search, and makes each group maximal in the whole
/// market. A ring is drawn when it is first needed, so whatever was not prepared is done then.
/// One by one that could take longer than a step, and the judge would never catch up. So the later
/// groups that missed their long search get it side by side. So do large ones their short search,
/// since a move of the whole market makes all of them outgrow their rings at once.
class RingRanking {
 public:
  /// A large lead gets no ring. The series and the crew are borrowed.
  RingRanking(const KnownSeries& series, const ArenaLimits& limits, std::uint64_t seed, Crew& crew)
      : series_(series),
        most_members_(limits.large),
        many_members_(limits.many_members),
        random_(seed),
        contest_(series, random_()),
        crew_(crew) {}

  /// Forgets the leads and their rings, as it must when the series' products no longer hold.
  void clear() {
    entries_.clear();
    was_prepared_ = false;
  }

  /// Takes further leads. Ties go to `previous`, which are leads too. Both may hold any numbers.
  void add(const Groups& previous, const Groups& leads);

  struct Task {
    GroupRules rules;
    /// Groups that take the first ranks as they are. After the close they are maximal.
    Groups given;
    /// Cliques of the closed window that are good enough to get no ring.
    Groups found;
    /// The most that the search for the first group may take after the close.
    Work work = 0;
    /// Whether the leads are so poor that the market is to be sampled for others.
    bool is_lost = false;
    std::stop_token stop;
  };

  /// After the close: cliques that share no slot, the largest first, to none of which anything that
  /// the earlier ones leave can be added.
  Groups rank(Task task);

  /// The cliques that took no rank, as leads for the next version.
  Groups runners_up() const;

  /// How many slots the rings have.
  std::size_t ringed() const;

 private:
  struct Entry {
    /// Where a search starts.
    Clique lead;
    /// The size of the lead as it was given, and as it was when the ring was drawn.
    std::size_t given_size = 0;
    std::size_t drawn_size = 0;
    /// The previous group that it continues, if any.
    Clique favoured;
    std::optional<Ring> ring;
    /// The outcome of its last search, if that was on this side of the close.
    Clique found;
    bool is_maximal = false;
    bool was_searched_as_first = false;
    bool is_ranked = false;
    /// Others have given back their ranks for it.
    bool is_admitted = false;
    /// The most that it is expected to give, which decides whose turn it is.
    std::size_t hope = 0;
  };

  /// What one entry's search may use, and how hard it tries.
  struct Turn {
    const FreeSlots& free;
    Contest& contest;
    bool may_be_first = false;
    bool is_brief = false;
  };

  /// A *seed* is a lead of which nothing is known until it has been searched, so it goes first.
  static constexpr std::size_t kSeedsHope = SIZE_MAX;
  static bool is_seed(const Entry& entry) { return entry.hope == kSeedsHope; }

  void add_lead(const Clique& lead);
  void begin();
  void fill_ranks();
  void fill_first_rank();
  std::size_t count_led() const;
  bool advance(Entry& entry);
  void search(Entry& entry);
  void search_side_by_side(bool is_brief);
  void search_from(Entry& entry, Clique start, const Turn& turn) const;
  Clique search_ring(const Entry& entry, Clique start, const Turn& turn) const;
  void draw(Entry& entry, const Clique& centre, const Turn& turn) const;
  void take_rank(Entry& entry);
  void give_back_ranks_below(std::size_t size);
  bool try_lead(Clique lead);
  void try_moves(Shift shift);
  std::optional<std::size_t> try_sample(std::size_t most_gains);
  std::size_t hope_of(const Entry& entry) const;
  std::pair<std::size_t, bool> claim_of(const Entry& entry) const;
  std::size_t size_to_beat() const;
  Clique free_part(const Clique& slots) const;

  const KnownSeries& series_;
  std::size_t most_members_;
  std::size_t many_members_;
  Random random_;
  Contest contest_;
  Crew& crew_;
  std::list<Entry> entries_;
  bool was_prepared_ = false;
  /// Closes since a sweep, or since a sample of the market showed nothing new.
  std::size_t unsampled_ = 0;

  /// The rest is of the last call of rank().
  Task task_;
  FreeSlots free_;
  std::vector<Entry*> ranked_;
};

}  // namespace comove
