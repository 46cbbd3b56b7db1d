// A site is one log, further away: the same quotes give the same steps, or those name the lines.
#include "market/stepper.hpp"
#include "sim/sites/expectations.hpp"
#include "sim/world/seeds.hpp"

namespace comove::sim {
namespace {

/// One run of a line. Its symbols start with the line's name, and its times count from the start.
struct Stint {
  struct Row {
    Duration due;
    Duration time;
    std::string symbol;
    Price bid;
    Price ask;
  };
  std::string line;
  bool history = false;
  std::vector<Row> rows;
};

struct Blow {
  enum Kind { kPauseLeader, kKillLeader, kCutOff, kCount };
  Duration at;
  Kind kind;
  std::string log;
  Duration length;
};

struct Day {
  std::uint32_t step_s = 1;
  std::vector<Stint> stints;
  std::vector<Blow> blows;
  /// By log.
  std::map<std::string, Duration> clock_errors;
};

const std::vector<std::string> kLines{"home", "east", "east-2", "west"};
constexpr Duration kLength = 30s;

Duration draw(Random& random, Duration most) { return Duration(random.below(most.count())); }

/// What is stamped before the stint `opens` is its history.
Stint draw_stint(Random& random, const std::string& line, Duration from, Duration opens,
                 Duration until, Duration lag) {
  Stint stint{line, from < opens};
  for (Duration time = from; time < until; time += 1us + draw(random, 100ms)) {
    const Price bid{100 * Price::kOne + static_cast<std::int64_t>(random.below(Price::kOne))};
    stint.rows.push_back({std::max(time, opens) + lag,
                          time,
                          fmt::format("{}/{}", line, random.below(4)),
                          bid,
                          {bid.nanos + (random.chance(0.05) ? -1 : 1000)}});
  }
  return stint;
}

Day draw_day(std::uint64_t seed, bool is_rough) {
  Random random(seed);
  Day day{.step_s = random.chance(0.5) ? 1U : 3U};
  const Duration history = random.chance(0.5) ? 40s : 0s;
  for (const std::string& line : kLines) {
    const Duration lag = draw(random, 200ms);
    const bool pauses = is_rough && line != "home" && random.chance(0.6);
    const Duration ends = pauses ? 2s + draw(random, 10s) : kLength;
    day.stints.push_back(draw_stint(random, line, -history, 0s, ends, lag));
    if (!pauses) continue;
    const Duration opens = ends + 1s + draw(random, 10s);
    day.stints.push_back(
        draw_stint(random, line, random.chance(0.3) ? ends : opens, opens, kLength, lag));
  }
  for (Duration at = 3s; is_rough && at < kLength; at += 5s) {
    day.blows.push_back({at + draw(random, 1s), static_cast<Blow::Kind>(random.below(Blow::kCount)),
                         SiteWorld::kLogs[random.below(3)], draw(random, 4s)});
  }
  if (is_rough) day.clock_errors["west"] = -draw(random, 300ms);
  return day;
}

class Trial {
 public:
  struct Sealed {
    wire::Step step;
    Returns returns;
  };

  Trial(std::uint64_t seed, const Day& day, bool has_sites)
      : day_(day),
        sites_(
            seed,
            [&](wire::Settings& settings) {
              settings.set_step_s(day.step_s);
              settings.mutable_lines()->Add(kLines.begin(), kLines.end());
            },
            has_sites) {
    World& world = sites_.world;
    for (const auto& [log, error] : day.clock_errors) {
      for (const std::string& host : sites_.hosts(log))
        world.machine(host).conditions.clock_error = error;
    }
    world.run_for(kBegin - world.true_time());
    for (const Stint& stint : day.stints) schedule(stint);
    for (const Blow& blow : day.blows) world.after(blow.at, [&] { strike(blow); });
    world.run_for(kLength + 15s);
    LogStepper stepper;
    for (const wire::Record& record : sites_.read_log("")) {
      if (const auto step = stepper.apply(record)) {
        steps[to_version(step->version())] = {*step, returns_of(*step, stepper.book())};
      }
    }
  }

  /// Each return is that of the file, unless its line is named. No step can name a run that had yet
  /// to be acknowledged when its window closed.
  void expect_faithful() const {
    PriceTable file(sites_.cluster.settings);
    for (const Stint& stint : day_.stints) {
      for (const Stint::Row& row : stint.rows) {
        const Quote quote{kBegin + row.time, file.symbols().intern(row.symbol), row.bid, row.ask};
        file.add({&quote, 1});
      }
    }
    while (const std::optional<Version> version = file.first_open()) {
      Returns expected = returns_of(file.seal(*version), file);
      ASSERT_TRUE(steps.contains(*version)) << count(*version);
      const auto& [step, returns] = steps.at(*version);
      Returns actual = returns;
      const auto is_excused = [&](const auto& entry) {
        const std::string line = entry.first.substr(0, entry.first.find('/'));
        return names(step, line) || is_opening(line, *version);
      };
      std::erase_if(expected, is_excused);
      std::erase_if(actual, is_excused);
      EXPECT_EQ(actual, expected) << count(*version);
    }
  }

