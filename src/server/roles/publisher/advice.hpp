#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "roles/publisher/homes.hpp"
#include "roles/publisher/watchlist.hpp"

namespace comove::publisher {

/// That some of a publisher's connections should move to others.
struct Advice {
  struct Place {
    /// As Homes numbers them.
    std::size_t publisher = 0;
    /// How many more connections it should have.
    double room = 0;
  };

  /// Connections, in the order in which they are sent away. It keeps list views' screens together.
  enum Kind : std::uint8_t {
    kStray,    ///< Its list view has other homes, of which one has room.
    kLoose,    ///< Its view has many screens here, or every publisher hears it anyway.
    kSettled,  ///< It goes with the other screens of its list view.
    kKinds,
  };
  static constexpr std::size_t kManyScreens = 32;

  /// The message for the connection with that serial, unless it is to stay. `watch` is null unless
  /// it has one list view alone. A loose one is told the places in an order in which those with
  /// more room come first more often, and any other in its view's order.
  std::optional<std::string> message_for(std::uint64_t serial, const Watch* watch) const;

  /// Each has another, and picks other connections.
  std::uint64_t number = 0;
  std::shared_ptr<const Homes> homes;
  /// Of the connections of each kind.
  std::array<double, kKinds> shares{};
  std::vector<Place> places;
  /// How many of each kind have been considered.
  mutable std::array<std::atomic<std::size_t>, kKinds> seen{};
};

}  // namespace comove::publisher
