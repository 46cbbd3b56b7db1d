// Batches of trades that are held up on their way to the log, and the room that folds need.
#include "catalog/door.hpp"
#include "catalog/messages.hpp"
#include "client/catalog_client.hpp"
#include "risk/books/book.hpp"
#include "risk/books/holds.hpp"
#include "risk/checking/rules.hpp"
#include "sim/gateway/rig.hpp"
#include "sim/world/seeds.hpp"

namespace comove {
namespace {

using Outcome = wire::CatalogOutcome;

wire::CatalogChange batch(std::uint64_t name, const std::string& book, const risk::Values& values,
                          std::optional<std::uint32_t> room = {}) {
  wire::Trades trades;
  wire::Trades::OfBook& own = *trades.add_books();
  own.set_book(book);
  *own.mutable_positions() = risk::pack(values);
  if (room) own.set_room(*room);
  wire::CatalogChange change;
  risk::add_write(change, risk::kTradesPrefix + std::to_string(name), &trades);
  return change;
}

wire::CatalogChange put(const Catalog& catalog, const std::string& id, const risk::Values& values) {
  std::optional<risk::BookHead> former;
  if (const wire::CatalogEntry* entry = catalog.find(risk::kBookPrefix + id))
    former.emplace(*entry);
  wire::CatalogChange change =
      risk::draft_revision(id, {}, former ? &*former : nullptr, nullptr, values, {}).change;
  change.clear_conditions();
  return change;
}

enum class Meanwhile : std::uint8_t {
  kTradeOfThePosition,
  kFoldedTradeOfThePosition,
  kPut,
  kPutOfTheSame,
  kDrop,
  kHold,
  kTradesThatFillTheBook,
  // A late batch may follow the rest.
  kTradeOfAnotherPosition,
  kTradeInAnotherBook,
  kPutOfAnotherBook,
  kFoldOfEarlierTrades,
  kCount,
};

struct Desks {
  explicit Desks(std::uint64_t seed) : rig(seed) {}

  CatalogClient& open(const std::string& host) {
    return rig.start<CatalogClient>(host, rig.world.machine(host), rig.cluster, host,
                                    std::vector<std::string>{"book/", "trades/", "fence/"},
                                    CatalogClient::OnChange{});
  }

  wire::CatalogOutcome make(wire::CatalogChange change) {
    std::optional<Outcome> outcome;
    const Handle trying = quick.change(std::move(change), [&](const auto& it) { outcome = it; });
    rig.world.run_until([&] { return outcome.has_value(); }, 10s);
    EXPECT_EQ(outcome.value().verdict(), Outcome::MADE);
    return outcome.value();
  }

  risk::Trade trade(const std::string& book, const risk::Values& values) {
    const Outcome outcome = make(batch(++batches, book, values));
    return {outcome.revision(), outcome.sealed(),
            std::make_shared<const wire::Positions>(risk::pack(values))};
  }

  void fold(const risk::Trade& trade) {
    make(risk::fold(risk::BookHead(*quick.copy().find("book/a")), {&trade, 1}, nullptr, {}, 8));
    wire::CatalogChange removal;
    risk::add_write(removal, risk::kTradesPrefix + std::to_string(batches), nullptr);
    make(removal);
  }

