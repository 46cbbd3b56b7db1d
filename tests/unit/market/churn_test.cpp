// The book, the universe and the trail on markets whose symbols come and go, against a definition
// that forgets nothing.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <deque>
#include <map>
#include <set>

#include "base/random.hpp"
#include "log/replicated_log.hpp"
#include "market/price_table.hpp"
#include "market/reslotter.hpp"
#include "market/trail.hpp"
#include "wire/frame.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

using testing::Contains;
using testing::IsEmpty;
using Returns = std::map<std::string, std::int32_t>;

constexpr Version kT = to_version(1'700'000'000);

wire::Settings settings_of(std::uint32_t window, std::uint32_t min_moves) {
  wire::Settings settings = wire::default_settings();
  settings.set_window(window);
  settings.set_min_moves(min_moves);
  settings.set_max_gap(3);
  return settings;
}

void add(PriceTable& book, const std::string& symbol, UnixNanos time, std::int64_t price) {
  const Quote quote{time, book.symbols().intern(symbol), {price}, {price}};
  book.add({&quote, 1});
}

wire::BookState saved(const PriceTable& book) {
  wire::BookState state;
  book.save(state);
  return state;
}

/// Follows a chain of steps as a node does.
struct Follower {
  Returns take(const wire::Step& step) {
    names.resize(step.returns_size());
    std::ranges::copy(step.new_symbols(), names.end() - step.new_symbols_size());
    for (const auto& change : step.reassigned()) names.at(change.slot()) = change.symbol();
    Returns returns;
    for (int slot = 0; slot < step.returns_size(); ++slot) {
      if (step.returns(slot) != 0) returns[names[slot]] = step.returns(slot);
    }
    for (int i = 0; i < step.unslotted_symbols_size(); ++i) {
      returns[step.unslotted_symbols(i)] = step.unslotted_returns(i);
    }
    return returns;
  }

  std::vector<std::string> names;
};

/// The returns by spec/arithmetic.md, from the whole log at each seal.
struct Definition {
  Returns seal(Version version) {
    const std::map<std::string, Quote> before = prices;
    for (const auto& [symbol, quote] : log) {
      if (quote.time >= version || !is_usable(quote, 1000)) continue;
      if (!prices.contains(symbol) || quote.time >= prices[symbol].time) prices[symbol] = quote;
    }
    Returns returns;
    for (const auto& [symbol, a] : before) {
      const Quote& b = prices[symbol];
      const std::int32_t value = step_return(a.bid.nanos + a.ask.nanos, b.bid.nanos + b.ask.nanos);
      if (value != 0 && a.time >= version - 3s) returns[symbol] = value;
    }
    return returns;
  }

  std::vector<std::pair<std::string, Quote>> log;
  std::map<std::string, Quote> prices;
};

/// The versions that a node remembers, and their returns.
struct Memory {
  void take(const wire::Step& step, const Returns& returns) {
    const wire::Settings& now = step.settings();
    if (now.trading_time() != settings.trading_time() || step.previous() == 0) {
      versions.clear();
    } else if (!now.trading_time()) {
      for (auto v = step.previous() + 1; v < step.version(); ++v)
        versions.emplace_back(v, Returns{});
    }
    if (!now.trading_time() || !returns.empty()) versions.emplace_back(step.version(), returns);
    while (versions.size() > std::min(now.window(), settings.window())) versions.pop_front();
    settings = now;
  }

  /// Whoever can have an edge has a slot, and whoever has a slot has moved.
  void check(const std::vector<std::string>& slots) const {
    std::map<std::string, std::uint32_t> moves;
    for (const auto& [version, returns] : versions) {
      for (const auto& [symbol, value] : returns) ++moves[symbol];
    }
    for (const auto& [symbol, count] : moves) {
      if (count >= settings.min_moves()) {
        ASSERT_EQ(std::ranges::count(slots, symbol), 1) << symbol;
      }
    }
    for (const std::string& name : slots) ASSERT_TRUE(name.empty() || moves.contains(name)) << name;
  }

  wire::Settings settings;
  std::deque<std::pair<std::int64_t, Returns>> versions;
};

/// Late, early and unusable quotes of a few symbols, which are replaced as time passes.
void add_disorderly_quotes(Random& random, int turn, PriceTable& book, Definition& definition) {
  for (auto left = random.chance(0.2) ? 0 : random.below(14); left > 0; --left) {
    const auto bid = static_cast<std::int64_t>(1000 + random.below(50));
    const auto ask = static_cast<std::int64_t>(bid - 10 + random.below(140));
    const std::string symbol = std::to_string((turn / 6 + random.below(6)) % 17);
    const Duration offset = (turn == 0 ? 0s : -3s) + random.below(12) * 500ms;
    const Quote quote{
        std::max(book.sealed(), kT) + offset, book.symbols().intern(symbol), {bid}, {ask}};
    definition.log.emplace_back(symbol, quote);
    book.add({&quote, 1});
  }
}

TEST(Churn, ChangesNoReturnAndLeavesNoEdgeWithoutASlot) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    PriceTable book(settings_of(8, 3));
    Definition definition;
    Follower follower;
    Memory memory{book.settings()};
    const wire::Settings other = settings_of(25, 2);
    Reslotter reslotter;
    Follower other_follower;
    Memory other_memory{other};
    std::set<std::string> holders_of_first_slot;
    for (int turn = 0; turn < 150; ++turn) {
      add_disorderly_quotes(random, turn, book, definition);
      if (random.chance(0.05)) {
        wire::Settings changed = settings_of(4 + random.below(12), random.below(5));
        changed.set_trading_time(random.chance(0.3));
        book.set_settings(changed);
      }
      PriceTable restored(saved(book));
      const Version latest = std::max(book.sealed(), kT) + (1 + random.below(20)) * 1s;
      const Version version = std::min(latest, book.first_open().value_or(latest));
      const wire::Step step = book.seal(version);
      ASSERT_EQ(restored.seal(version).SerializeAsString(), step.SerializeAsString());
      ASSERT_TRUE(std::ranges::equal(restored.symbols().names(), book.symbols().names()));

      const Returns returns = definition.seal(version);
      ASSERT_EQ(follower.take(step), returns);
      ASSERT_EQ(follower.names, book.slot_names());
      memory.take(step, returns);
      ASSERT_NO_FATAL_FAILURE(memory.check(follower.names));
      ASSERT_EQ(step.reaches_from(),
                memory.versions.empty() ? step.version() : memory.versions[0].first);
      if (!follower.names.empty()) holders_of_first_slot.insert(follower.names[0]);

      const wire::Step again = reslotter.apply(step, other);
      ASSERT_EQ(other_follower.take(again), returns);
      other_memory.take(again, returns);
      ASSERT_NO_FATAL_FAILURE(other_memory.check(other_follower.names));
    }
    EXPECT_GT(holders_of_first_slot.size(), 2U);
  }
}

