// Batches that are large enough to be decoded, packed and booked on lanes, which overtake each
// other.

#include "sim/cluster/replica_audit.hpp"
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

using testing::Contains;
using testing::IsEmpty;
using testing::StartsWith;

struct Named {
  std::string symbol;
  UnixNanos time;
  Price bid;
  Price ask;
  bool operator==(const Named&) const = default;
};

/// Sends a few quotes every 10 ms, and now and then a burst. Some batches have a new symbol, a
/// quote that is refused, or one that is not usable.
struct BurstingLine {
  BurstingLine(sim::World& world, Env& env, const Cluster& cluster, std::string name_in)
      : name(std::move(name_in)),
        client(env, cluster, {.line = name, .clock_stamped = true},
               {.on_end = [this](const auto& error) { outcome = error.value_or("ended"); }}),
        ticker(env.every(10ms, [this, &world] { send(world.random(), client.now()); })) {}

  void send(Random& random, UnixNanos now) {
    // The last batches of a window are those that a seal could overtake.
    const bool bursts = random.chance(now.time_since_epoch() % 1s > 970ms ? 0.5 : 0.01);
    const bool has_refusal = random.chance(0.1);
    std::vector<Quote> quotes(random.below(20) + (bursts ? QuoteLanes::kLargeBatch : 1));
    for (Quote& quote : quotes) {
      const bool is_new = &quote == quotes.data() && random.chance(0.1);
      // Each line has symbols of its own, and numbers them otherwise than the log does.
      const std::string symbol = name + std::to_string(is_new ? ++symbols : random.below(12));
      const Price bid{Price::kOne + static_cast<std::int64_t>(random.below(1000)) * 1000};
      quote = {now, client.symbol(symbol), bid, random.chance(0.1) ? Price{} : bid};
      if (has_refusal && random.chance(0.01)) {
        quote.time += 1h;
      } else {
        sent.push_back({symbol, quote.time, quote.bid, quote.ask});
      }
    }
    client.send(quotes);
  }

  std::string name;
  std::uint64_t symbols = 12;
  std::vector<Named> sent;
  std::string outcome;
  FeedClient client;
  Handle ticker;
};

class BusyLanes : public testing::TestWithParam<std::uint64_t> {
 protected:
  BusyLanes() {
    for (const NodeSpec& spec : rig.cluster.nodes) {
      rig.world.machine(spec.name).conditions.lane_delay = rig.world.between(100us, 8ms);
    }
    for (const std::string name : {"a", "b", "c"}) {
      lines.push_back(
          &rig.start<BurstingLine>(name, rig.world, rig.world.machine(name), rig.cluster, name));
    }
  }

  std::vector<wire::Record> finish() {
    for (BurstingLine* line : lines) {
      line->ticker.reset();
      line->client.end();
    }
    for (const BurstingLine* line : lines) {
      rig.world.run_until([&] { return !line->outcome.empty(); }, 30s);
      EXPECT_EQ(line->outcome, "ended");
    }
    const auto summary = rig.query<wire::Summary>(
        [](Archive& archive, auto each, auto done) { return archive.summary(each, done); });
    const auto read = [&](Archive& archive, auto each, auto done) {
      return archive.records(summary.value()[0], each, done);
    };
    return rig.query<wire::Record>(read).value();
  }

  std::vector<std::string> audit(const std::vector<wire::Record>& records) const try {
    sim::Breaches breaches;
    std::map<std::string, std::vector<Named>> stored;
    LogStepper stepper;
    for (const wire::Record& record : records) {
      stepper.apply(record);
      if (!record.has_quotes()) continue;
      for (const Quote& quote : stepper.quotes()) {
        stored[record.quotes().line()].push_back(
            {stepper.book().symbols().name(quote.symbol), quote.time, quote.bid, quote.ask});
        breaches.require(quote.time >= stepper.book().sealed(),
                         "late: a seal has overtaken a quote");
      }
    }
    for (const BurstingLine* line : lines) {
      breaches.require(stored[line->name] == line->sent, "durable: line {} differs", line->name);
    }
    return breaches.found;
  } catch (const Error& error) {
    return {fmt::format("replayable: {}", error.what())};
  }

  static bool is_large(const wire::Record& record) {
    return record.has_quotes() && record.quotes().new_symbols().empty() &&
           record.quotes().refusals().empty() &&
           QuoteBatch::unpack(record.quotes().packed()).size() >= QuoteLanes::kLargeBatch;
  }

  Rig rig{GetParam()};
  std::vector<BurstingLine*> lines;
};

TEST_P(BusyLanes, ChangeNeitherTheOrderOfQuotesNorAnySeal) {
  for (int round = 0; round < 2; ++round) {
    rig.run_to_next_close(rig.world.between(-30ms, 20ms));
    ASSERT_TRUE(rig.world.run_until([&] { return !rig.leader().empty(); }, 10s));
    sim::Machine& leader = rig.world.machine(rig.leader());
    leader.kill();
    rig.world.run_for(1s);
    leader.reboot();
  }
  rig.world.run_for(3s);
  const std::vector<wire::Record> records = finish();
  EXPECT_GE(std::ranges::count_if(records, is_large), 10);
  EXPECT_THAT(audit(records), IsEmpty());
  EXPECT_THAT(sim::audit_replicas(rig.world, rig.cluster), IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, BusyLanes, testing::Range<std::uint64_t>(0, 12));

using SabotagedLanes = BusyLanes;

TEST_P(SabotagedLanes, AreFoundOut) {
  rig.world.run_for(5s);
  const std::vector<wire::Record> records = finish();
  ASSERT_THAT(audit(records), IsEmpty());
  const auto first_seal = std::ranges::find_if(records, &wire::Record::has_seal);
  const std::ptrdiff_t batch = std::find_if(first_seal, records.end(), is_large) - records.begin();
  ASSERT_LT(batch, std::ssize(records));

  std::vector<wire::Record> overtaken = records;
  const auto seal = std::find_if(overtaken.begin() + batch, overtaken.end(),
                                 std::mem_fn(&wire::Record::has_seal));
  std::rotate(overtaken.begin() + batch, overtaken.begin() + batch + 1, seal + 1);
  EXPECT_THAT(audit(overtaken),
              Contains(testing::AnyOf(StartsWith("late"), StartsWith("replayable"))));

  std::vector<wire::Record> misnumbered = records;
  std::vector<Quote> quotes;
  unpack_quotes(records[batch].quotes().packed(), kMaxSymbols, quotes);
  quotes.front().symbol = SymbolId{index(quotes.front().symbol) ^ 1};
  misnumbered[batch].mutable_quotes()->set_packed(pack_quotes(quotes));
  EXPECT_THAT(audit(misnumbered), Contains(StartsWith("durable")));
}

INSTANTIATE_TEST_SUITE_P(Seed, SabotagedLanes, testing::Values(1));

}  // namespace
}  // namespace comove
