#pragma once

#include <span>
#include <string>

#include "generator/generator.hpp"

namespace comove::generator {

/// One JSON object on one line, with no newline.
std::string to_json(const PlantedGroup& group);

/// CSV with the header symbol,name,sector.
std::string names_csv(std::span<const Listing> listings);

}  // namespace comove::generator