  void act(Meanwhile what, const risk::Trade& earlier) {
    wire::CatalogChange change;
    switch (what) {
      case Meanwhile::kTradeOfThePosition:
        trade("a", {{"CVX", 2}, {"XOM", 2}});
        return;
      case Meanwhile::kFoldedTradeOfThePosition:
        return fold(trade("a", {{"XOM", 2}}));
      case Meanwhile::kTradesThatFillTheBook:
        trade("a", {{std::string(60, 'A'), 2}, {std::string(60, 'B'), 2}});
        return;
      case Meanwhile::kTradeOfAnotherPosition:
        trade("a", {{"CVX", 2}});
        return;
      case Meanwhile::kTradeInAnotherBook:
        trade("b", {{"XOM", 2}});
        return;
      case Meanwhile::kFoldOfEarlierTrades:
        return fold(earlier);
      case Meanwhile::kPut:
      case Meanwhile::kPutOfAnotherBook:
        change = put(quick.copy(), what == Meanwhile::kPut ? "a" : "b", {{"CVX", 2}});
        break;
      case Meanwhile::kPutOfTheSame:
        change.add_writes()->set_key(risk::kRestatedPrefix + "a");
        break;
      case Meanwhile::kDrop:
        risk::add_write(change, "book/a", nullptr);
        break;
      default:
        risk::Holds(quick.copy(), rig.world.machine("quick").wall_clock(), "book/a")
            .take("a", change);
    }
    make(change);
  }

