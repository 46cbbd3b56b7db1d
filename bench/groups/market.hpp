#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "generator/generator.hpp"
#include "market/stepper.hpp"
#include "measure/stripe.hpp"
#include "view/tape.hpp"

namespace comove::bench {

/// A planted group whose common move is in the window. It may not be a clique yet, or any more.
struct Plant {
  /// Counts the market's planted groups.
  std::size_t number = 0;
  std::vector<Vertex> members;
};

/// The graphs of a generated market, one version after another.
class Market {
 public:
  /// A `planted` of 0 keeps the profile's size of planted groups.
  Market(std::string_view profile, std::uint64_t seed, std::uint32_t planted = 0);

  /// Moves to the next version. The first call goes to the first full window.
  void advance();

  const Window& window() const { return *shared_window(); }
  const WindowPtr& shared_window() const { return tape_.windows().front(); }
  const Graph& graph() const { return graph_; }
  std::vector<Plant> plants() const;

 private:
  std::vector<generator::PlantedGroup> planted_;
  generator::Generator quotes_;
  SourceStepper steps_;
  Tape tape_;
  Stripe stripe_;
  Graph graph_;
};

}  // namespace comove::bench
