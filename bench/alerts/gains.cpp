// Times the rules on gains, and the sums behind /v1/pnl, on one thread.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <cstdio>

#include "base/random.hpp"
#include "cpu_time.hpp"
#include "exposure/gain_ledger.hpp"
#include "exposure/rule_checker.hpp"
#include "usual/clock.hpp"
#include "usual/memory.hpp"
#include "view/digest.hpp"
#include "view/tape.hpp"
#include "wire/settings.hpp"

namespace comove::risk {
namespace {

constexpr std::int64_t kFirstOpen = 1'699'972'200;
constexpr std::int64_t kDay = 86'400;
/// As many steps as are remembered of a day of the largest market.
constexpr std::int64_t kEarlierSteps = 100;
constexpr int kMeasured = 20;

struct Options {
  std::size_t instruments = 100'000;
  std::size_t books = 20'000;
  std::size_t positions = 500;
  std::size_t trades = 5000;
};

class Firm {
 public:
  explicit Firm(const Options& options) : options_(options) {
    for (std::size_t i = 0; i < options.instruments; ++i) names_.push_back(fmt::format("S{}", i));
    for (std::size_t book = 0; book < options.books; ++book) {
      std::vector<NewValue> values(options.positions);
      std::ranges::generate(values, [&] { return draw_value(); });
      books.push_back(std::make_shared<const Positions>(traded({}, values)));
    }
  }

  wire::Step step_at(std::int64_t version) {
    wire::Step step;
    step.set_version(version);
    step.set_previous(std::exchange(last_, version));
    *step.mutable_settings() = wire::default_settings();
    if (step.previous() == 0) step.mutable_new_symbols()->Assign(names_.begin(), names_.end());
    for (std::size_t i = 0; i < names_.size(); ++i) {
      step.add_returns(static_cast<std::int32_t>(random_.below(4001)) - 2000);
    }
    clock_.stamp(step);
    clock_.add(step);
    return step;
  }

  /// One second's trades by book, whose shares follow Zipf's law.
  std::map<std::size_t, std::vector<NewValue>> trade() {
    std::map<std::size_t, std::vector<NewValue>> trades;
    for (std::size_t left = options_.trades; left > 0; --left) {
      const auto book = static_cast<std::size_t>(std::pow(books.size(), random_.unit())) - 1;
      trades[book].push_back(
          {{}, (*books[book])[random_.below(books[book]->size())].key, draw_value().value});
    }
    for (const auto& [book, own] : trades)
      books[book] = std::make_shared<const Positions>(traded(*books[book], own));
    return trades;
  }

  std::vector<PositionsPtr> books;

 private:
  NewValue draw_value() {
    return {{}, symbol_key(names_[random_.below(names_.size())]), 2e6 * random_.unit() - 1e6};
  }

  Options options_;
  Random random_{1};
  std::vector<std::string> names_;
  usual::Clock clock_;
  std::int64_t last_ = 0;
};

void report(std::string_view what, double ms) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("{:<48}{:>10.2f} ms{:>8} MB so far\n", what, ms, usage.ru_maxrss >> 10);
}

void time_rules(Firm& firm) {
  usual::Memory memory;
  Tape tape;
  LastMoves moves;
  HistoryPtr history;
  const auto take = [&](const wire::Step& step) {
    memory.add(step);
    tape.set_past(memory.past());
    tape.absorb(step);
    moves.take(step);
  };
  // The first ten seconds after every ten minutes and a third are remembered.
  for (std::int64_t at = 0; at < 5 * kEarlierSteps; ++at) {
    const std::int64_t own = at % kEarlierSteps;
    take(firm.step_at(kFirstOpen + at / kEarlierSteps * kDay + own / 10 * 600 + 200 + own % 10));
  }
  std::int64_t version = kFirstOpen + 5 * kDay + 200;
  for (int left = 30; left > 0; --left) take(firm.step_at(version++));

  std::vector<std::pair<wire::Rule, wire::RuleState>> rules(2 * firm.books.size());
  for (std::size_t at = 0; at < rules.size(); ++at) {
    wire::Rule& rule = rules[at].first;
    rule.set_when(wire::Rule::PNL);
    rule.set_book(fmt::format("book-{}", at / 2));
    rule.set_in_deviations(at % 2 == 1);
    rule.set_steps(rule.in_deviations() ? 10 : 30);
    rule.set_above(rule.in_deviations() ? 3 : 1e9);
  }
  RuleChecker checker;
  std::size_t alerts = 0;
  const auto check = [&] {
    firm.trade();
    take(firm.step_at(version));
    history = std::make_shared<ReturnHistory>(tape, history.get(), moves);
    wire::Result result;
    result.set_version(version++);
    result.set_step_s(1);
    return cpu_ms([&] {
      checker.move_to(result, {}, history);
      for (std::size_t at = 0; auto& [rule, state] : rules) {
        const Verdict verdict = checker.check(rule, {}, {firm.books[at++ / 2]}, state);
        for (const wire::Alert& alert : verdict.alerts) {
          alerts += alert.usual_days() == 5 ? 1 : 0;
        }
      }
    });
  };
  report("the market and the books", 0);
  report("two rules a book: the first step", check());
  report("the second", check());
  double sum = 0;
  for (int left = kMeasured; left > 0; --left) sum += check();
  report(fmt::format("each later one, with {} alerts in all", alerts), sum / kMeasured);
}

void time_ledger(Firm& firm) {
  GainLedger ledger;
  std::vector<AccountPtr> accounts;
  std::int64_t version = kFirstOpen + 1;
  ledger.take(firm.step_at(version++));
  report("sums: opening every account", cpu_ms([&] {
           for (const PositionsPtr& book : firm.books) {
             ledger.open(accounts.emplace_back(std::make_shared<Account>(1min)), *book);
           }
         }));
  double sum = 0;
  for (int left = 120; left > 0; --left) {
    const wire::Step step = firm.step_at(version++);
    const auto trades = firm.trade();
    sum += cpu_ms([&] {
      for (const auto& [book, own] : trades) {
        for (const NewValue& trade : own) ledger.trade(*accounts[book], trade.key, trade.value);
      }
      ledger.take(step);
    });
  }
  report("a step, with its trades and its share of marks", sum / 120);
  const double ms = cpu_ms([&] {
    for (const AccountPtr& account : accounts) sum += ledger.sums(*account).gain;
  });
  report(fmt::format("every book's gain, {:.0f} in all", sum), ms);
}

}  // namespace
}  // namespace comove::risk

int main(int argc, char** argv) try {
  comove::risk::Options options;
  CLI::App app{"Times the rules on gains, and the sums behind /v1/pnl"};
  app.add_option("--instruments", options.instruments);
  app.add_option("--books", options.books);
  app.add_option("--positions", options.positions, "In each book");
  app.add_option("--trades", options.trades, "In a second");
  bool sums = false;
  app.add_flag("--sums", sums, "Time the sums, and not the rules");
  CLI11_PARSE(app, argc, argv);
  comove::risk::Firm firm(options);
  sums ? comove::risk::time_ledger(firm) : comove::risk::time_rules(firm);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
