// Loads gateways as a large firm's judges, publishers and traders would, without their own work:
// each result is filler, of which a part is new. bench/end_to_end/gateways.py runs it.

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <atomic>
#include <deque>
#include <random>
#include <thread>

#include "catalog/list_edit.hpp"
#include "client/catalog_client.hpp"
#include "client/list_follower.hpp"
#include "client/log_follower.hpp"
#include "cluster/cluster_file.hpp"
#include "system/system_env.hpp"
#include "trade_load.hpp"

namespace comove {
namespace {

struct Options {
  std::string cluster;
  int views = 4000;
  int result_bytes = 1700;
  int new_bytes = 400;
  bool edits = true;
  int spread_ms = 40;
  int judges = 6;
  int publishers = 6;
  int books = 0;
  int trades = 0;
  int bystanders = 40;
  int seconds = 15;
};

constexpr Duration kWarmUp = 4s + 1s * lists::kRunSeconds;
constexpr int kFirstNumber = 10'000;

std::string view_name(int number) {
  return fmt::format("{}@a-desk-of-the-firm", kFirstNumber + number);
}
int view_number(const std::string& name) { return std::stoi(name) - kFirstNumber; }

wire::CatalogEntry view_entry(int number) {
  wire::ListView list;
  list.mutable_view()->set_name(view_name(number));
  for (int i = 0; i < 100; ++i) list.add_symbols(fmt::format("S{}", kFirstNumber + number + i));
  list.set_cost_us(100);
  wire::CatalogEntry entry;
  entry.set_key(lists::kViewPrefix + view_name(number));
  entry.set_value(list.SerializeAsString());
  return entry;
}

/// What the threads share.
struct Firm {
  Options options;
  Cluster cluster;
  std::vector<lists::Definition> definitions;
  std::vector<std::atomic<Instant>> proposed_at;
  Instant measured_from;
};

void create(Firm& firm) {
  SystemEnv env(firm.cluster.credentials);
  CatalogClient catalog(env, firm.cluster, "bench", {lists::kViewPrefix}, {});
  const auto put = [&](int count, const auto& entry_of) {
    for (int next = 0; next < count;) {
      wire::CatalogChange change;
      while (next < count && change.writes_size() < 500) *change.add_writes() = entry_of(next++);
      const Handle making = catalog.change(change, [&](const wire::CatalogOutcome& outcome) {
        if (outcome.verdict() != wire::CatalogOutcome::MADE) throw Error("a change was not made");
        env.stop();
      });
      env.run();
    }
  };
  put(firm.options.views, view_entry);
  put(firm.options.books, TradeLoad::book_entry);
  put(2 * firm.options.books, TradeLoad::rule_entry);
  for (int view = 0; view < firm.options.views; ++view) {
    firm.definitions.push_back(lists::find_view(catalog.copy(), view_name(view)));
  }
}

/// Proposes its views' results evenly over `spread_ms`, and follows the next judge's too.
class Judge {
 public:
  Judge(Env& env, Firm& firm, int rank, std::vector<double>& /*millis*/)
      : env_(env),
        firm_(firm),
        name_(fmt::format("judge-{}", rank + 1)),
        rank_(rank),
        last_(firm.options.views),
        drafts_(firm.options.views),
        bases_(firm.options.views),
        results_(env, firm.cluster, name_,
                 {.on_result = [](const wire::Result&) {},
                  .judges_age = false,
                  .on_last =
                      [this](const wire::ListResult& last, const lists::Definition&) {
                        last_[view_number(last.view())] = last.version();
                      }}),
        steps_(
            env, firm.cluster, name_ + "-lists",
            {.on_restart = [] {},
             .on_step = [this](const wire::Step& step, bool more) { more ? void() : take(step); },
             .judges_age = false}),
        pulsing_(env.every(200ms, [this] { pulse(); })) {
    const int judges = firm.options.judges;
    for (int view = 0; view < firm.options.views; ++view) {
      if (view % judges == rank || view % judges == (rank + 1) % judges) {
        results_.follow(view_name(view));
      }
    }
  }

