// Times the engine on a firm's list views, over a generated market or a file of quotes. Times are
// the processor's, for one copy of all the views and one version.
#include <fmt/format.h>
#include <fmt/os.h>
#include <fmt/ranges.h>
#include <malloc.h>
#include <pthread.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <map>
#include <numbers>
#include <numeric>
#include <utility>

#include "base/error.hpp"
#include "correlation/market_steps.hpp"
#include "cpu_time.hpp"
#include "files/quote_file.hpp"
#include "lists/cost.hpp"
#include "lists/engine.hpp"
#include "lists/list_round.hpp"
#include "usual/memory.hpp"
#include "usual/scale.hpp"
#include "view/list_tape.hpp"

namespace comove::bench {
namespace {

constexpr std::uint32_t kLongestWindow = 1800;

struct Flags {
  std::string profile = "desk";
  std::optional<std::uint32_t> instruments;
  double tails = 4;
  bool crashes = false;
  std::string file;
  std::uint32_t step_s = 1;
  std::uint32_t history = kLongestWindow + 120;
  std::uint32_t views = 1000;
  std::uint32_t steps = 10;
  /// Results before those that are timed, so that the groups have settled.
  std::uint32_t settling = 20;
  std::string dump;
  bool checks_quality = false;
  bool has_past = false;
  /// If `size` is not 0, every view is like this.
  std::uint32_t size = 0;
  wire::View shape;
};

/// The steps of the market, and the sector of each symbol if it has sectors.
class Market {
 public:
  explicit Market(const Flags& flags) : settings_(wire::default_settings()) {
    settings_.set_step_s(flags.step_s);
    settings_.set_trading_time(!flags.file.empty());
    settings_.set_list_reach(flags.history);
    if (flags.file.empty()) {
      generator::Profile profile = generator::find_profile(flags.profile);
      if (flags.instruments) profile = scaled(profile, *flags.instruments);
      profile.rate = 0;
      profile.tails = flags.tails;
      profile.crashes = flags.crashes;
      auto made = std::make_unique<generator::Generator>(
          generator::Options{.profile = profile,
                             .start = to_version(1'800'000'000),
                             .history = std::chrono::seconds{flags.history},
                             .crash_at = std::chrono::seconds{flags.settling}});
      for (const auto& listing : made->listings()) sectors_[listing.symbol] = listing.sector();
      source_ = std::move(made);
    } else {
      ReadOptions options;
      options.step = wire::step_of(settings_);
      source_ = open_quote_file(flags.file, options);
    }
    stepper_.emplace(*source_, settings_);
  }

  wire::Step next() {
    std::optional<wire::Step> step = stepper_->next();
    if (!step) throw Error("the file has too few steps; lower --history");
    return std::move(*step);
  }

  std::uint32_t sector(const std::string& symbol) const {
    return sectors_.contains(symbol) ? sectors_.at(symbol) : 0;
  }

 private:
  wire::Settings settings_;
  std::map<std::string, std::uint32_t> sectors_;
  std::unique_ptr<QuoteSource> source_;
  std::optional<SourceStepper> stepper_;
};

/// Half are plain, a quarter market-neutral and a quarter robust. Most have a window of 300.
wire::View draw_view(std::uint32_t number, Random& random, bool is_real) {
  constexpr std::pair<int, std::uint32_t> kWindows[] = {
      {70, 300}, {78, 60}, {85, 120}, {92, 600}, {96, 900}, {100, kLongestWindow}};
  const auto die = static_cast<int>(random.below(100));
  wire::View view;
  view.set_window(
      std::ranges::upper_bound(kWindows, die, {}, [](auto w) { return w.first; })->second);
  view.set_market_neutral(number % 4 == 1);
  view.set_robust(number % 4 == 3);
  view.set_threshold_e4((view.market_neutral() ? 2000 : 4000) + (is_real ? 1000 : 0) +
                        (view.window() == 60 ? 1500 : 0) + (view.window() == 120 ? 500 : 0));
  return view;
}

/// Of 20 to 2,000 symbols, and 100 million pairs in a thousand. Half are whole sectors.
std::vector<lists::Definition> draw_lists(const Flags& flags, const Market& market,
                                          const Columns& columns) {
  std::vector<std::string> all;
  for (std::uint32_t c = 0; c < columns.symbols().size(); ++c) {
    if (columns.is_held(Column{c})) all.push_back(columns.symbols()[c]);
  }
  Random random(7);
  std::vector<lists::Definition> lists;
  for (std::uint32_t i = 0; i < flags.views; ++i) {
    const double normal = std::sqrt(-2 * std::log(1 - random.unit())) *
                          std::cos(2 * std::numbers::pi * random.unit());
    const auto drawn = static_cast<std::size_t>(std::clamp(200 * std::exp(normal), 20.0, 2000.0));
    std::ranges::shuffle(all, random);
    std::vector<std::pair<std::uint32_t, std::size_t>> order;
    const auto first = static_cast<std::uint32_t>(random.below(generator::kSectors));
    order.reserve(all.size());
    for (const std::string& symbol : all) {
      order.emplace_back(i / 4 % 2 * ((market.sector(symbol) + first) % generator::kSectors),
                         order.size());
    }
    std::ranges::sort(order);
    order.resize(std::min(all.size(), flags.size != 0 ? flags.size : drawn));
    auto list = std::make_shared<wire::ListView>();
    for (const auto& [sector, place] : order) list->add_symbols(all[place]);
    std::ranges::sort(*list->mutable_symbols());
    *list->mutable_view() =
        flags.size != 0 ? flags.shape : draw_view(i, random, !flags.file.empty());
    list->mutable_view()->set_name(fmt::format("v{}", i));
    lists.push_back(std::move(list));
  }
  return lists;
}

std::chrono::nanoseconds thread_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
}

double resident_mb() {
  ::malloc_trim(0);
  double pages = 0;
  std::ifstream("/proc/self/statm") >> pages >> pages;
  return pages * static_cast<double>(::getpagesize()) / 1e6;
}

/// Writes the last steps' returns and the views' last results, for independent.py.
void dump(const std::string& folder, const std::vector<wire::Step>& steps,
          const std::vector<lists::Definition>& lists, const lists::Engine& engine) {
  wire::Settings settings = steps.back().settings();
  settings.set_window(settings.list_reach());
  Tape tape;
  for (wire::Step step : steps) {
    *step.mutable_settings() = settings;
    tape.absorb(step);
  }
  const Columns& columns = tape.columns();
  std::ofstream returns(folder + "/returns.i32", std::ios::binary);
  for (const WindowPtr window = tape.open("default"); const Place& place : window->places()) {
    for (std::uint32_t c = 0; c < columns.keys().size(); ++c) {
      const std::int32_t value = (*place.returns)[Column{c}];
      returns.write(reinterpret_cast<const char*>(&value), sizeof value);
    }
  }
  auto out = fmt::output_file(folder + "/views.jsonl");
  for (const lists::Definition& list : lists) {
    const wire::View view = lists::resolve(*list, settings);
    const wire::Result& result = *engine.last_result(view.name());
    std::vector<std::uint32_t> own;
    for (const std::string& symbol : list->symbols()) own.push_back(index(columns.find(symbol)));
    out.print(R"({{"market":{},"columns":{},"window":{},"threshold":{},"neutral":{},"robust":{},)"
              R"("edges":{},"first":{},"proven":{}}})"
              "\n",
              columns.keys().size(), own, result.window(), view.threshold_e4() / 1e4,
              view.market_neutral(), view.robust(), result.edges(),
              result.groups().empty() ? 0 : result.groups(0).members_size(), result.proven());
  }
}

/// The processor time of one phase, from cold caches. The thread has its name meanwhile, for
/// `perf report --comms`.
double time_phase(const char* name, const auto& phase) {
  flush_caches();
  ::pthread_setname_np(::pthread_self(), name);
  const double ms = cpu_ms(phase);
  ::pthread_setname_np(::pthread_self(), "untimed");
  return ms;
}

/// What the timed versions came to.
struct Tally {
  std::map<std::string, std::vector<double>> ms;
  double results = 0;
  double proven = 0;
  double first = 0;
  double members = 0;
  double bytes = 0;
  /// Of all graphs, and of all results. They tell whether two builds agree.
  std::uint64_t digests = 0;
  std::uint64_t hashes = 0;

