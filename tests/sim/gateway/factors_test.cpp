// The leader's residuals and the publishers' tables, over several days of history.
#include "factors/entries.hpp"
#include "factors/fit.hpp"
#include "replay/replayed_factors.hpp"
#include "risk/service.hpp"
#include "sim/gateway/rig.hpp"
#include "sim/world/seeds.hpp"
#include "usual/memory.hpp"
#include "wire/view.hpp"

namespace comove {
namespace {

constexpr int kNames = 30;
constexpr int kDays = 5;
constexpr int kMinutes = 70;
const std::array<std::string, 2> kFitters{"fitter-1", "fitter-2"};

/// Sends the next minute's bars every 20 ms.
struct Bars {
  Bars(Env& env, const Cluster& cluster, Random& random)
      : client(env, cluster, {.history = true},
               {.on_end = [this](const auto& error) { outcome = error.value_or("ended"); }}),
        ticker(env.every(20ms, [this, &random] { send(random); })) {}

  void send(Random& random) {
    if (minute == kDays * kMinutes) return;
    const UnixNanos time =
        sim::World::kStart - 24h * (kDays + 1 - minute / kMinutes) + 1min * (minute % kMinutes);
    const auto market = static_cast<std::int64_t>(random.below(2001)) - 1000;
    std::vector<Quote> quotes;
    for (int v = 0; v < kNames; ++v) {
      const auto own = static_cast<std::int64_t>(random.below(2001)) - 1000;
      if (!random.chance(0.05)) prices.at(v) += 100'000 * (market + own);
      const Price price{100'000'000'000 + prices.at(v)};
      quotes.push_back({time, client.symbol(fmt::format("S{}", v)), price, price});
    }
    client.send(quotes);
    if (++minute == kDays * kMinutes) client.end();
  }

  int minute = 0;
  std::array<std::int64_t, kNames> prices{};
  std::string outcome;
  FeedClient client;
  Handle ticker;
};

void make_residual(Cluster& cluster) {
  cluster.settings.set_step_s(60);
  wire::make_residual(*cluster.settings.mutable_views(0));
}

class Factors : public testing::TestWithParam<std::uint64_t> {
 protected:
  ~Factors() override {
    for (const std::string& host : kFitters) world.machine(host).kill();
  }

  void start_fitters() {
    for (const std::string& host : kFitters) {
      world.machine(host).boot([this](Env& env) {
        return std::make_shared<risk::Service>(env, rig.cluster, publisher, risk::Aliases{}, [] {});
      });
    }
  }

  /// The whole log, once all the days are sealed.
  std::vector<wire::Record> finish() {
    EXPECT_TRUE(world.run_until([&] { return !bars.outcome.empty(); }, 120s));
    EXPECT_EQ(bars.outcome, "ended");
    world.run_for(45s);
    const wire::Summary summary =
        rig.query<wire::Summary>(
               [](Archive& archive, auto each, auto done) { return archive.summary(each, done); })
            .value()[0];
    return rig
        .query<wire::Record>([&](Archive& archive, auto each, auto done) {
          return archive.records(summary, each, done);
        })
        .value();
  }