 private:
  void pulse() {
    wire::ListMessage message;
    message.mutable_pulse()->set_judge(name_);
    wire::ListJudge& machine = *message.mutable_pulse()->mutable_machine();
    machine.set_zone(name_);
    machine.set_cores(8);
    machine.set_memory_bytes(std::uint64_t{8} << 30);
    results_.send(message);
  }

  void take(const wire::Step& step) {
    sealed_at_ns_ = step.sealed_at_ns();
    version_ = step.version();
    propose(rank_, env_.now());
    drafting_ = env_.after(500ms, [this] { draft(version_ + 1); });
  }

  /// Ahead of the close, since a real judge has a crew for this.
  void draft(std::int64_t version) {
    const Options& options = firm_.options;
    wire::PackedResult packed;
    packed.mutable_rest()->set_step_s(1);
    packed.mutable_rest()->set_notice(std::string(options.result_bytes - options.new_bytes, 'r'));
    packed.add_positions(0);
    for (int view = rank_; view < options.views; view += options.judges) {
      packed.mutable_rest()->clear_spells();
      for (int i = 0; i < options.new_bytes / 4; ++i)
        packed.mutable_rest()->add_spells(random_() >> 36);
      const wire::ListView& list = *firm_.definitions[view];
      wire::ListResult& result = drafts_[view] = {};
      result.set_view(list.view().name());
      result.set_definition(list.definition());
      result.set_fingerprint(list.fingerprint());
      result.set_version(version);
      result.set_follows(last_[view]);
      result.set_packed(packed.SerializeAsString());
      bases_[view].edit(result);
      const bool is_edit = !result.edit().empty() && options.edits && results_.leader_takes_edits();
      is_edit ? result.clear_packed() : result.clear_edit();
    }
  }

  void propose(int view, Instant began) {
    const Options& options = firm_.options;
    const double share = (env_.now() - began + 1ms) / (options.spread_ms * 1.0ms);
    wire::ListMessage message;
    for (; view < std::min(share, 1.0) * options.views; view += options.judges) {
      if (drafts_[view].version() != version_) continue;
      drafts_[view].set_sealed_at_ns(sealed_at_ns_);
      message.mutable_proposed()->add_results()->Swap(&drafts_[view]);
      firm_.proposed_at[view] = env_.now();
    }
    if (message.has_proposed()) results_.send(message);
    if (view < options.views) proposing_ = env_.after(1ms, [=, this] { propose(view, began); });
  }

  Env& env_;
  Firm& firm_;
  std::string name_;
  int rank_;
  std::vector<std::int64_t> last_;
  std::vector<wire::ListResult> drafts_;
  std::vector<lists::EditBase> bases_;
  std::mt19937_64 random_;
  std::int64_t version_ = 0;
  std::int64_t sealed_at_ns_ = 0;
  ListFollower results_;
  LogFollower steps_;
  Handle pulsing_;
  Handle drafting_;
  Handle proposing_;
};

/// Follows every view, and times each result from its proposal.
class Publisher {
 public:
  Publisher(Env& env, Firm& firm, int rank, std::vector<double>& millis)
      : note_([&](const std::string& view) {
          if (env.now() < firm.measured_from) return;
          millis.push_back((env.now() - firm.proposed_at[view_number(view)].load()) / 1.0ms);
        }),
        results_(env, firm.cluster, fmt::format("publisher-{}", rank + 1),
                 {.on_result = [this](const wire::Result& result) { note_(result.view()); },
                  .judges_age = false,
                  .on_packed = [this](const std::string& view, const auto&) { note_(view); }}) {
    for (int view = 0; view < firm.options.views; ++view) results_.follow(view_name(view));
  }

 private:
  std::function<void(const std::string&)> note_;
  ListFollower results_;
};

/// Makes a publisher's share of the trades, and times each change.
class Trader {
 public:
  Trader(Env& env, Firm& firm, int rank, std::vector<double>& millis)
      : load_(env, firm.cluster,
              {firm.options.books, firm.options.trades, rank, firm.options.publishers},
              [&](Instant since, bool is_made) {
                if (since < firm.measured_from) return;
                millis.push_back(is_made ? (env.now() - since) / 1.0ms : 1e9);
              }) {}