  void add(const lists::Answer& answer) {
    ++results;
    proven += answer.result->proven() ? 1 : 0;
    first += answer.groups.empty() ? 0 : static_cast<double>(answer.groups.front().size());
    for (const Clique& group : answer.groups) members += static_cast<double>(group.size());
    bytes += static_cast<double>(answer.packed.ByteSizeLong());
    digests += answer.result->digest();
    hashes += lists::stable_hash(answer.packed.packed());
  }
};

/// Returns the answers.
std::vector<lists::Answer> play_version(lists::Engine& engine, const wire::Step& step,
                                        Tally& tally) {
  const double before = time_phase("before", [&] { engine.prepare(); });
  std::vector<lists::Answer> answers;
  std::vector<double> done;
  const double after = time_phase("after", [&] {
    const auto close = thread_time();
    engine.take(step, engine.tape().past());
    engine.answer([&](lists::Answer answer) {
      answers.push_back(std::move(answer));
      done.push_back(to_millis(thread_time() - close));
    });
  });
  std::vector<double> each(done.size());
  std::adjacent_difference(done.begin(), done.end(), each.begin());
  for (const auto& [name, value] : {std::pair{"before", before},
                                    {"worst_view", quantile(each, 1)},
                                    {"after", after},
                                    {"both", before + after},
                                    {"half_done", quantile(done, 0.5)},
                                    {"nine_tenths_done", quantile(done, 0.9)}}) {
    tally.ms[name].push_back(value);
  }
  for (const lists::Answer& answer : answers) tally.add(answer);
  return answers;
}

/// Compares groups with those of a search that is a hundred times as long.
class Quality {
 public:
  void add(const Tape& tape, const lists::Answer& answer) {
    const wire::View view = lists::resolve(*answer.list, tape.settings());
    if (!lists::is_within_reach(view, tape.settings())) return;
    const Track::Shape kind = MarketReturns::kind_of(view, tape.settings());
    auto market = std::ranges::find(markets_, kind, &MarketReturns::kind);
    if (market == markets_.end()) market = markets_.emplace(market, kind);
    const auto& symbols = answer.list->symbols();
    lists::ListRound round(symbols.size(), Crew::alone(),
                           {100 * Effort{}.steps, 100 * Effort{}.work});
    round.decide(ListTape({symbols.begin(), symbols.end()})
                     .follow(tape, view, view.market_neutral() ? &*market : nullptr),
                 answer.result);
    const auto first = [](const Groups& all) { return all.empty() ? 0 : all.front().size(); };
    const auto total = [](const Groups& all) {
      double members = 0;
      for (const Clique& group : all) members += static_cast<double>(group.size());
      return members;
    };
    matches_ += first(answer.groups) >= first(round.groups()) ? 1 : 0;
    shares_.push_back(total(round.groups()) == 0 ? 1
                                                 : total(answer.groups) / total(round.groups()));
  }

