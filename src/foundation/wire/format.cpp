#include "wire/format.hpp"

#include <fmt/format.h>

namespace comove::wire {

Formats own_formats() { return {.oldest = 7, .newest = 8}; }

std::string why_unspoken(Formats formats, std::uint32_t active) {
  if (active > formats.newest) {
    return fmt::format("{}{}, but this program speaks only up to {}: install the newer release",
                       kUnspokenFormat, active, formats.newest);
  }
  return fmt::format(
      "{}{}, but this program needs {}: go back to the release before, and run `comove upgrade "
      "finish` first",
      kUnspokenFormat, active, formats.oldest);
}

}  // namespace comove::wire
