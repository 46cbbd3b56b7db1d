#include "generator/describe.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <boost/json/value_from.hpp>

namespace comove::generator {

std::string to_json(const PlantedGroup& group) {
  return boost::json::serialize(
      boost::json::object{{"kind", group.kind},
                          {"from", count(group.from)},
                          {"to", count(group.to)},
                          {"starts", count(group.starts)},
                          {"ends", count(group.ends)},
                          {"members", boost::json::value_from(group.members)}});
}

/// Invented symbols and names hold nothing that CSV would escape.
std::string names_csv(std::span<const Listing> listings) {
  std::string text = "symbol,name,sector\n";
  for (const Listing& listing : listings) {
    text += fmt::format("{},{},{}\n", listing.symbol, listing.name, listing.sector_name());
  }
  return text;
}

}  // namespace comove::generator
