// Times the last hop alone: a stand-in log decides a result as each second begins and settles it a
// little later, and real publishers send both over loopback to real screens.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <list>
#include <thread>

#include "base/random.hpp"
#include "cluster/credentials.hpp"
#include "crowd/crowd.hpp"
#include "http/server.hpp"
#include "unit/publisher/fake_log.hpp"
#include "wire/members.hpp"

namespace comove {
namespace {

constexpr Duration kGraphDelay = 30ms;

struct Flags {
  crowd::Options crowd{.links = 2, .threads = 4};
  int warm_up = 3;
  int seconds = 10;
  int publishers = 3;
  int members = 3000;
  int port = 7600;
  bool tls = false;
};

/// Runs a loop on a thread of its own until it is destroyed.
class Running {
 public:
  explicit Running(SystemEnv& env) : env_(env), thread_([&env] { env.run(); }) {}
  ~Running() { env_.stop(); }

 private:
  SystemEnv& env_;
  std::jthread thread_;
};

struct PublisherNode {
  PublisherNode(const Cluster& cluster, const NodeSpec& spec)
      : env(cluster.credentials),
        publisher(env, cluster, spec),
        server(env, cluster, spec, publisher) {}

  SystemEnv env;
  Publisher publisher;
  http::Server server;
  Running running{env};
};

Cluster make_cluster(const Flags& flags) {
  const std::string host = "127.0.0.1";
  auto port = static_cast<std::uint16_t>(flags.port);
  Cluster cluster{.id = "bench",
                  .settings = wire::default_settings(),
                  .credentials = flags.tls ? create_credentials({host}, 1) : Credentials{},
                  .nodes = {{"gateway-1", RoleKind::kGateway, {host, port}}}};
  for (int number = 1; number <= flags.publishers; ++number) {
    cluster.nodes.push_back(
        {fmt::format("publisher-{}", number), RoleKind::kPublisher, {host, 0}, ++port});
  }
  return cluster;
}

/// Ten groups of falling sizes, from each of which one name in fifty is missing.
wire::Result draw_result(int members, Random& random) {
  wire::Result result;
  result.set_graph_pending(true);
  for (int id = 2, name = 0; id < 12; ++id, members /= 2) {
    wire::Group& group = *result.add_groups();
    group.set_id(id);
    group.set_mean_correlation(static_cast<double>(random.below(10'000)) / 1e4);
    std::vector<std::string> names;
    for (const int end = name + members / 2; name < end; ++name) {
      if (random.below(50) > 0) names.push_back(fmt::format("S{:05}", name));
    }
    wire::set_members(group, names);
  }
  return result;
}

void measure(const Flags& flags) {
  const Cluster cluster = make_cluster(flags);
  SystemEnv env{cluster.credentials};
  FakeLog log{env, cluster, cluster.nodes[0]};
  Random random{1};
  Handle timer;
  const std::function<void()> await_close = [&] {
    const Version close = std::chrono::ceil<std::chrono::seconds>(env.wall_clock());
    const wire::Result result = draw_result(flags.members, random);
    timer = env.after(close - env.wall_clock(), [&, close, result] {
      log.decide(close, "default", 0, result);
      timer = env.after(kGraphDelay, [&, close] {
        log.settle(close);
        await_close();
      });
    });
  };
  await_close();
  const Running running{env};
  std::list<PublisherNode> nodes;
  for (const NodeSpec* spec : cluster.with_role(RoleKind::kPublisher)) {
    nodes.emplace_back(cluster, *spec);
  }
  const auto [tally, clock_error] = crowd::run(cluster, flags.crowd);
  fmt::print("{}\n", tally.to_json(flags.crowd.screens, clock_error));
}

}  // namespace
}  // namespace comove

int main(int argc, char** argv) try {
  comove::Flags flags;
  CLI::App app{"Times the way from the log to the screens."};
  app.add_option("--screens", flags.crowd.screens);
  app.add_option("--threads", flags.crowd.threads, "For the screens");
  app.add_option("--links", flags.crowd.links, "Of each screen");
  app.add_option("--warm-up", flags.warm_up, "Seconds in which the screens connect");
  app.add_option("--seconds", flags.seconds);
  app.add_option("--publishers", flags.publishers);
  app.add_option("--members", flags.members, "Of all groups together");
  app.add_option("--port", flags.port, "The first of those to listen on");
  app.add_flag("--tls", flags.tls);
  CLI11_PARSE(app, argc, argv);
  flags.crowd.warm_up = std::chrono::seconds{flags.warm_up};
  flags.crowd.duration = std::chrono::seconds{flags.seconds};
  spdlog::set_level(spdlog::level::off);
  comove::measure(flags);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
