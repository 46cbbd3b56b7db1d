#include "files/parquet/table_shape.hpp"

#include <arrow/io/memory.h>
#include <arrow/ipc/dictionary.h>
#include <arrow/ipc/reader.h>
#include <arrow/type.h>
#include <arrow/type_traits.h>
#include <arrow/util/base64.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <ranges>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/parquet/outcome.hpp"

namespace comove::parquet_files {
namespace {

/// A list in the notes that a program has left in the footer, or an empty one.
boost::json::array noted_list(const parquet::FileMetaData& footer, std::string_view key,
                              const char* pointer) {
  const auto& all = footer.key_value_metadata();
  boost::json::error_code absent;
  const auto notes = boost::json::parse(all ? all->Get(key).ValueOr("") : "", absent);
  const boost::json::value* found = notes.find_pointer(pointer, absent);
  return found != nullptr && found->is_array() ? found->get_array() : boost::json::array();
}

std::string text_at(const boost::json::value& notes, const char* pointer) {
  boost::json::error_code absent;
  const boost::json::value* found = notes.find_pointer(pointer, absent);
  return found != nullptr && found->is_string() ? std::string(found->get_string()) : "";
}

bool has_int96(const parquet::FileMetaData& footer) {
  return std::ranges::any_of(std::views::iota(0, footer.num_columns()), [&](int column) {
    return footer.schema()->Column(column)->physical_type() == parquet::Type::INT96;
  });
}

/// INT96 is a type that has no zone, so only its writer's notes say which such times are instants.
Row noted_instants(const parquet::FileMetaData& footer, std::string_view failure) {
  Row names;
  for (const auto& field :
       noted_list(footer, "org.apache.spark.sql.parquet.row.metadata", "/fields")) {
    if (text_at(field, "/type") == "timestamp") names.push_back(text_at(field, "/name"));
  }
  const auto& notes = footer.key_value_metadata();
  if (notes && notes->Contains("ARROW:schema")) {
    const std::string bytes =
        take(arrow::util::base64_decode(notes->Get("ARROW:schema").ValueOr("")), failure);
    arrow::io::BufferReader stored(arrow::Buffer::FromString(bytes));
    arrow::ipc::DictionaryMemo unused;
    const auto schema = take(arrow::ipc::ReadSchema(&stored, &unused), failure);
    for (const auto& field : schema->fields()) {
      const auto* times = dynamic_cast<const arrow::TimestampType*>(field->type().get());
      if (times != nullptr && !times->timezone().empty()) names.push_back(field->name());
    }
    return names;
  }
  for (const auto& column : noted_list(footer, "pandas", "/columns")) {
    if (text_at(column, "/pandas_type") == "datetimetz") {
      names.push_back(text_at(column, "/field_name"));
    }
  }
  return names;
}

/// Release 0.8.0 left no mark, so its files are known by all that it did leave.
bool is_own(const arrow::Schema& schema, const parquet::FileMetaData& footer) {
  const auto& notes = footer.key_value_metadata();
  if (!notes) return false;
  const auto bid = schema.GetFieldByName("bid");
  return notes->Contains(kOwnMark) ||
         (notes->keys() == Row{"ARROW:schema"} && bid &&
          bid->type()->Equals(arrow::decimal128(19, 9)) &&
          footer.RowGroup(0)->ColumnChunk(0)->compression() == arrow::Compression::ZSTD);
}

/// pandas stores the heading of several levels as Python prints it: ('Close', "O'R").
Row levels_of(const std::string& heading) {
  if (!heading.starts_with('(') || !heading.ends_with(')')) return {heading};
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
  return parts;
}

/// The index and the levels of a pandas table.
struct Frame {
  Frame(const arrow::Schema& schema, const parquet::FileMetaData& footer) {
    for (const auto& name : noted_list(footer, "pandas", "/index_columns")) {
      index.push_back(text_at(name, ""));
    }
    for (const auto& level : noted_list(footer, "pandas", "/column_indexes")) {
      levels.push_back(text_at(level, "/name"));
    }
    if (!levels.empty()) return;
    // A program that passes the table on drops those notes, and keeps the headings.
    levels.resize(1);
    for (const std::string& name : schema.field_names()) {
      if (name.starts_with("('")) levels.resize(std::max(levels.size(), levels_of(name).size()));
    }
    for (const std::string& name : schema.field_names()) {
      if (name.starts_with(kUnnamedIndex) || levels_of(name).size() < levels.size()) {
        index.push_back(name);
      }
    }
  }

  static constexpr std::string_view kUnnamedIndex = "__index_level_";
  Row index;
  Row levels;
};

void append_row(std::string& text, const Row& cells) {
  for (const std::string& cell : cells) {
    append_text(text, cell);
    text += &cell == &cells.back() ? '\n' : ',';
  }
}

}  // namespace

TableShape shape_of(const arrow::Schema& schema, const parquet::FileMetaData& footer,
                    const std::string& path) {
  const Frame frame(schema, footer);
  const auto is_index = [&](const TableShape::Column& column) {
    return std::ranges::count(frame.index, schema.field(column.place)->name()) > 0;
  };
  TableShape shape{.types = {.is_own = is_own(schema, footer)}};
  const Row instants =
      has_int96(footer) ? noted_instants(footer, path + ": its schema is damaged") : Row{};
  // The export of a log is known by its headings, whoever has copied it.
  const bool is_plain = shape.types.is_own || schema.GetFieldIndex("version") == 4;
  for (int place = 0; place < schema.num_fields(); ++place) {
    const arrow::Field& field = *schema.field(place);
    const auto& notes = field.metadata();
    if (notes && notes->Get("ARROW:extension:name").ValueOr("") == "pandas.period") {
      throw Error("{}: has periods of pandas; save it after to_timestamp()", path);
    }
    if (!is_flat(*field.type())) {
      shape.types.nested.push_back(field.name());
      continue;
    }
    if (arrow::is_floating(*field.type()) || arrow::is_decimal(*field.type())) {
      shape.types.fractional.push_back(field.name());
    }
    const bool is_in_utc = std::ranges::count(instants, field.name()) > 0;
    shape.columns.push_back({place, {is_in_utc, is_plain}});
  }
  std::ranges::stable_partition(shape.columns, is_index);

  // Under several levels, the index is named in a row of its own, and the levels above it.
  const std::size_t levels = frame.levels.size();
  std::vector<Row> rows(levels > 1 ? levels + 1 : 1);
  for (const TableShape::Column& column : shape.columns) {
    const std::string& name = schema.field(column.place)->name();
    Row cells = levels > 1 ? levels_of(name) : Row{name};
    cells.resize(levels);
    if (is_index(column)) {
      cells = levels > 1 ? (rows[0].empty() ? frame.levels : Row(levels)) : Row();
      cells.push_back(name.starts_with(Frame::kUnnamedIndex) ? "" : name);
    }
    cells.resize(rows.size());
    for (std::size_t i = 0; i < rows.size(); ++i) rows[i].push_back(cells[i]);
  }
  for (const Row& row : rows) {
    if (width_of(row) > 0) append_row(shape.headings, row);
  }
  return shape;
}

}  // namespace comove::parquet_files