  const NodeSpec publisher{.name = "publisher", .role = RoleKind::kPublisher};
  Rig rig{GetParam(), make_residual};
  sim::World& world = rig.world;
  Bars& bars = rig.start<Bars>("bars", world.machine("bars"), rig.cluster, world.random());
};

struct Audit {
  std::vector<std::string> breaches;
  int steps = 0;
  int with_residuals = 0;
  /// Those whose residuals are not what a replay of the same quotes as a file would give.
  int unlike_file = 0;
  std::int64_t last_day = 0;
  std::int64_t last_fitted = 0;
};

/// Each table must be the fit of the days before its own, and each step's residuals those of the
/// table that the log had then.
Audit audit(const std::vector<wire::Record>& log) {
  Audit found;
  Catalog catalog;
  LogStepper stepper;
  usual::Memory memory;
  ReplayedFactors as_file({});
  std::map<std::int64_t, std::string> fits;
  for (const wire::Record& record : log) {
    stepper.apply(record);
    if (wire::CatalogChange change;
        record.has_catalog() && change.ParseFromString(record.catalog())) {
      catalog.apply(change, stepper.book().sealed());
    }
    if (!record.has_seal()) continue;
    const wire::Step& logged = record.seal();
    wire::Step step = logged;
    as_file.apply(step, memory.past());
    found.unlike_file += step.SerializeAsString() != logged.SerializeAsString() ? 1 : 0;
    memory.add(logged);
    if (const usual::PastPtr past = memory.past(); past && !fits.contains(past->before())) {
      fits[past->before()] = factors::fit(*past).SerializeAsString();
    }
    step.clear_residuals();
    step.clear_factors_from();
    const wire::CatalogEntry* entry = catalog.find(factors::kFittedKey);
    if (factors::ParsedEntry parsed; parsed.follow(entry) && parsed.table()->day() != 0) {
      const std::int64_t day = parsed.table()->day();
      if (entry->value() != fits[day] || day < std::exchange(found.last_fitted, day)) {
        found.breaches.push_back(fmt::format("the table of day {} is wrong", day));
      }
      factors::Remover(parsed.table(), to_version(entry->sealed() + 60),
                       stepper.book().slot_names())
          .apply(step);
    }
    if (step.SerializeAsString() != logged.SerializeAsString()) {
      found.breaches.push_back(fmt::format("step {} has other residuals", logged.version()));
    }
    ++found.steps;
    found.with_residuals += logged.residuals().empty() ? 0 : 1;
    found.last_day = logged.usual().day();
  }
  return found;
}

TEST_P(Factors, GiveHistoryTheResidualsOfItsFile) {
  start_fitters();
  const Audit found = audit(finish());
  EXPECT_THAT(found.breaches, testing::IsEmpty());
  EXPECT_EQ(found.steps, kDays * kMinutes);
  // A day's first bar has no returns, and its second is too soon for the first table.
  EXPECT_EQ(found.with_residuals, (kDays - 1) * (kMinutes - 1) - 1);
  EXPECT_EQ(found.unlike_file, 0);
}

TEST_P(Factors, AreThoseOfTheLogWhateverFails) {
  start_fitters();
  Random& random = world.random();
  while (bars.minute < kDays * kMinutes) {
    world.run_for(1ms * random.below(1200));
    const std::string host = random.chance(0.5) ? rig.leader() : kFitters.at(random.below(2));
    if (host.empty()) continue;
    sim::Machine& machine = world.machine(host);
    if (random.chance(0.3)) {
      machine.pause(1ms * random.below(1500));
      continue;
    }
    machine.kill();
    world.run_for(1ms * random.below(800));
    machine.reboot();
  }
  const Audit found = audit(finish());
  EXPECT_THAT(found.breaches, testing::IsEmpty());
  EXPECT_EQ(found.steps, kDays * kMinutes);
  EXPECT_EQ(found.last_fitted, found.last_day);
}

TEST_P(Factors, HoldHistoryUpOnlyOnceIfNobodyFitsThem) {
  const Duration start = world.elapsed();
  const std::vector<wire::Record> log = finish();
  const Audit found = audit(log);
  EXPECT_THAT(found.breaches, testing::IsEmpty());
  EXPECT_EQ(found.steps, kDays * kMinutes);
  EXPECT_EQ(found.with_residuals, 0);
  for (const wire::Record& record : log) {
    EXPECT_LT(to_time(record.seal().sealed_at_ns()), sim::World::kStart + start + 20s);
  }
}

TEST_P(Factors, FailTheAuditIfATableOrAStepIsSpoilt) {
  world.network().inspector = [](auto&, auto&, wire::Message& message) {
    wire::CatalogMessage inner;
    if (!inner.ParseFromString(message.catalog()) || inner.change().writes_size() != 1) return true;
    wire::CatalogEntry& entry = *inner.mutable_change()->mutable_writes(0);
    if (wire::FactorTable table;
        entry.key() == factors::kFittedKey && table.ParseFromString(entry.value())) {
      table.set_gains(0, 1);
      entry.set_value(table.SerializeAsString());
      message.set_catalog(inner.SerializeAsString());
    }
    return true;
  };
  start_fitters();
  std::vector<wire::Record> log = finish();
  const auto last = std::ranges::find_if(log.rbegin(), log.rend(), &wire::Record::has_seal);
  last->mutable_seal()->mutable_residuals()->front() ^= 1;
  EXPECT_THAT(audit(log).breaches, testing::Contains(testing::HasSubstr("is wrong")));
  EXPECT_THAT(audit(log).breaches, testing::Contains(testing::HasSubstr("other residuals")));
}

INSTANTIATE_TEST_SUITE_P(Seeds, Factors, sim::seeds(3));

}  // namespace
}  // namespace comove