 private:
  TradeLoad load_;
};

/// The nodes that follow parts of the catalog which no trade changes.
struct Bystanders {
  Bystanders(Env& env, Firm& firm, int /*rank*/, std::vector<double>& /*millis*/) {
    for (int i = 0; i < firm.options.bystanders; ++i) {
      const KeyKind kind = i % 2 == 0 ? KeyKind::kMachines : KeyKind::kToken;
      catalogs.emplace_back(env, firm.cluster, "bystander", std::vector{prefix_of(kind)}, nullptr);
    }
  }
  std::deque<CatalogClient> catalogs;
};

/// Several of a kind, each on a thread of its own.
template <class Node>
class Team {
 public:
  Team(Firm& firm, int size) : millis_(size) {
    for (int rank = 0; rank < size; ++rank) {
      threads_.emplace_back([this, &firm, rank] {
        SystemEnv env(firm.cluster.credentials);
        Node node(env, firm, rank, millis_[rank]);
        const Handle end = env.after(firm.measured_from + firm.options.seconds * 1s - env.now(),
                                     [&] { env.stop(); });
        env.run();
      });
    }
  }

  /// Waits for their end.
  std::string summary() {
    threads_.clear();
    std::vector<double> all;
    for (const auto& own : millis_) all.insert(all.end(), own.begin(), own.end());
    if (all.empty()) return "null";
    std::ranges::sort(all);
    return fmt::format(R"({{"count": {}, "p50": {:.1f}, "p99": {:.1f}, "worst": {:.1f}}})",
                       all.size(), all[all.size() / 2], all[all.size() * 99 / 100], all.back());
  }

 private:
  std::vector<std::vector<double>> millis_;
  std::vector<std::jthread> threads_;
};

void run(const Options& options) {
  Firm firm{options, load_cluster(options.cluster)};
  firm.proposed_at = std::vector<std::atomic<Instant>>(options.views);
  create(firm);
  // Half way between two closes, so that each is counted whole or not at all.
  const Duration phase = (std::chrono::system_clock::now().time_since_epoch() + 500ms) % 1s;
  firm.measured_from = std::chrono::steady_clock::now() + kWarmUp + 1s - phase;
  Team<Publisher> publishers(firm, options.publishers);
  Team<Trader> traders(firm, options.publishers);
  const Team<Judge> judges(firm, options.judges);
  const Team<Bystanders> bystanders(firm, 1);
  std::this_thread::sleep_until(firm.measured_from);
  fmt::print("measuring\n");
  std::fflush(stdout);
  fmt::print("{{\"results_due\": {}, \"result_ms\": {}, \"trade_ms\": {}}}\n",
             options.views * options.publishers * options.seconds, publishers.summary(),
             traders.summary());
}

}  // namespace
}  // namespace comove

int main(int argc, char** argv) try {
  comove::Options options;
  CLI::App app("Loads gateways with results of list views, and with trades");
  app.option_defaults()->always_capture_default();
  app.add_option("--cluster", options.cluster)->required();
  app.add_option("--views", options.views);
  app.add_option("--result-bytes", options.result_bytes);
  app.add_option("--new-bytes", options.new_bytes, "Of those, in each version");
  app.add_flag("--edits,!--no-edits", options.edits);
  app.add_option("--spread-ms", options.spread_ms, "In which the judges propose all results");
  app.add_option("--judges", options.judges);
  app.add_option("--publishers", options.publishers);
  app.add_option("--books", options.books);
  app.add_option("--trades", options.trades, "In a second")->needs("--books");
  app.add_option("--bystanders", options.bystanders, "Followers of other parts of the catalog");
  app.add_option("--seconds", options.seconds);
  CLI11_PARSE(app, argc, argv);
  comove::run(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