  std::map<Version, Sealed> steps;

 private:
  static constexpr Version kBegin = World::kStart + 6s;

  void schedule(const Stint& stint) {
    World& world = sites_.world;
    const Duration opens = stint.rows.front().due;
    const auto producer = std::make_shared<SiteProducer*>();
    world.after(opens, [=, this, &stint] {
      *producer = &sites_.run({.options = {.line = stint.line, .history = stint.history},
                               .stays_past = true,
                               .machine = fmt::format("producer-{}", runs_.size())});
      runs_.emplace_back(&stint, &sites_.history.runs.back());
      send_from(**producer, stint, 0);
    });
  }

  void send_from(SiteProducer& producer, const Stint& stint, std::size_t next) {
    const Duration now = sites_.world.true_time() - kBegin;
    FeedClient& client = producer.client();
    for (; next < stint.rows.size() && stint.rows[next].due <= now; ++next) {
      const Stint::Row& row = stint.rows[next];
      const Quote quote{kBegin + row.time, client.symbol(row.symbol), row.bid, row.ask};
      client.send({&quote, 1});
    }
    if (next == stint.rows.size()) return producer.end();
    client.go_live();
    sites_.world.after(stint.rows[next].due - now,
                       [=, this, &producer, &stint] { send_from(producer, stint, next); });
  }

  void strike(const Blow& blow) {
    World& world = sites_.world;
    const std::string leader = sites_.leader(blow.log);
    if (blow.kind == Blow::kCutOff) {
      if (!blow.log.empty()) sites_.cut_off(blow.log);
      world.after(blow.length, [&] { world.network().heal(); });
    } else if (!leader.empty() && blow.kind == Blow::kPauseLeader) {
      world.machine(leader).pause(blow.length);
    } else if (!leader.empty()) {
      world.machine(leader).kill();
      world.after(blow.length, [&world, leader] { world.machine(leader).reboot(); });
    }
  }

  bool names(const wire::Step& step, const std::string& line) const {
    const std::string site = line_of_site(site_of(sites_.cluster.sites, line));
    const auto is_late = [&](const auto& each) {
      return each.name() == line && each.late_quotes() > 0;
    };
    return std::ranges::count(step.missing_lines(), line) > 0 ||
           std::ranges::count(step.missing_lines(), site) > 0 ||
           std::ranges::any_of(step.lines(), is_late);
  }

  bool is_opening(const std::string& line, Version version) const {
    return std::ranges::any_of(runs_, [&](const auto& run) {
      const auto& [stint, sent] = run;
      return stint->line == line && stint->rows.front().time > 0s &&
             kBegin + stint->rows.front().time < version && version <= sent->acked_at.at(0);
    });
  }

  const Day& day_;
  SiteWorld sites_;
  std::vector<std::pair<const Stint*, const SentRun*>> runs_;
};

class AsOneLog : public testing::TestWithParam<std::uint64_t> {};

TEST_P(AsOneLog, ACalmDayGivesTheSameSteps) {
  const Day day = draw_day(GetParam(), false);
  const auto steps_of = [&](bool has_sites) {
    const Trial trial(GetParam(), day, has_sites);
    trial.expect_faithful();
    std::map<Version, Returns> steps;
    for (const auto& [version, sealed] : trial.steps) {
      steps[version] = sealed.returns;
      EXPECT_THAT(missing(sealed.step), testing::IsEmpty()) << count(version);
      for (const wire::LineReport& line : sealed.step.lines()) {
        EXPECT_TRUE(line.late_quotes() == 0 && !line.silent()) << count(version);
      }
    }
    return steps;
  };
  EXPECT_EQ(steps_of(true), steps_of(false));
}

TEST_P(AsOneLog, ARoughDayGivesThoseOfItsFileOrNamesTheLines) {
  const Day day = draw_day(GetParam(), true);
  for (const bool has_sites : {false, true}) {
    SCOPED_TRACE(has_sites ? "with sites" : "without sites");
    Trial(GetParam(), day, has_sites).expect_faithful();
  }
}

INSTANTIATE_TEST_SUITE_P(Seed, AsOneLog, seeds(6));

/// The site has said that the line has ended, and is cut off before it seals that line's last
/// window.
TEST(AsOneLogAtAnEnd, TheLastQuotesOfALineThatHasEndedAreNotLeftOutUnnamed) {
  Random random(1);
  Day day{.blows = {{5100ms, Blow::kCutOff, "east", 2s}}};
  for (const std::string& line : kLines) {
    day.stints.push_back(
        draw_stint(random, line, 0s, 0s, line == "east-2" ? 4700ms : kLength, 150ms));
  }
  Trial(1, day, true).expect_faithful();
}

}  // namespace
}  // namespace comove::sim