  void print() const {
    if (shares_.empty()) return;
    const auto count = static_cast<double>(shares_.size());
    fmt::print(R"(,"first_matches":{:.4f},"total_share":{{"mean":{:.4f},"least":{:.4f}}})",
               matches_ / count, std::reduce(shares_.begin(), shares_.end()) / count,
               std::ranges::min(shares_));
  }

 private:
  std::list<MarketReturns> markets_;
  double matches_ = 0;
  std::vector<double> shares_;
};

/// The views stand by for a while, and are then covered, as when their first judge is lost.
void play_standby(lists::Engine& engine, const std::vector<lists::Definition>& lists,
                  const auto& next, Tally& tally) {
  for (const lists::Definition& list : lists) engine.set_standby(list->view().name(), true);
  for (int t = 0; t < 30; ++t) {
    engine.take(next());
    tally.ms["standby"].push_back(time_phase("standby", [&] { engine.prepare(); }));
  }
  engine.take(next());
  tally.ms["cover"].push_back(time_phase("cover", [&] { engine.cover([](const auto&) {}); }));
}

/// Takes the history for five earlier days, of which every step is remembered.
class MadePast {
 public:
  explicit MadePast(std::uint32_t steps) : per_day_((steps + usual::kDays - 1) / usual::kDays) {}

  void add(wire::Step step) {
    const std::int64_t day = 1 + taken_ / per_day_;
    add(std::move(step), day * usual::kSecondsInADay + 60 * (taken_ % per_day_));
    ++taken_;
  }

  usual::PastPtr finish(wire::Step step) {
    add(std::move(step), (usual::kDays + 1) * usual::kSecondsInADay);
    return memory_.past();
  }

 private:
  void add(wire::Step step, std::int64_t version) {
    step.set_version(version);
    step.set_previous(std::exchange(last_, version));
    step.mutable_settings()->set_step_s(60);
    clock_.stamp(step);
    clock_.add(step);
    memory_.add(step);
  }

