#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "client/archive.hpp"
#include "client/feed_client.hpp"
#include "client/log_follower.hpp"
#include "market/quote_codec.hpp"
#include "market/stepper.hpp"
#include "node/reception.hpp"
#include "roles/gateway/gateway.hpp"
#include "sim/world/object_store.hpp"
#include "sim/world/restoring.hpp"
#include "sim/world/world.hpp"
#include "wire/settings.hpp"

namespace comove {

struct GatewayNode {
  GatewayNode(Env& env, const Cluster& cluster, const NodeSpec& spec, std::size_t weight = 1,
              OpenObjectStore open_store = {})
      : gateway(env, cluster, spec, weight, std::move(open_store)),
        reception(env, cluster, spec, gateway) {}
  Gateway gateway;
  Reception reception;
};

/// Sends a few quotes every 10 ms while `quoting`. Each has a bid that no other has.
struct Producer {
  Producer(Env& env_in, const Cluster& cluster, const FeedOptions& options, std::int64_t first_bid)
      : env(env_in),
        next_bid(first_bid),
        client(env, cluster, options,
               {.on_refused = [this](const auto& quotes) { refusals.push_back(quotes); },
                .on_end = [this](const auto& error) { outcome = error.value_or("ended"); }}),
        ticker(env.every(10ms, [this] {
          for (int i = 0; quoting && i < 3; ++i) send(env.wall_clock());
        })) {}

  void send(UnixNanos time, const std::string& symbol = {}) {
    const Price price{next_bid += 1000};
    const std::string name = symbol.empty() ? std::to_string(env.entropy() % 20) : symbol;
    sent.push_back({time, client.symbol(name), price, price});
    client.send({&sent.back(), 1});
  }

  void end() {
    quoting = false;
    client.end();
  }

  Env& env;
  std::int64_t next_bid;
  bool quoting = true;
  std::vector<Quote> sent;
  std::vector<wire::RefusedQuotes> refusals;
  std::string outcome;
  FeedClient client;
  Handle ticker;
};

/// Checks the chain of steps, and proposes a result for each newest one.
struct Watcher {
  Watcher(sim::World& world, Env& env, const Cluster& cluster)
      : follower(env, cluster, "watcher",
                 {.on_restart = [this] { ++restarts, steps.clear(); },
                  .on_step = [&](const wire::Step& step, bool more) { take(world, step, more); },
                  .on_result =
                      [this](const wire::Result& result) {
                        results.push_back(result);
                        propose();
                      },
                  .judges_age = false}) {}

  void take(sim::World& world, const wire::Step& step, bool more) {
    if (!steps.empty()) {
      EXPECT_EQ(step.previous(), steps.back().version());
    }
    EXPECT_LE(step.returns_size(),
              (steps.empty() ? 0 : steps.back().returns_size()) + step.new_symbols_size());
    EXPECT_GE(world.true_time(), to_version(step.version()));
    steps.push_back(step);
    worst_delay = std::max(worst_delay, world.true_time() - to_version(step.version()));
    is_current = !more;
    if (is_current) propose();
  }

  void propose() {
    wire::Result result;
    result.set_view("default");
    result.set_version(steps.empty() ? 0 : steps.back().version());
    result.set_follows(results.empty() ? 0 : results.back().version());
    result.set_digest(reinterpret_cast<std::uintptr_t>(this));
    if (result.version() > result.follows()) follower.propose(result);
  }

  int restarts = 0;
  bool is_current = false;
  Duration worst_delay{};
  std::vector<wire::Step> steps;
  std::vector<wire::Result> results;
  LogFollower follower;
};

/// Three gateways with a leader, and clients on machines of their own.
class Rig {
 public:
  /// `weight` is as a Gateway's.
  explicit Rig(std::uint64_t seed, const std::function<void(Cluster&)>& adjust = {},
               std::size_t weight = 1)
      : world(seed) {
    spdlog::set_level(spdlog::level::err);
    cluster.id = "test";
    cluster.settings = wire::default_settings();
    cluster.settings.set_window(30);
    if (adjust) adjust(cluster);
    for (const char* name : {"g1", "g2", "g3"}) {
      cluster.nodes.push_back({.name = name, .address = {name, 1}});
    }
    for (const NodeSpec& spec : cluster.nodes) {
      world.machine(spec.name).boot([&, weight](Env& env) {
        auto node = std::make_shared<GatewayNode>(env, cluster, spec, weight,
                                                  [this](const std::string& url, auto&&) {
                                                    return url == "second" ? second_store : store;
                                                  });
        gateways[spec.name] = node;
        return node;
      });
    }
    found();
    EXPECT_TRUE(world.run_until([&] { return !leader().empty(); }, 10s));
    read_from("reader");
  }
  ~Rig() {
    for (const std::string& host : hosts_) world.machine(host).kill();
  }

