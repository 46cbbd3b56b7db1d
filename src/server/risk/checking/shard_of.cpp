#include "risk/checking/shard_of.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cstdint>

#include "base/random.hpp"
#include "catalog/list_view.hpp"

namespace comove::risk {
namespace {

/// No name has it.
constexpr char kPartMark = '\n';

std::uint64_t hash_of(std::string_view id) { return mix(lists::stable_hash(id)); }

}  // namespace

std::size_t shard_of(std::string_view id) { return hash_of(id) % kShards; }

std::size_t shard_of(std::string_view id, const wire::Rule& terms) {
  if (terms.is_of_list()) return shard_of(terms.view());
  return shard_of(terms.book().empty() ? id : terms.book());
}

std::string part_id(std::string_view rule, std::string_view book) {
  // Two ids would not fit in a key.
  return fmt::format("{}{}{:016x}", rule, kPartMark, hash_of(book));
}

std::string part_prefix(std::string_view rule) { return std::string{rule} + kPartMark; }

std::string_view rule_in(std::string_view id) { return id.substr(0, id.find(kPartMark)); }

std::size_t shard_of_part(std::string_view id) {
  const std::string_view digits = id.substr(rule_in(id).size() + 1);
  std::uint64_t hash = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), hash, 16);
  return hash % kShards;
}

}  // namespace comove::risk