/// Seals one more version, in which the symbols from `first` to before `end` move.
wire::Step move_all(PriceTable& book, int first, int end, std::uint32_t slot_limit = 0,
                    wire::Trail* trail = nullptr) {
  const Version from = std::max(book.sealed(), kT);
  for (int i = first; i < end; ++i)
    add(book, "S" + std::to_string(i), from, 1000 + count(from) % 2);
  return book.seal(from + 1s, slot_limit, trail);
}

TEST(Churn, CostsWhatTheLiveSymbolsDo) {
  PriceTable book(settings_of(10, 4));
  for (int day = 0; day < 1000; ++day) {
    const wire::Step step = move_all(book, day, day + 100);
    ASSERT_LE(step.returns_size(), 110);
    ASSERT_LE(book.symbols().size(), 112U);
  }
}

TEST(Churn, ShrinksTheSlotsOnceMostAreVacant) {
  PriceTable book(settings_of(10, 4));
  Follower follower;
  for (int i = 0; i < 10; ++i) follower.take(move_all(book, 0, 300));
  for (int i = 0; i < 12; ++i) follower.take(move_all(book, 50, 300));
  EXPECT_EQ(follower.names.size(), 300U);
  for (int i = 0; i < 12; ++i) follower.take(move_all(book, 280, 300));
  EXPECT_EQ(follower.names.size(), 20U);
  EXPECT_EQ(follower.take(move_all(book, 280, 300)).count("S299"), 1U);
}

TEST(Junk, GetsNoSlotAndIsForgotten) {
  for (const std::int64_t price : {0, 1000}) {
    PriceTable book(settings_of(10, 4));
    for (int turn = 0; turn < 3; ++turn) {
      for (int i = 0; i < 100'000; ++i) {
        add(book, "J" + std::to_string(i), kT + turn * 1s, price + price / 1000 * turn);
      }
      EXPECT_THAT(move_all(book, 0, 5).returns(), IsEmpty());
    }
    for (int i = 0; i < 12; ++i) EXPECT_LE(move_all(book, 0, 6).returns_size(), 6);
    EXPECT_THAT(book.slot_names(), Contains("S5"));
    EXPECT_EQ(book.symbols().in_use(), 6U);
  }
}