  /// As `comove gateways found`. The gateways must be running.
  void found() {
    sim::found_log(world, 3, [&](std::size_t rank) -> log::ReplicatedLog& {
      return gateways.at(cluster.nodes[rank].name).lock()->gateway.replica();
    });
  }

  /// The same, after `comove restore` has joined their folders.
  void restore(RestoreUse use = RestoreUse::kTakeOver) {
    sim::restore_gateways(world, cluster, use);
    found();
  }

  std::string leader() const {
    for (const auto& [name, node] : gateways) {
      if (!node.expired() && node.lock()->reception.status().leader()) return name;
    }
    return {};
  }

  Producer& produce(const std::string& host, const FeedOptions& options) {
    return start<Producer>(host, world.machine(host), cluster, options, first_bid_ += 1e11);
  }
  Watcher& watch(const std::string& host) {
    return start<Watcher>(host, world, world.machine(host), cluster);
  }

  /// Later queries come from a new client on `host`.
  void read_from(const std::string& host) {
    archive_ = &start<Archive>(host, world.machine(host), cluster, host);
  }

  /// Runs until the true time is `offset` after a whole second, at least a second from now.
  void run_to_next_close(Duration offset) { world.run_for(2s - world.elapsed() % 1s + offset); }

  /// The items of an archive query, or nothing if it fails.
  template <typename Item>
  std::optional<std::vector<Item>> query(const auto& begin) {
    std::vector<Item> items;
    std::optional<bool> succeeded;
    const Handle handle = begin(
        *archive_, [&](Item& item) { items.push_back(item); },
        [&](const std::optional<Error>& error) { succeeded = !error; });
    EXPECT_TRUE(world.run_until([&] { return succeeded.has_value(); }, 30s));
    return succeeded == true ? std::optional{items} : std::nullopt;
  }

  struct Stored {
    std::map<std::int64_t, int> bids;  ///< How often each is in the log.
    int late = 0;
    std::vector<wire::Step> steps;
  };

  /// Reads the whole log, and checks that its quotes give its steps.
  Stored read_log() {
    const wire::Summary summary = query<wire::Summary>([](Archive& archive, auto each, auto done) {
                                    return archive.summary(each, done);
                                  }).value()[0];
    const auto records = query<wire::Record>([&](Archive& archive, auto each, auto done) {
      return archive.records(summary, each, done);
    });
    Stored stored;
    LogStepper stepper;
    std::vector<Quote> quotes;
    for (const wire::Record& record : records.value()) {
      unpack_quotes(record.quotes().packed(), kMaxSymbols, quotes);
      for (const Quote& quote : quotes) {
        ++stored.bids[quote.bid.nanos];
        if (!stored.steps.empty() && quote.time < to_version(stored.steps.back().version())) {
          ++stored.late;
        }
      }
      if (const auto step = stepper.apply(record)) {
        EXPECT_EQ(step->SerializeAsString(), record.seal().SerializeAsString());
        stored.steps.push_back(*step);
      }
    }
    return stored;
  }

  /// Ends the lines, and checks that the log holds each of their quotes once and nothing else.
  Stored finish(const std::vector<Producer*>& producers) {
    std::map<std::int64_t, int> expected;
    for (Producer* producer : producers) {
      producer->end();
      for (const Quote& quote : producer->sent) expected[quote.bid.nanos] = 1;
    }
    for (Producer* producer : producers) {
      world.run_until([&] { return !producer->outcome.empty(); }, 30s);
      EXPECT_EQ(producer->outcome, "ended");
    }
    Stored stored = read_log();
    EXPECT_TRUE(stored.bids == expected) << stored.bids.size() << " of " << expected.size();
    return stored;
  }

  Cluster cluster;
  std::map<std::string, std::weak_ptr<GatewayNode>> gateways;
  sim::World world;
  /// Where any archive is.
  std::shared_ptr<sim::ObjectStore> store = std::make_shared<sim::ObjectStore>(world.random());
  /// The place "second".
  std::shared_ptr<sim::ObjectStore> second_store =
      std::make_shared<sim::ObjectStore>(world.random());

  /// Boots a program on a machine of its own, which is killed with this.
  template <typename Program>
  Program& start(const std::string& host, auto&&... arguments) {
    Program* started = nullptr;
    world.machine(host).boot([&](Env&) {
      auto program = std::make_shared<Program>(arguments...);
      started = program.get();
      return program;
    });
    hosts_.push_back(host);
    return *started;
  }

 private:
  Archive* archive_ = nullptr;
  std::vector<std::string> hosts_;
  std::int64_t first_bid_ = 0;
};

}  // namespace comove
