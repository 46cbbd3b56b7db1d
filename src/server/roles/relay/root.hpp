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
class Root final : public Upstream {
 public:
  Root(Env& env, const Cluster& cluster, const NodeSpec& self, Handlers handlers);

  /// Dials the correlators and judges of `cluster` from now on, and no others.
  void follow(const Cluster& cluster);

  void report(wire::Frame frame) override;
  void restart(const std::string& view) override { feed_.restart(view); }
  bool is_connected() const override;
  std::string describe() const override { return "a root"; }

 private:
  struct View {
    /// Notes the first news of a version, which is its groups if they come before its graph.
    void hear_of(Version news, Instant now);

    Cadence cadence;
    /// The newest that it has heard of, and when.
    Version newest;
    Instant newest_at;
    /// Of the last graph that went down.
    Version version;
    /// Groups that were published before their graph came, and that follow it down.
    std::optional<wire::Cliques> published;
  };

  void start_round(const std::string& name);
  void take_published(wire::Cliques& published);

  Env& env_;
  Handlers handlers_;
  ViewTable<View> views_;
  StripeFeed feed_;
  wire::Hello hello_;
  std::vector<std::unique_ptr<Dialer>> judges_;
};

}  // namespace comove