  std::int64_t per_day_;
  std::int64_t taken_ = 0;
  std::int64_t last_ = 0;
  usual::Clock clock_;
  usual::Memory memory_;
};

void run(const Flags& flags) {
  Market market(flags);
  lists::Engine engine;
  std::vector<wire::Step> steps;
  const auto next = [&]() -> const wire::Step& {
    if (flags.dump.empty()) steps.clear();
    wire::Step& step = steps.emplace_back(market.next());
    if (flags.has_past) {
      step.mutable_usual()->set_days(usual::kDays);
      step.mutable_usual()->set_usual_size(step.usual().size());
    }
    return step;
  };
  MadePast past(flags.history);
  for (std::uint32_t t = 1; t <= flags.history; ++t) {
    const wire::Step& step = next();
    if (flags.has_past) past.add(step);
    engine.take(step, flags.has_past && t == flags.history ? past.finish(step) : nullptr);
  }
  const auto lists = draw_lists(flags, market, engine.tape().columns());
  lists::Cost estimate;
  double pairs = 0;
  for (const lists::Definition& list : lists) {
    const lists::Cost cost = lists::estimate_cost(*list, engine.tape().settings());
    estimate = {estimate.before + cost.before, estimate.after + cost.after,
                estimate.bytes + cost.bytes};
    pairs += list->symbols_size() * (list->symbols_size() - 1.0) / 2;
    engine.set_view(list);
  }
  flush_caches();
  const double empty_mb = resident_mb();
  const double start_ms = time_phase("start", [&] { engine.answer([](const auto&) {}); });
  Tally tally;
  for (std::uint32_t t = 1; t < flags.settling; ++t) play_version(engine, next(), tally);
  tally = {};
  Quality quality;
  for (std::uint32_t t = 0; t < flags.steps; ++t) {
    for (const lists::Answer& answer : play_version(engine, next(), tally)) {
      if (flags.checks_quality) quality.add(engine.tape(), answer);
    }
  }
  const double mb = resident_mb() - empty_mb;
  play_standby(engine, lists, next, tally);

  fmt::print(R"({{"views":{},"million_pairs":{:.1f},"start_ms":{:.1f})", lists.size(), pairs / 1e6,
             start_ms);
  for (const auto& [name, ms] : tally.ms) {
    fmt::print(R"(,"{}_ms":[{:.2f},{:.2f},{:.2f}])", name, quantile(ms, 0), quantile(ms, 0.5),
               quantile(ms, 1));
  }
  quality.print();
  fmt::print(R"(,"digests":"{:016x}","hashes":"{:016x}")", tally.digests, tally.hashes);
  fmt::print(R"(,"mb":{:.1f},"estimate":{{"before_ms":{:.2f},"after_ms":{:.2f},"mb":{:.1f}}})"
             R"(,"proven":{:.4f},"first":{:.2f},"members":{:.2f},"result_bytes":{:.0f}}})"
             "\n",
             mb, to_millis(estimate.before), to_millis(estimate.after),
             static_cast<double>(estimate.bytes) / 1e6, tally.proven / tally.results,
             tally.first / tally.results, tally.members / tally.results,
             tally.bytes / tally.results);
  if (!flags.dump.empty()) dump(flags.dump, steps, lists, engine);
}

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) try {
  comove::bench::Flags flags;
  CLI::App app("Times a firm's list views. Each time is the least, the median and the greatest.");
  app.add_option("--profile", flags.profile, "As for comove gen");
  app.add_option("--instruments", flags.instruments);
  app.add_option("--tails", flags.tails, "Degrees of freedom");
  app.add_flag("--crash", flags.crashes, "The market crashes as the timing starts");
  app.add_option("--file", flags.file, "Quotes or bars, in place of a generated market");
  app.add_option("--step", flags.step_s, "Of the file, in seconds");
  app.add_option("--history", flags.history, "Steps before the views are made, and the reach");
  app.add_option("--views", flags.views)->check(CLI::PositiveNumber);
  app.add_option("--settling", flags.settling, "Versions before the timed ones");
  app.add_option("--steps", flags.steps, "Timed versions")->check(CLI::PositiveNumber);
  app.add_option("--dump", flags.dump, "A folder for independent.py")
      ->check(CLI::ExistingDirectory);
  app.add_flag("--quality", flags.checks_quality, "Searches each graph again, 100 times as long");
  app.add_flag("--past", flags.has_past, "Groups get the figures that rest on five earlier days");
  app.add_option("--size", flags.size, "Gives all lists this size, and the shape that follows");
  comove::wire::View& shape = flags.shape;
  app.add_option_function<std::uint32_t>("--window", [&](auto w) { shape.set_window(w); });
  app.add_option_function<std::uint32_t>("--horizon", [&](auto h) { shape.set_horizon(h); });
  app.add_option_function<std::uint32_t>("--threshold-e4",
                                         [&](auto t) { shape.set_threshold_e4(t); });
  app.add_flag_callback("--neutral", [&] { shape.set_market_neutral(true); });
  app.add_flag_callback("--robust", [&] { shape.set_robust(true); });
  app.add_flag_callback("--emerging", [&] { comove::wire::make_emerging(shape); });
  CLI11_PARSE(app, argc, argv);
  comove::bench::run(flags);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
