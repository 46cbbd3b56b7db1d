#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "files/read/schema.hpp"

/// The folders KEY=VALUE of a partitioned table, each of which stands for a column of its files.
namespace comove {

struct Partition {
  std::string key;
  std::string value;

  /// Whether it divides the rows by their time, as `year` and `date` do. A `contract_month` does
  /// not.
  bool is_of_time() const;
  /// Whether a flag names it as a column.
  bool is_named_in(const Schema& schema) const;
  bool is_headed(std::string_view heading) const;
  auto operator<=>(const Partition&) const = default;
};

/// Whether a name is KEY=VALUE. Symbols such as EURUSD=X and EUR= are not.
bool is_partition(std::string_view name);

/// Those above a file, the outermost first. Of two with one key, the inner counts.
std::vector<Partition> partitions_of(std::string_view file);

}  // namespace comove
