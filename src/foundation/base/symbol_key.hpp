#pragma once

#include <cstdint>
#include <string_view>

#include "base/random.hpp"

namespace comove {

/// The constant keeps leading zeros from vanishing, since mix(0) is 0.
constexpr std::uint64_t fold_hash(std::uint64_t hash, std::uint64_t next) {
  return mix(hash + next + 0x9e3779b97f4a7c15);
}

/// The number that stands for a symbol, in digests and wherever text would be slow.
constexpr std::uint64_t symbol_key(std::string_view symbol) {
  std::uint64_t key = 0;
  for (const char byte : symbol) key = fold_hash(key, static_cast<unsigned char>(byte));
  return key;
}

}  // namespace comove
