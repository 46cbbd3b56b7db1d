#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "history/index_files.hpp"
#include "history/spells.hpp"

namespace comove::history {

/// Finds when symbols shared a group. It makes each period's file from the log's results: as they
/// come for the cluster's own views, and otherwise when first asked. Searches run one at a time,
/// from the newest period back, and each answers with what it has after about a second.
class SpellIndex {
 public:
  static constexpr std::size_t kMaxSymbols = 64;
  static constexpr int kUsualSpells = 100;
  static constexpr int kMaxSpells = 10'000;

  struct Page {
    /// The newest first.
    std::vector<Spell> spells;
    /// The end of what is left of the range.
    std::optional<Version> earlier;
  };

  SpellIndex(Env& env, History& history, IndexFiles& files);

  /// Calls `found`, or else `failed`.
  void find(const Range& range, Company company, std::size_t limit,
            std::function<void(const Page&)> found, Reply failed);
  /// Replies with the page in JSON.
  void describe(const Range& range, Company company, std::size_t limit, Reply reply);

 private:
  struct Search {
    Range range;
    Company company;
    std::size_t limit = 0;
    std::function<void(const Page&)> found;
    Reply failed;
    std::uint64_t rewinds = 0;
    /// It has been through all from here on.
    Version searched_from;
    ViewFiles files;
    Instant ends_at;
    SpellList list;

    /// The next period to look at.
    Version period() const { return period_of(searched_from - 1s, range.step); }
    bool is_complete() const { return searched_from <= range.from || list.spells().size() > limit; }
    void take(const Shared& shared);
    /// Takes the next period from its file, if it has one. Blocks.
    bool load();
    Page page() const;
  };
  struct Draft {
    Period period;
    /// It has the results before this.
    Version next;
  };

  void begin();
  void read_files();
  void skip_to_results();
  void read_results();
  Archive::Done then(std::function<void()> next);
  /// Takes the search that is under way off the queue.
  Search end();

  Env& env_;
  History& history_;
  Archive& archive_;
  IndexFiles& files_;
  SharedAnswers shared_;
  /// The first is under way. While the lane works, these three are its own.
  std::deque<Search> searches_;
  /// By their files' seed and their period.
  std::map<std::pair<std::string, Version>, Draft> drafts_;
  std::vector<wire::Result> results_;
  Handle reading_;
  Handle next_turn_;
  Handle timer_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::history
