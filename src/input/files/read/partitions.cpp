#include "files/read/partitions.hpp"

#include <algorithm>
#include <boost/url/pct_string_view.hpp>
#include <filesystem>

#include "files/bytes/csv.hpp"
#include "files/read/columns.hpp"

namespace comove {

bool Partition::is_of_time() const {
  return is_among(heading_key(key), {headings::kTime, headings::kPeriod});
}

bool Partition::is_headed(std::string_view heading) const {
  return heading == key || (!heading_key(key).empty() && heading_key(heading) == heading_key(key));
}

bool Partition::is_named_in(const Schema& schema) const {
  Row names = schema.ignored_columns;
  names.insert(names.end(),
               {schema.symbol_column, schema.venue_column, schema.date_column, schema.time_column});
  for (const std::string& filter : schema.where)
    names.push_back(filter.substr(0, filter.find('=')));
  return std::ranges::any_of(names, [this](const std::string& name) { return is_headed(name); });
}

bool is_partition(std::string_view name) {
  const std::size_t equals = name.find('=');
  if (equals == 0 || equals == name.npos) return false;
  const std::string_view key = name.substr(0, equals);
  const std::string_view value = name.substr(equals + 1);
  const auto is_small = [](char c) { return c >= 'a' && c <= 'z'; };
  const bool may_be_symbol = value.size() < 2 && !has_digit(value) &&
                             std::ranges::none_of(name, is_small) && !is_known(heading_key(key));
  return !value.empty() && !may_be_symbol;
}

std::vector<Partition> partitions_of(std::string_view file) {
  namespace fs = std::filesystem;
  fs::path path = file;
  // A pipe or a topic lies in no folder.
  if (std::error_code absent; !path.empty() && fs::exists(*path.begin(), absent)) {
    path = fs::absolute(path, absent);
  }
  std::vector<Partition> found;
  for (const fs::path& folder : path.lexically_normal().parent_path()) {
    const std::string& name = folder.native();
    if (!is_partition(name)) continue;
    Partition own{name.substr(0, name.find('=')), name.substr(name.find('=') + 1)};
    if (const auto value = boost::urls::make_pct_string_view(own.value))
      own.value = value->decode();
    if (own.value == "__HIVE_DEFAULT_PARTITION__") own.value.clear();
    std::erase_if(found, [&](const Partition& outer) { return outer.key == own.key; });
    found.push_back(std::move(own));
  }
  return found;
}

}  // namespace comove
