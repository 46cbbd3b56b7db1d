// Gains, as publishers tell them and as rules find them, while a book trades and nodes fail.
#include "sim/cluster/risk_firm.hpp"

namespace comove::sim {
namespace {

using testing::IsEmpty;

struct Told {
  std::int64_t from = 0;
  std::int64_t to = 0;
  double gain = 0;
};

/// Asks the services about ranges, and makes rules that fire at the first loss.
class Accountant {
 public:
  explicit Accountant(std::uint64_t seed) : firm(seed), first_(count(firm.scenario.now())) {}

  void work_for(Duration duration) {
    for (const Duration end = world.elapsed() + duration; world.elapsed() < end;) {
      world.run_for(world.between(0s, 400ms));
      const std::size_t rank = world.random().below(kHosts.size());
      if (world.machine(kHosts.at(rank)).is_up()) ask(*firm.services.at(rank));
    }
  }

  void add_rule() {
    wire::Rule rule = firm.seen.rules.at("0").terms;
    rule.set_when(wire::Rule::PNL);
    rule.set_steps(1 + world.random().below(9));
    rule.clear_to();
    wire::CatalogChange change;
    risk::add_write(change, fmt::format("{}pnl-{}", risk::kRulePrefix, making_.size()), &rule);
    making_.push_back(firm.trader->catalog.change(change, [](const auto&) {}));
  }

  /// Ends the run. With `lateness`, it takes each trade to count that many steps late.
  std::vector<std::string> audit(std::int64_t lateness = 0) {
    making_.clear();
    read_steps();
    const std::int64_t until = changes_.rbegin()->first;
    std::vector<std::string> breaches = firm.audit();
    for (const wire::Alert& alert : firm.seen.recorded) {
      if (alert.kind() != wire::Alert::PNL || alert.version() > until) continue;
      told->push_back({alert.version() - alert.steps(), alert.version(), alert.value()});
    }
    for (const auto& [from, to, gain] : *told) {
      if (to <= until && std::abs(gain - gain_in(from, to, lateness)) > 1e-6) {
        breaches.push_back(fmt::format("{} to {}: {} is wrong", from, to, gain));
      }
    }
    for (const auto& [name, rule] : firm.seen.rules) {
      if (rule.terms.when() == wire::Rule::PNL && is_late(name, rule, until)) {
        breaches.push_back(name + " has missed its first loss");
      }
    }
    return breaches;
  }

  RiskFirm firm;
  World& world = firm.world;
  std::shared_ptr<std::vector<Told>> told = std::make_shared<std::vector<Told>>();

 private:
  /// As the API does: the catalog is confirmed after the newest version has been seen.
  void ask(risk::Service& service) {
    const risk::HistoryPtr market = service.market().newest();
    if (!market) return;
    making_.push_back(service.catalog().confirm([=, this, &service](bool is_current) {
      if (is_current) ask(service, count(market->version()));
    }));
  }

  void ask(risk::Service& service, std::int64_t newest) {
    const risk::HeadPtr head = service.books().head_of("alpha");
    const std::int64_t from = first_ + 10 * static_cast<std::int64_t>(world.random().below(4));
    const std::int64_t past = (newest - 1) / 8 * 8;
    const bool is_live = world.random().chance(0.6);
    if (from >= past) return;
    const auto read = [from, all = told](risk::GainLedger& ledger, std::span<risk::Gains::Row> rows,
                                         Version to) {
      if (rows[0].account) all->push_back({from, count(to), ledger.sums(*rows[0].account).gain});
    };
    risk::Gains::Question question{
        {{head, to_version(from)}}, to_version(is_live ? newest : past), is_live};
    service.gains().ask(question, read, [] {});
  }

  void read_steps() {
    std::vector<std::string> slots;
    const auto take = [&](const wire::Step& step) {
      slots.resize(step.returns_size());
      std::ranges::copy(step.new_symbols(), slots.end() - step.new_symbols_size());
      for (const auto& it : step.reassigned()) slots[it.slot()] = it.symbol();
      auto& changes = changes_[step.version()];
      const auto add = [&](const std::string& name, double size, double exact_beyond) {
        changes[name] +=
            std::abs(size) > exact_beyond ? std::round(2e7 * size / (2e7 - size)) : size;
      };
      for (int i = 0; const auto& it : slots) add(it, step.returns(i++), 1e6);
      for (int i = 0; const auto& it : step.unslotted_symbols())
        add(it, step.unslotted_returns(i++), 1e6);
      for (int i = 0; const auto& it : step.gap_symbols()) add(it, step.gap_returns(i++), 0);
    };
    Machine& machine = world.machine("accountant");
    machine.boot([](Env&) { return Handle(); });
    Archive archive(machine, firm.cluster, "accountant");
    bool is_read = false;
    const Handle reading =
        archive.steps({}, Version::max(), take, [&](const auto& error) { is_read = !error; });
    EXPECT_TRUE(world.run_until([&] { return is_read; }, 10s));
  }

  double gain_in(std::int64_t from, std::int64_t to, std::int64_t lateness = 0) const {
    double gain = 0;
    for (auto step = changes_.upper_bound(from); step != changes_.upper_bound(to); ++step) {
      for (const auto& [symbol, value] : firm.seen.book_at(step->first - lateness)) {
        if (step->second.contains(symbol)) gain += value * step->second.at(symbol) / 1e7;
      }
    }
    return gain;
  }