  Rig rig;
  CatalogClient& slow = open("slow");
  CatalogClient& quick = open("quick");
  std::uint64_t batches = 0;
};

/// Returns how many batches got the wrong verdict.
int count_wrong_verdicts(std::uint64_t seed, bool claims_to_have_seen_all) {
  Desks desks(seed);
  sim::World& world = desks.rig.world;
  int wrong = 0;
  for (int round = 0; round < static_cast<int>(Meanwhile::kCount); ++round) {
    for (const char* id : {"a", "b"}) desks.make(put(desks.quick.copy(), id, {{"XOM", 9}}));
    const risk::Trade earlier = desks.trade("a", {{"XOM", 8}});
    world.run_until([&] { return desks.slow.copy().revision() >= earlier.revision; }, 5s);

    bool is_held_up = true;
    world.network().inspector = [&](const std::string& from, auto&, wire::Message& message) {
      if (from != "slow" || !message.has_catalog()) return true;
      wire::CatalogMessage inner = wire::catalog_message(message);
      if (!is_held_up && claims_to_have_seen_all && inner.has_change()) {
        inner.mutable_change()->set_seen(desks.quick.copy().revision());
        message.set_catalog(inner.SerializeAsString());
      }
      return !is_held_up;
    };
    std::optional<Outcome> outcome;
    const Handle late = desks.slow.change(batch(1000 + round, "a", {{"XOM", 1}}, 100),
                                          [&](const auto& it) { outcome = it; });
    const auto what = static_cast<Meanwhile>(round);
    desks.act(what, earlier);
    if (world.random().chance(0.4)) {
      const std::string leader = desks.rig.leader();
      world.machine(leader).lose_power();
      world.machine(leader).reboot();
    }
    world.run_for(world.between(0s, 2s));
    is_held_up = false;
    world.run_until([&] { return outcome.has_value(); }, 10s);
    world.network().inspector = nullptr;
    const bool may_follow = what >= Meanwhile::kTradeOfAnotherPosition;
    wrong += outcome.value().verdict() == (may_follow ? Outcome::MADE : Outcome::CONFLICT) ? 0 : 1;
  }
  return wrong;
}

class LateTrades : public testing::TestWithParam<std::uint64_t> {};

TEST_P(LateTrades, AreVoidJustIfTheyWouldUndoOrOverfillSomething) {
  EXPECT_EQ(count_wrong_verdicts(GetParam(), false), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, LateTrades, sim::seeds(4));

TEST(LateTradesSabotage, ABatchThatClaimsToHaveSeenAllIsCaught) {
  EXPECT_GE(count_wrong_verdicts(1, true), 6);
}

TEST(Holds, NeverHaveAllOfSeveralBatchesWait) {
  Random random(1);
  for (int round = 0; round < 500; ++round) {
    Catalog catalog;
    std::array<wire::Trades, 4> batches;
    for (wire::Trades& own : batches) {
      const std::uint64_t first = random.below(6);
      for (int book = 0; book < 4; ++book)
        own.add_books()->set_book(std::to_string((first + book) % 6));
    }
    const auto holds_of = [&](std::size_t at) {
      return risk::Holds(catalog, {}, fmt::format("stream/{}", at), batches.at(at));
    };
    for (int turn = 0; turn < 10; ++turn) {
      const std::size_t at = random.below(batches.size());
      wire::CatalogChange change;
      holds_of(at).take(batches.at(at).books(static_cast<int>(random.below(4))).book(), change);
      catalog.apply(change, {});
    }
    bool may_any_go = false;
    for (std::size_t at = 0; at < batches.size(); ++at) {
      may_any_go |= std::ranges::none_of(batches.at(at).books(), [&](const auto& own) {
        return holds_of(at).must_wait_for(own.book());
      });
    }
    ASSERT_TRUE(may_any_go) << round;
  }
}

/// A book of XOM.N, whose XOM is set in format 7 under `then`, and another position under `now`.
risk::Values after_a_patch_of_format_7(const risk::Aliases& then, const risk::Aliases& now) {
  const risk::Values first{{"XOM.N", 5}};
  const wire::Positions base = risk::pack(first);
  risk::HeadPtr head = risk::draft_revision("a", {}, nullptr, nullptr, first, {}).revision->head;
  const auto patch = [&](const risk::Values& values, const risk::Aliases& aliases, int format) {
    const risk::Revision kept(head, base, aliases);
    head = risk::draft_revision("a", {}, head.get(), &kept, values, aliases, {}, {}, format)
               .revision->head;
  };
  patch({{"XOM", 3}}, then, 7);
  patch({{"CVX", 1}}, now, 8);
  const risk::Revision last(head, base, now);
  risk::Values values;
  for (const risk::Position& each : last.positions) values.emplace(each.symbol, each.value);
  return values;
}

TEST(Aliases, EndedAnotherSpellingInFormat7OnlyIfTheyWereThereAtTheTime) {
  risk::Aliases aliases;
  aliases.add("XOM.N", "XOM");
  EXPECT_EQ(after_a_patch_of_format_7(aliases, aliases), (risk::Values{{"CVX", 1}, {"XOM", 3}}));
  EXPECT_EQ(after_a_patch_of_format_7({}, aliases),
            (risk::Values{{"CVX", 1}, {"XOM", 3}, {"XOM.N", 5}}));
}

TEST(Folds, HaveRoomHoweverFullTheRoomOfBooksIs) {
  Catalog catalog;
  const auto make = [&](wire::CatalogChange change) {
    change.set_seen(catalog.revision());
    admit(change, catalog, 4096);
    return catalog.apply(change, to_version(1'773'153'301)).outcome().verdict() == Outcome::MADE;
  };
  wire::CatalogChange format;
  format.add_writes()->set_key("format/active");
  format.mutable_writes(0)->set_value("8");
  ASSERT_TRUE(make(format));
  int books = 0;
  while (make(put(catalog, std::to_string(books), {}))) ++books;
  ASSERT_GT(books, 10);
  for (int book = 0; book < books; ++book) {
    const std::string key = risk::kBookPrefix + std::to_string(book);
    auto held = std::make_shared<const risk::Revision>(
        std::make_shared<risk::BookHead>(*catalog.find(key)), wire::Positions{}, risk::Aliases{});
    for (int round = 0; round < 130; ++round) {
      const risk::Values values{{fmt::format("{:0{}}", round, 3 + 3 * book), 1}};
      const risk::Trade trade{catalog.revision(), 1'773'153'301,
                              std::make_shared<const wire::Positions>(risk::pack(values))};
      held = std::make_shared<const risk::Revision>(nullptr, *held, risk::Trades{&trade, 1},
                                                    risk::Aliases{});
      ASSERT_TRUE(
          make(risk::fold(risk::BookHead(*catalog.find(key)), {&trade, 1}, held.get(), {}, 8)));
    }
  }
}

}  // namespace
}  // namespace comove
