// Times the last hop alone: a stand-in log decides a result as each second begins, and real
// publishers, a thread each, send it over loopback to real screens.

#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <list>
#include <thread>

#include "cluster/credentials.hpp"
#include "crowd/crowd.hpp"
#include "http/server.hpp"
#include "unit/publisher/fake_log.hpp"

namespace comove {
namespace {

struct Flags {
  crowd::Options crowd{.threads = 8, .warm_up = 15s, .duration = 10s};
  int publishers = 4;
  int members = 5000;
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

void measure(const Flags& flags) {
  const Cluster cluster = make_cluster(flags);
  SystemEnv env{cluster.credentials};
  FakeLog log{env, cluster, cluster.nodes[0]};
  Version decided;
  const Handle feed = env.every(200us, [&] {
    if (const auto now = std::chrono::floor<std::chrono::seconds>(env.wall_clock());
        now > decided) {
      log.decide(decided = now, "default", flags.members);
    }
  });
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
  app.add_option("--publishers", flags.publishers);
  app.add_option("--members", flags.members, "Each adds 8 bytes to a result");
  app.add_option("--port", flags.port, "The first of those to listen on");
  app.add_flag("--tls", flags.tls);
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(spdlog::level::off);
  comove::measure(flags);
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
