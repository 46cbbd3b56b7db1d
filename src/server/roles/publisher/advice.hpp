#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace comove::publisher {

/// That some of a publisher's connections should move to others.
struct Advice {
  struct Place {
    std::string address;
    /// How many more connections it should have.
    double room = 0;
  };

  /// The message for the connection with that serial, unless it is to stay. It lists the places in
  /// an order in which those with more room come first more often.
  std::optional<std::string> message_for(std::uint64_t serial) const;

  /// Each has another, and picks other connections.
  std::uint64_t number = 0;
  /// Of the connections.
  double share = 0;
  std::vector<Place> places;
};

}  // namespace comove::publisher
