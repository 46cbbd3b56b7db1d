#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "farm/schedule.hpp"
#include "farm/stripe_feed.hpp"
#include "farm/upstream.hpp"

namespace comove {

/// What is upstream of a relay at the top of the tree: it takes the graph from the correlators,
/// starts each version's round, and reports to every judge.
///
/// Unless the searchers have machines of their own, it holds each graph back for a moment, so that
/// the farm takes no core from the judges and publishers while a result is on its way.
class Root final : public Upstream {
 public:
  Root(Env& env, const Cluster& cluster, const NodeSpec& self, Handlers handlers);

  void report(wire::Frame frame) override;
  void restart(const std::string& view) override { feed_.restart(view); }
  bool is_connected() const override;
  std::string describe() const override { return "a root"; }

 private:
  struct View {
    Cadence cadence;
    Vertex instruments = 0;
    /// Set while a complete graph is held back.
    Handle holding;
    /// The groups that were published meanwhile, which follow their graph down.
    std::optional<wire::Cliques> published;
  };

  void start_round(const std::string& name);
  void release(const std::string& name, Instant started_at);
  void take_published(wire::Cliques& published);

  Env& env_;
  const Tuning& tuning_;
  Handlers handlers_;
  ViewTable<View> views_;
  StripeFeed feed_;
  std::vector<std::unique_ptr<Dialer>> judges_;
};

}  // namespace comove
