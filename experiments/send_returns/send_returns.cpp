// Keeps a live cluster's graph up to date in one of two ways, and prints what that costs: from the
// flips that a relay sends, as a searcher does, or from the returns, by correlating them here.
// See journal/flips-or-returns.md.
#include <fmt/format.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <ctime>

#include "client/log_follower.hpp"
#include "cluster/cluster_file.hpp"
#include "farm/uplink.hpp"
#include "graph/edge_set.hpp"
#include "measure/stripe.hpp"
#include "round/graph_copy.hpp"
#include "system/system_env.hpp"
#include "view/tape.hpp"

namespace comove {
namespace {

using OnGraph = std::function<void(Version, const Graph&)>;

class FromFlips {
 public:
  FromFlips(Env& env, const Cluster& cluster, const NodeSpec& self, const OnGraph& on_graph)
      : copy_(cluster.tuning.stripes),
        uplink_(env, cluster, self,
                {.graph_held = [this](const auto&) { return copy_.name(); },
                 .on_update =
                     [this, on_graph](const wire::GraphUpdate& update, Instant) {
                       copy_.apply(update);
                       on_graph(copy_.version(), copy_.graph());
                     },
                 .on_published = [](const auto&) {}}) {}

 private:
  GraphCopy copy_;
  Uplink uplink_;
};

/// It takes the steps straight from the gateways, which is sooner than any tree could bring them.
class FromReturns {
 public:
  FromReturns(Env& env, const Cluster& cluster, const NodeSpec& self, OnGraph on_graph)
      : on_graph_(std::move(on_graph)),
        log_(env, cluster, self.name,
             {.on_restart = [this] { tape_ = {}; },
              .on_step = std::bind_front(&FromReturns::take_step, this)}) {}

 private:
  void take_step(const wire::Step& step, bool more) {
    tape_.push(step);
    if (more) return;
    const WindowPtr& window = tape_.windows().front();
    graph_.grow(window->instruments());
    apply_edge_set(stripe_.advance(window).flips(), graph_);
    on_graph_(window->version(), graph_);
  }

  OnGraph on_graph_;
  Tape tape_;
  Stripe stripe_;
  Graph graph_;
  LogFollower log_;
};

struct Traffic : Metrics {
  void add(std::string_view name, double amount) override {
    if (name == "received_bytes") bytes += amount;
  }
  double bytes = 0;
};

double peak_resident_mb() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / 1024.0;  // NOLINT(*-union-access)
}

template <typename Way>
void run(Cluster cluster, int versions) {
  const NodeSpec& self = cluster.nodes.emplace_back(NodeSpec{"listener", RoleKind::kSearcher});
  Traffic traffic;
  SystemEnv env(cluster.credentials, {}, &traffic);
  std::clock_t cpu = 0;
  fmt::print("version edges received_bytes cpu_ms ready_after_ms peak_mb\n");
  const Way way(env, cluster, self, [&](Version version, const Graph& graph) {
    const std::clock_t before = std::exchange(cpu, std::clock());
    fmt::print("{} {} {:.0f} {:.1f} {:.1f} {:.0f}\n", count(version), graph.edges(),
               std::exchange(traffic.bytes, 0),
               1e3 * static_cast<double>(cpu - before) / CLOCKS_PER_SEC,
               to_millis(env.wall_clock() - version), peak_resident_mb());
    if (--versions == 0) env.stop();
  });
  env.run();
}

}  // namespace
}  // namespace comove

int main(int argc, char** argv) try {
  using namespace comove;
  std::string cluster;
  std::string way;
  int versions = 30;
  CLI::App app("Follows a cluster that has one view, and prints a line for each version.");
  app.add_option("--cluster", cluster, "The cluster file")->required();
  app.add_option("--way", way)->required()->check(CLI::IsMember({"flips", "returns"}));
  app.add_option("--versions", versions)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  (way == "flips" ? run<FromFlips> : run<FromReturns>)(load_cluster(cluster), versions);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
