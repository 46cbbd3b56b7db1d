#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "farm/assembly.hpp"
#include "runtime/dialer.hpp"
#include "runtime/env.hpp"
#include "view/view_table.hpp"

namespace comove {

/// A judge's or root relay's links to every correlator. It takes each stripe from whichever copy is
/// first, and asks a copy for a snapshot when that copy is at a version which it cannot reach.
///
/// It reads no log. The views in force are those that the foremost copy names, and a view that is
/// ahead of every copy starts again, because the log has then lost what it was built from.
class StripeFeed {
 public:
  /// `on_change` is told the view whose complete() may have grown.
  StripeFeed(Env& env, const Cluster& cluster, const NodeSpec& self, Assembly::Check check,
             std::function<void(const std::string& view)> on_change);

  /// Dials the correlators of `cluster` from now on, and no others.
  void follow(const Cluster& cluster);

  /// The view's graphs that have all their stripes and are yet to be taken, in rising order.
  std::vector<GraphName> complete(const std::string& view);
  wire::GraphUpdate take(const std::string& view, GraphName graph);

  /// Starts the view again from snapshots, for a caller that has lost its graph. Its flips are
  /// checked on arrival from then on, so that a copy which sends malformed ones loses its link.
  void restart(const std::string& view);

  /// For a caller that has learnt that the log has lost its end: forgets all, and dials anew.
  void start_afresh();

  /// Asks for the graphs from `version` on once more. Only history that is `in_turn` can come
  /// again.
  void ask_again(const std::string& view, Version version);

  /// Whether some copy of every stripe is linked.
  bool is_connected() const;

 private:
  struct Copy {
    std::uint32_t stripe = 0;
    std::unique_ptr<Dialer> dialer;
    /// Its newest version in any view, since its link opened.
    Version newest;
  };
  /// What is known of one copy in one view, since its link opened.
  struct Progress {
    GraphName newest;
    std::optional<Instant> asked_at;
  };
  struct View {
    View(std::uint32_t stripes, Assembly::Check check) : assembly(stripes, check) {}

    Assembly assembly;
    std::map<std::size_t, Progress> copies;
  };

  void dial(const Address& address, std::uint32_t stripe);
  void forget(std::size_t copy);
  void receive(std::size_t copy, wire::Message& message);
  void ask_for_snapshots(const std::string& name, View& view);

  Env& env_;
  std::uint32_t stripes_;
  Assembly::Check check_;
  std::function<void(const std::string&)> on_change_;
  ViewTable<View> views_;
  wire::Hello hello_;
  /// Each is numbered as it is first dialled.
  std::map<std::size_t, Copy> copies_;
  std::size_t dialled_ = 0;
};

}  // namespace comove