  /// Whether it has said nothing, neither of a loss nor of an interruption, by its first loss.
  bool is_late(const std::string& name, const AlertHistory::Rule& rule, std::int64_t until) const {
    std::int64_t due = rule.after + 1;
    while (due <= until && gain_in(due - rule.terms.steps(), due) > -0.01) ++due;
    bool is_excused = false;
    for (const wire::Alert& alert : firm.seen.recorded) {
      if (alert.owner() != rule.terms.owner() || alert.version() > due) continue;
      if (alert.kind() == wire::Alert::PNL && alert.rule() == name) return false;
      if (alert.kind() == wire::Alert::INTERRUPTED) is_excused = true;
      if (alert.kind() == wire::Alert::RESUMED && alert.version() < due) is_excused = false;
    }
    return due <= until && !is_excused;
  }

  std::int64_t first_;
  std::vector<Handle> making_;
  /// By version and symbol.
  std::map<std::int64_t, std::map<std::string, double>> changes_;
};

class GainsAmidFaults : public Seeded {};

TEST_P(GainsAmidFaults, EqualThoseOfTheLogsStepsAndTrades) {
  Accountant accountant(GetParam());
  RiskFirm& firm = accountant.firm;
  while (firm.world.elapsed() < 55s) {
    accountant.add_rule();
    accountant.work_for(firm.world.between(1s, 4s));
    if (firm.world.random().chance(0.5)) firm.scenario.faults.inject_any();
    if (firm.world.random().chance(0.4)) firm.strike(firm.holder(), firm.world.between(0s, 5s));
  }
  firm.world.run_for(7s);
  ASSERT_TRUE(firm.scenario.settle(30s)) << firm.scenario.describe();
  accountant.add_rule();
  accountant.work_for(10s);
  EXPECT_GT(accountant.told->size(), 10U);
  EXPECT_THAT(accountant.audit(), IsEmpty()) << firm.scenario.faults.diary();
  EXPECT_GT(firm.count_of(wire::Alert::PNL), 0);
}

INSTANTIATE_TEST_SUITE_P(Seed, GainsAmidFaults, seeds(4), testing::PrintToStringParamName());

TEST(GainSabotage, ATradeThatCountsOneStepOffIsCaught) {
  Accountant accountant(1);
  accountant.work_for(25s);
  EXPECT_THAT(accountant.audit(1), testing::Contains(testing::HasSubstr("is wrong")));
}

/// Asks as the API does, until it is answered.
bool answers(RiskFirm& firm, const std::string& user, std::int64_t from, std::int64_t to,
             bool is_live) {
  risk::Service& service = *firm.services[0];
  risk::Gains::Question question{{{service.books().head_of("alpha"), to_version(from)}},
                                 to_version(to),
                                 is_live,
                                 1min,
                                 {.name = user}};
  for (int tries = 0; tries < 50; ++tries) {
    const auto status = service.gains().ask(
        question, [](auto&, auto, auto) {}, [] {});
    if (status == risk::Gains::Status::kReady) return true;
    firm.world.run_for(10ms);
  }
  return false;
}

TEST(GainRoom, BoundsEachUserAndAllAndRefusesNobody) {
  constexpr std::size_t kMiB = 1 << 20;
  RiskFirm firm(1);
  firm.world.run_for(45s);
  risk::Gains& gains = firm.services[0]->gains();
  gains.set_room({.of_one = 20 * kMiB, .of_all = 50 * kMiB});
  const std::int64_t newest = count(firm.services[0]->market().newest()->version());
  for (int back = 1; back <= 40; ++back) {
    const std::string user = back % 2 == 0 ? "ann" : fmt::format("user-{}", back);
    ASSERT_TRUE(answers(firm, user, newest - 42, newest - back, false)) << back;
    ASSERT_TRUE(answers(firm, "ann", newest - back, newest, true)) << back;
    EXPECT_LE(gains.kept().of("ann"), 21 * kMiB);
    EXPECT_LE(gains.kept().of_all(), 51 * kMiB);
  }
  firm.world.run_for(80s);
  EXPECT_EQ(gains.kept().of("user-39"), 0U);
}

TEST(BookShares, ThatWereDatedTooEarlyCountFromTheirEntry) {
  RiskFirm firm(1);
  const auto put = [&](double value, const std::vector<std::string>& shares, Version shown) {
    std::optional<risk::BookHead> former;
    if (const auto* entry = firm.catalog().find("book/old")) former.emplace(*entry);
    const users::Thing thing{users::Thing::Kind::kBook, "user:ann", shares};
    firm.make(risk::draft_revision("old", thing, former ? &*former : nullptr, nullptr,
                                   {{"S1", value}}, {}, shown, {}, 7)
                  .change);
    const Version sealed = to_version(firm.catalog().find("book/old")->sealed());
    firm.world.run_for(2s);
    return sealed;
  };
  const Version made = put(1, {}, {});
  // An earlier share has the same date, since no result has come.
  put(1, {"user:bob"}, made);
  for (const double value : {2, 3, 4}) put(value, {}, made);
  const Version shared = put(5, {"user:bob"}, made);
  for (const double value : {6, 7, 8}) put(value, {"manage:user:bob"}, shared + 5s);
  // What it has of the earlier entries is then read from the log.
  firm.world.run_for(40s);

  risk::Books& books = firm.services[0]->books();
  const users::Caller bob{.name = "user:bob", .rights = {users::Right::kRead}};
  for (const Version from : {Version{}, made, shared - 1s, shared, shared + 3s}) {
    std::optional<Version> after;
    const auto is_known = [&] {
      return (after = books.readable_after(bob, books.head_of("old"), from)).has_value();
    };
    ASSERT_TRUE(firm.world.run_until(is_known, 5s));
    EXPECT_EQ(after, std::max(from, shared));
  }
}

}  // namespace
}  // namespace comove::sim
