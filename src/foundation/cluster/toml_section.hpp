#pragma once

#include <toml++/toml.h>

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"

namespace comove {

/// One table of a TOML file, which must outlive it. A getter gives nothing for an absent key, and
/// throws Error with the file and line for a value of the wrong type or range.
class TomlSection {
 public:
  explicit TomlSection(const toml::table& table) : table_(&table) {}

  std::optional<std::int64_t> integer(std::string_view key, std::int64_t low, std::int64_t high);
  std::optional<double> number(std::string_view key, double low, double high);
  std::optional<bool> boolean(std::string_view key);
  std::optional<std::string> text(std::string_view key);
  std::vector<std::string> texts(std::string_view key);
  std::optional<TomlSection> section(std::string_view key);
  std::vector<TomlSection> sections(std::string_view key);

  /// Throws if the table has a key that no getter asked for.
  void refuse_unknown_keys() const;

  /// An error placed at the key's line, or at the table's if there is no such key.
  Error error(std::string_view key, std::string_view cause) const;

  /// Runs `check`, and places any Error that it throws as error() does.
  auto checking(std::string_view key, const auto& check) const {
    try {
      return check();
    } catch (const Error& failure) {
      throw error(key, failure.what());
    }
  }

 private:
  const toml::node* find(std::string_view key);
  const toml::array& list(std::string_view key, toml::node_type type, std::string_view example);

  const toml::table* table_;
  std::set<std::string, std::less<>> known_;
};

}  // namespace comove
