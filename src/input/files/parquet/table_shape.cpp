#include "files/parquet/table_shape.hpp"

#include <absl/strings/str_split.h>
#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/url/pct_string_view.hpp>
#include <filesystem>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/parquet/cells.hpp"
#include "files/read/headings.hpp"

namespace comove::parquet_files {
namespace {

/// What pandas has noted of the table that it saved.
struct Frame {
  Row index;
  Row levels{""};
};

Frame frame_of(const arrow::Schema& schema) {
  Frame frame;
  if (!schema.metadata()) return frame;
  boost::json::error_code absent;
  const auto notes = boost::json::parse(schema.metadata()->Get("pandas").ValueOr(""), absent);
  const auto list = [&](const char* pointer) {
    const boost::json::value* found = notes.find_pointer(pointer, absent);
    return found != nullptr && found->is_array() ? found->get_array() : boost::json::array();
  };
  for (const auto& column : list("/index_columns")) {
    if (column.is_string()) frame.index.emplace_back(column.get_string());
  }
  const auto levels = list("/column_indexes");
  frame.levels.resize(std::max<std::size_t>(levels.size(), 1));
  for (std::size_t i = 0; i < levels.size(); ++i) {
    const boost::json::value* name = levels[i].find_pointer("/name", absent);
    if (name != nullptr && name->is_string()) frame.levels[i] = name->get_string();
  }
  return frame;
}

/// pandas stores the heading of several levels as Python prints it: ('Close', "O'R").
Row levels_of(const std::string& heading, std::size_t count) {
  if (count == 1 || !heading.starts_with('(') || !heading.ends_with(')')) return {heading};
  Row parts(1);
  char quote = 0;
  for (std::size_t at = 1; at + 1 < heading.size(); ++at) {
    const char c = heading[at];
    if (quote == 0 ? c == '\'' || c == '"' : c == quote) {
      quote = quote == 0 ? c : '\0';
    } else if (quote == 0 && c == ',') {
      parts.emplace_back();
    } else if (quote != 0 || c != ' ') {
      const bool escapes = c == '\\' && (heading[at + 1] == c || heading[at + 1] == quote);
      parts.back() += escapes ? heading[++at] : c;
    }
  }
  parts.resize(count);
  return parts;
}

/// The folders of a partitioned table, whose files lack those columns.
std::vector<std::pair<std::string, std::string>> partitions(const std::filesystem::path& path,
                                                            const arrow::Schema& schema,
                                                            const Row& named_keys) {
  std::vector<std::pair<std::string, std::string>> found;
  for (const std::filesystem::path& folder :
       std::filesystem::absolute(path).lexically_normal().parent_path()) {
    const std::pair<std::string, std::string> pair =
        absl::StrSplit(folder.string(), absl::MaxSplits('=', 1));
    const auto value = boost::urls::make_pct_string_view(pair.second);
    const Row key{heading_key(pair.first)};
    if (pair.second.empty() || !value || schema.GetFieldIndex(pair.first) >= 0) continue;
    if (!find_heading(key, headings::kSymbol) && !find_heading(key, headings::kVenue) &&
        std::ranges::count(named_keys, key[0]) == 0)
      continue;
    const bool is_null = pair.second == "__HIVE_DEFAULT_PARTITION__";
    found.emplace_back(pair.first, is_null ? "" : value->decode());
  }
  return found;
}

void append_row(std::string& text, const Row& cells) {
  for (const std::string& cell : cells) {
    append_text(text, cell);
    text += &cell == &cells.back() ? '\n' : ',';
  }
}

}  // namespace

TableShape shape_of(const arrow::Schema& schema, const std::string& path,
                    std::span<const std::string> named_columns) {
  const Frame frame = frame_of(schema);
  const auto is_index = [&](int column) {
    return std::ranges::count(frame.index, schema.field(column)->name()) > 0;
  };
  TableShape shape;
  for (int column = 0; column < schema.num_fields(); ++column) {
    const auto& notes = schema.field(column)->metadata();
    if (notes && notes->Get("ARROW:extension:name").ValueOr("") == "pandas.period") {
      throw Error("{}: has periods of pandas; save it after to_timestamp()", path);
    }
    if (is_flat(*schema.field(column)->type())) shape.columns.push_back(column);
  }
  std::ranges::stable_partition(shape.columns, is_index);

  // Under several levels, the index is named in a row of its own, and the levels above it.
  const std::size_t levels = frame.levels.size();
  std::vector<Row> rows(levels > 1 ? levels + 1 : 1);
  for (const int column : shape.columns) {
    const std::string& name = schema.field(column)->name();
    Row cells = levels_of(name, levels);
    if (is_index(column)) {
      cells = levels > 1 ? (rows[0].empty() ? frame.levels : Row(levels)) : Row();
      cells.push_back(name.starts_with("__index_level_") ? "" : name);
    }
    cells.resize(rows.size());
    for (std::size_t i = 0; i < rows.size(); ++i) rows[i].push_back(cells[i]);
  }
  const Row named_keys = keys_of({named_columns.begin(), named_columns.end()});
  for (const auto& [heading, value] : partitions(path, schema, named_keys)) {
    for (Row& row : rows) row.push_back(&row == rows.data() ? heading : "");
    append_text(shape.row_end += ',', value);
  }
  shape.row_end += '\n';
  for (const Row& row : rows) {
    if (width_of(row) > 0) append_row(shape.headings, row);
  }
  return shape;
}

}  // namespace comove::parquet_files