TEST(Junk, InAFloodPushesOutOlderJunkAndNotANewListing) {
  PriceTable book(settings_of(300, 4));
  for (int turn = 0; turn < 9; ++turn) {
    for (int i = 0; i < 70'000; ++i) add(book, fmt::format("{}.{}", turn, i), kT + turn * 1s, 1000);
    EXPECT_LE(move_all(book, 0, turn < 4 ? 1 : 2).instruments(), Listings::kMaxListed);
  }
  EXPECT_THAT(book.slot_names(), testing::ElementsAre("S0", "S1"));
}

// Stored logs are checked against the steps that their quotes give, so this order must not change.
TEST(Slots, AreGivenOutInTheOrderOfTheQuotesAndNotOfTheSymbols) {
  PriceTable book(settings_of(10, 2));
  for (const char* symbol : {"A", "B", "C"}) book.symbols().intern(symbol);
  for (const char* symbol : {"C", "B", "A"}) add(book, symbol, kT, 1000);
  book.seal(kT + 1s);
  EXPECT_THAT(saved(book).sealed().symbol(), testing::ElementsAre(2, 1, 0));

  for (const char* symbol : {"B", "C", "A"}) add(book, symbol, kT + 1s, 1001);
  add(book, "A", kT + 2s, 1002);
  add(book, "B", kT + 1s, 1003);
  EXPECT_THAT(saved(book).open(0).symbol(), testing::ElementsAre(1, 2, 0));
  EXPECT_THAT(book.seal(kT + 2s).unslotted_symbols(), testing::ElementsAre("B", "C", "A"));

  for (const char* symbol : {"C", "B"}) add(book, symbol, kT + 2s, 1004);
  EXPECT_THAT(book.seal(kT + 3s).new_symbols(), testing::ElementsAre("B", "C", "A"));
}

TEST(Slots, OfTheLargestMarketFitARecordAlsoWithLongNamesAndTheWidestReturns) {
  constexpr std::size_t kNameBytes = Listings::kMaxListedBytes / kMaxInstruments;
  PriceTable book(settings_of(10, 2));
  std::vector<Quote> quotes(kMaxInstruments);
  for (std::uint32_t i = 0; i < kMaxInstruments; ++i) {
    quotes[i].symbol = book.symbols().intern(fmt::format("{:0{}}", i, kNameBytes));
  }
  // They are listed, move without slots and get slots. Then the machines shrink to one slot, so
  // that both the step and the trail name them all.
  for (int turn = 0; turn < 5; ++turn) {
    const Price price{turn % 2 == 0 ? 1 : Price::kOne};
    for (Quote& quote : quotes) quote = {kT + turn * 1s, quote.symbol, price, price};
    book.add(quotes);
    wire::Record record;
    *record.mutable_seal() = book.seal(kT + (turn + 1) * 1s, turn / 4, record.mutable_trail());
    EXPECT_LT(record.ByteSizeLong(), log::kMaxPayloadBytes);
    if (turn != 3) continue;
    EXPECT_EQ(record.seal().returns_size(), kMaxInstruments);
    EXPECT_LT(record.seal().ByteSizeLong(), wire::kMaxClientFrameBytes / 4);
  }
}

TEST(Slots, BeyondTheLimitAreLeftOutAndSaidToBe) {
  PriceTable book(settings_of(10, 4));
  wire::Step step;
  for (int i = 0; i < 10; ++i) step = move_all(book, 0, 30);
  EXPECT_THAT(wire::crowding_notice(step), IsEmpty());
  step = move_all(book, 0, 30, 20);
  EXPECT_EQ(step.returns_size(), 20);
  EXPECT_EQ(step.unslotted_symbols_size(), 10);
  EXPECT_THAT(wire::crowding_notice(step), testing::HasSubstr("10 instruments have no edges"));
  for (int i = 0; i < 12; ++i) step = move_all(book, 10, 30, 20);
  EXPECT_EQ(step.left_out(), 0U);
  EXPECT_THAT(step.unslotted_symbols(), IsEmpty());
}

TEST(Slots, ThatAReplayGivesAreQuietByTheSealsAsByTheBook) {
  int quiet = 0;
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Random random(seed);
    PriceTable book(settings_of(6, 5));
    Definition definition;
    Reslotter by_seals;
    Reslotter by_book;
    for (int turn = 0; turn < 150; ++turn) {
      add_disorderly_quotes(random, turn, book, definition);
      const Version latest = std::max(book.sealed(), kT) + (1 + random.below(20)) * 1s;
      const wire::Step step = book.seal(std::min(latest, book.first_open().value_or(latest)));
      const std::string right = by_book.apply(step, settings_of(60, 1), &book).quiet();
      ASSERT_EQ(by_seals.apply(step, settings_of(60, 1)).quiet(), right) << seed << ' ' << turn;
      quiet += step.quiet_turns().fell_size();
    }
  }
  EXPECT_GT(quiet, 100);
}

