#pragma once

#include <cstddef>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "history/index_keeper.hpp"
#include "history/spell_page.hpp"

namespace comove::history {

/// Finds when symbols shared a group. A search goes from the newest period back, and takes each
/// from the shelf, or else from another publisher, or else makes it from the log's results. It
/// answers with what it has after about a second. The cluster's own views are searched as their
/// results come, so that their periods are made.
class SpellIndex {
 public:
  static constexpr std::size_t kMaxSymbols = 64;
  static constexpr int kUsualSpells = 100;
  static constexpr int kMaxSpells = 10'000;

  using Page = SpellPage;

  SpellIndex(Env& env, History& history, IndexFiles& files);
  SpellIndex(SpellIndex&&) = delete;
  ~SpellIndex();

  /// Calls `found`, or else `failed`.
  void find(const Range& range, Company company, std::size_t limit,
            std::function<void(const Page&)> found, Reply failed);
  /// Replies with the page in JSON.
  void describe(const Range& range, Company company, std::size_t limit, Reply reply);

  IndexKeeper& keeper() { return *keeper_; }

 private:
  /// While the lane works for it, it is the lane's.
  struct Search {
    Range range;
    /// It has no symbols if it only keeps the index up.
    Company company;
    std::size_t limit = 0;
    std::function<void(const Page&)> found;
    Reply failed;
    std::uint64_t epoch = 0;
    /// It has been through all from here on.
    Version searched_from;
    ViewFiles files;
    Instant ends_at;
    SpellList list;
    std::vector<Run> runs;
    /// Other publishers, each with the version down to which it has told what it has.
    std::map<std::size_t, Version> told_from;
    /// What they have told, of the company alone.
    std::map<Version, std::shared_ptr<Draft>> borrowed;
    /// That of period(), if it has been found, and whether it is one of those.
    std::shared_ptr<Draft> draft;
    bool is_borrowed = false;
    std::vector<wire::Result> results;
    Handle turn;
    Handle waiting;

    /// The next period to look at.
    Version period() const { return period_of(searched_from - 1s, range.step); }
    Version period_end() const { return period() + files.period_length(); }
    /// A draft must have come this far.
    Version needed() const { return std::min(period_end(), range.last + 1s); }
    bool is_complete() const { return searched_from <= range.from || list.spells().size() > limit; }
    /// Takes the next period, if it is to be had without asking anyone. Blocks.
    bool take_next(Shelf& shelf);
    Page page() const;
  };
  using SearchRef = std::list<Search>::iterator;

  void take_periods(SearchRef search);
  void skip_to_results(SearchRef search);
  /// Asks the next publisher that may have the period. If there is none, it reads the log.
  void borrow(SearchRef search);
  void read_results(SearchRef search);
  /// Runs `next` if the search is to go on.
  Archive::Done then(SearchRef search, std::function<void()> next);
  Search end(SearchRef search);

  Env& env_;
  History& history_;
  Archive& archive_;
  IndexFiles& files_;
  SharedAnswers shared_;
  Turnstile turnstile_;
  std::list<Search> searches_;
  Handle timer_;
  std::optional<IndexKeeper> keeper_;
};

}  // namespace comove::history
