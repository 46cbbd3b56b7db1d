#include "generator/describe.hpp"

#include <fmt/ranges.h>

namespace comove::generator {

// Invented symbols and names hold nothing that JSON or CSV would escape.

std::string to_json(const PlantedGroup& group) {
  return fmt::format(
      R"({{"kind": "{}", "from": {}, "to": {}, "starts": {}, "ends": {}, "members": ["{}"]}})",
      group.kind, count(group.from), count(group.to), count(group.starts), count(group.ends),
      fmt::join(group.members, R"(", ")"));
}

std::string names_csv(std::span<const Listing> listings) {
  std::string text = "symbol,name,sector\n";
  for (const Listing& listing : listings) {
    text += fmt::format("{},{},{}\n", listing.symbol, listing.name, listing.sector_name());
  }
  return text;
}

}  // namespace comove::generator