TEST(Slots, ThatWereTooFewStayAsTheyWereInAReplayWithTheSameSettings) {
  PriceTable book(settings_of(10, 4));
  Reslotter same;
  Reslotter other;
  Follower follower;
  int crowded = 0;
  for (int day = 0; day < 60; ++day) {
    const wire::Step step = move_all(book, day, std::min(day + 30, 70), 20);
    const wire::Step again = same.apply(step, book.settings());
    ASSERT_EQ(follower.take(again).size(), day == 0 ? 0 : std::min(29, 70 - day));
    EXPECT_EQ(again.left_out(), step.left_out());
    EXPECT_EQ(other.apply(step, settings_of(10, 3)).left_out(), 0U);
    if (step.left_out() == 0) continue;
    ++crowded;
    EXPECT_EQ(follower.names, book.slot_names());
  }
  EXPECT_GT(crowded, 30);
}

TEST(Format1, GivesEveryInstrumentASlotAndThenLetsTheJunkGo) {
  PriceTable book(settings_of(10, 4));
  add(book, "junk", kT, 0);
  add(book, "A", kT, 1000);
  Follower follower;
  follower.take(book.seal_format_1(kT + 1s));
  add(book, "A", kT + 1s, 1001);
  EXPECT_THAT(follower.take(book.seal_format_1(kT + 2s)), testing::ElementsAre(testing::Key("A")));
  EXPECT_THAT(follower.names, testing::ElementsAre("junk", "A"));

  wire::BookState old_checkpoint = saved(book);
  old_checkpoint.clear_idle_s();
  old_checkpoint.clear_universe();
  PriceTable restored(old_checkpoint);
  follower.take(book.seal(kT + 3s));
  restored.seal(kT + 3s);
  EXPECT_THAT(follower.names, testing::ElementsAre("", "A"));
  EXPECT_EQ(saved(restored).SerializeAsString(), saved(book).SerializeAsString());
}

TEST(Trail, TellsTheNamesAtAnyVersionWithoutThePresentOnes) {
  PriceTable book(settings_of(10, 4));
  std::vector<wire::Trail> trails(200);
  std::vector<std::vector<std::string>> slots;
  std::vector<std::vector<std::string>> tables;
  for (int day = 0; day < 200; ++day) {
    move_all(book, day < 60 ? day : 200 + day / 4, 270 + day / 3, 0, &trails[day]);
    slots.push_back(book.slot_names());
    tables.emplace_back(book.symbols().names().begin(), book.symbols().names().end());
  }
  for (std::size_t day = 0; day + kTrailSeals < trails.size(); ++day) {
    TrailReader of_slots;
    TrailReader of_table;
    for (std::size_t later = day + 1; !of_slots.is_complete(); ++later) {
      of_slots.take(trails[later].slots());
      of_table.take(trails[later].table());
    }
    of_slots.names().resize(slots[day].size());
    ASSERT_EQ(of_slots.names(), slots[day]) << day;
    for (std::size_t i = 0; i < tables[day].size(); ++i) {
      ASSERT_TRUE(tables[day][i].empty() || tables[day][i] == of_table.names().at(i)) << day;
    }
  }
}

TEST(Slots, ASealNamesAllWithoutOneThatFallQuietOrComeBackTogether) {
  constexpr int kNames = 100'000;
  PriceTable book(settings_of(20, 10));
  int woke = 0;
  int fell = 0;
  for (int i = 0; i < kNames; ++i) add(book, fmt::format("{:060}", i), kT, 100);
  for (Version version = kT + 1s; version < kT + 8s; version += 1s) {
    add(book, "OPEN", version - 1ms, 100);
    const wire::Step step = book.seal(version);
    woke += step.quiet_turns().woke_size();
    fell += step.quiet_turns().fell_size();
  }
  EXPECT_EQ(woke, kNames + 1);
  EXPECT_EQ(fell, kNames);
}

}  // namespace
}  // namespace comove
