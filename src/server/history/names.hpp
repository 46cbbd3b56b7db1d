#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace comove::history {

struct Instrument {
  std::string name;
  std::string sector;
  std::vector<std::string> aliases;
};

/// By symbol.
using Names = std::map<std::string, Instrument, std::less<>>;

/// Reads a CSV table with a symbol column, and name, sector and aliases columns if it has them.
/// Empty text gives no names. Throws Error with the line and the cause.
Names parse_names(std::string_view csv);

std::string names_json(const Names& names);

}  // namespace comove::history
