#include "cluster/toml_section.hpp"

#include <fmt/ranges.h>

namespace comove {

std::optional<std::int64_t> TomlSection::integer(std::string_view key, std::int64_t low,
                                                 std::int64_t high) {
  const toml::node* node = find(key);
  if (node == nullptr) return {};
  const auto value = node->value_exact<std::int64_t>();
  if (value && *value >= low && *value <= high) return value;
  throw error(key, fmt::format("{} must be a whole number from {} to {}", key, low, high));
}

std::optional<double> TomlSection::number(std::string_view key, double low, double high) {
  const toml::node* node = find(key);
  if (node == nullptr) return {};
  const auto value = node->value<double>();
  if (value && *value >= low && *value <= high) return value;
  throw error(key, fmt::format("{} must be a number from {} to {}", key, low, high));
}

std::optional<bool> TomlSection::boolean(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return {};
  if (!node->is_boolean()) throw error(key, fmt::format("{} must be true or false", key));
  return node->value<bool>();
}

std::optional<std::string> TomlSection::text(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return {};
  if (!node->is_string()) throw error(key, fmt::format("{} must be text in quotes", key));
  return node->value<std::string>();
}

std::vector<std::string> TomlSection::texts(std::string_view key) {
  std::vector<std::string> values;
  for (const toml::node& item : list(key, toml::node_type::string, R"(["a", "b"])")) {
    values.push_back(*item.value<std::string>());
  }
  return values;
}

std::optional<TomlSection> TomlSection::section(std::string_view key) {
  const toml::node* node = find(key);
  if (node == nullptr) return {};
  if (!node->is_table()) throw error(key, fmt::format("{0} must be a table: [{0}]", key));
  return TomlSection(*node->as_table());
}

std::vector<TomlSection> TomlSection::sections(std::string_view key) {
  std::vector<TomlSection> values;
  for (const toml::node& item : list(key, toml::node_type::table, fmt::format("[[{}]]", key))) {
    values.emplace_back(*item.as_table());
  }
  return values;
}

void TomlSection::refuse_unknown_keys() const {
  for (const auto& [key, value] : *table_) {
    if (known_.contains(key.str())) continue;
    throw error(key.str(), fmt::format("unknown key \"{}\"; the keys here are {}", key.str(),
                                       fmt::join(known_, ", ")));
  }
}

Error TomlSection::error(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_->get(key);
  const toml::source_region& place = node != nullptr ? node->source() : table_->source();
  return Error("{}:{}: {}", place.path ? *place.path : "", place.begin.line, cause);
}

const toml::node* TomlSection::find(std::string_view key) {
  known_.emplace(key);
  return table_->get(key);
}

const toml::array& TomlSection::list(std::string_view key, toml::node_type type,
                                     std::string_view example) {
  static const toml::array kEmpty;
  const toml::node* node = find(key);
  if (node == nullptr) return kEmpty;
  const toml::array* items = node->as_array();
  if (items != nullptr && (items->empty() || items->is_homogeneous(type))) return *items;
  throw error(key, fmt::format("{} must be a list, as in {}", key, example));
}

}  // namespace comove
