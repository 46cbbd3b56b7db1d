#pragma once

#include <boost/json/array.hpp>
#include <cstddef>
#include <list>
#include <memory>
#include <string>

#include "history/spell_index.hpp"

namespace comove::history {

/// Gives the events of long or old ranges, and those of one symbol. History finds a period's events
/// once, and a file then keeps them.
class EventIndex {
 public:
  /// The longest range. It is over a day at a step of a second.
  static constexpr int kMaxSteps = 100'000;

  EventIndex(Env& env, History& history, IndexFiles& files, SpellIndex& spells);

  /// If `symbol` is not empty, only those of groups that list it.
  void events(const Range& range, std::string symbol, Reply reply);

 private:
  struct Search {
    Range range;
    std::string symbol;
    Reply reply;
    std::uint64_t rewinds = 0;
    /// It has been through all before this.
    Version next = range.from;
    ViewFiles files;
    boost::json::array gaps = hidden_gaps(range);
    boost::json::array events;
    /// Of the symbol, the newest first.
    std::vector<Spell> spells;

    /// The period of `next`.
    Range period() const;
    /// Takes History's answer for that period, or for the range's part of it.
    void take(std::string_view answer);
    bool load();
    std::string describe();
  };
  using SearchRef = std::list<Search>::iterator;

  void begin(const Range& range, std::string symbol, Reply reply);
  void read_files(SearchRef search);
  void ask_history(SearchRef search);
  void read_spells(SearchRef search, Version to);
  void answer(SearchRef search);
  /// Ends the search with any answer.
  Reply ending(SearchRef search);

  History& history_;
  IndexFiles& files_;
  SpellIndex& spells_;
  std::list<Search> searches_;
  Handle timer_;
  std::unique_ptr<Lane> lane_;
};

}  // namespace comove::history
