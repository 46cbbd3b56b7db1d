#include "files/json_rows.hpp"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>

#include "base/error.hpp"
#include "files/csv.hpp"
#include "files/headings.hpp"
#include "files/json_fields.hpp"

namespace comove {
namespace {

using Fields = std::span<const JsonFields::Field>;

constexpr std::size_t kUnread = -1;
/// Fields named for ids or times never come again, so only this many names are remembered.
constexpr std::size_t kMaxPaths = 100'000;

void append_cell(std::string& row, std::string_view text) {
  const auto is_special = [](char c) { return c == ',' || c == '"' || c == '\n' || c == '\r'; };
  if (std::ranges::none_of(text, is_special)) {
    row += text;
    return;
  }
  row += '"';
  for (const char c : text) {
    if (c == '"') row += c;
    // Another control character is as unfit for a symbol, and keeps the lines' numbers.
    row += c == '\n' || c == '\r' ? '\x1f' : c;
  }
  row += '"';
}

}  // namespace

bool is_json_lines(std::string_view start) {
  return JsonFields::start_of(without_byte_order_mark(start)) != start.npos;
}

class JsonRows::Converter {
 public:
  Converter(std::string name, const ReadOptions& options, ReadReport& report)
      : name_(std::move(name)), options_(options), report_(report) {
    if (options.header.empty()) return;
    for (const std::string& path : Row{absl::StrSplit(options.header, ',')}) add_column(path);
  }

  void convert(std::string_view line, std::string& rows) {
    if (++line_ == 1) line = without_byte_order_mark(line);
    try {
      if (line.find_first_not_of(" \t\r") != line.npos) take(fields_.of(line), rows);
    } catch (const Error& error) {
      const std::string why = fmt::format("{}:{}: {} {}", name_, line_, shown(line), error.what());
      if (!options_.skip_bad_rows || lacks_column_) throw Error("{}", why);
      report_.skip(Skip::kBadRow, 1, why);
    }
    rows += '\n';
  }

  bool is_whole(std::string_view line) try {
    fields_.of(without_byte_order_mark(line));
    return true;
  } catch (const Error&) {
    return false;
  }

  bool has_columns() const { return has_rows_; }

  void describe(ReadOptions& options) const {
    options.header = fmt::to_string(fmt::join(columns_, ","));
    options.separator = ',';
    options.decimal_mark = options.decimal_mark.value_or('.');
    options.where.clear();
    if (options.shape == Shape::kDetect) options.shape = Shape::kLong;
    if (!options.time_column.empty() || find_heading(keys_of(columns_), headings::kTime)) return;
    if (columns_.front() == JsonFields::kPrefix) options.time_column = JsonFields::kPrefix;
    if (find_heading(keys_of(columns_), headings::kSymbol) == 0) {
      throw Error("{}: found no time among the fields {}; give --time-column", name_,
                  fmt::join(columns_, ", "));
    }
  }

 private:
  void take(Fields fields, std::string& rows) {
    const auto passes = [&](const std::string& condition) { return meets(fields, condition); };
    if (!std::ranges::all_of(options_.where, passes)) {
      const bool is_first = !report_.skipped.contains(Skip::kUnwanted);
      return report_.skip(Skip::kUnwanted, 1, is_first ? fmt::format("{}:{}", name_, line_) : "");
    }
    if (columns_.empty()) {
      if (fields.size() < 2) throw Error("has no time and price; {}", kOtherKinds);
      for (const auto& field : fields) add_column(field.path);
    }
    cells_.assign(columns_.size(), {});
    for (std::size_t place = 0; const auto& [path, text] : fields) {
      // Most messages have their fields in one order.
      const bool is_in_place = place < columns_.size() && columns_[place] == path;
      const std::size_t column = is_in_place ? place : column_of(path);
      if (column != kUnread) cells_[column] = text;
      ++place;
    }
    for (const std::string_view cell : cells_) {
      append_cell(rows, cell);
      rows += ',';
    }
    rows.pop_back();
    has_rows_ = true;
  }

  static bool meets(Fields fields, const std::string& condition) {
    const std::size_t equals = condition.find('=');
    const auto field = std::ranges::find(fields, std::string_view{condition}.substr(0, equals),
                                         &JsonFields::Field::path);
    const char* wanted = condition.c_str() + equals + 1;
    return field != fields.end() &&
           (field->text == wanted || fnmatch(wanted, std::string{field->text}.c_str(), 0) == 0);
  }

  void add_column(std::string path) {
    places_.try_emplace(path, columns_.size());
    std::ranges::replace(path, ',', '_');
    columns_.push_back(std::move(path));
  }

  std::size_t column_of(const std::string& path) {
    if (const auto known = places_.find(path); known != places_.end()) return known->second;
    using namespace headings;
    lacks_column_ =
        options_.header.empty() &&
        (options_.shape == Shape::kWide || would_be_read(path, kSymbol, options_.symbol_column) ||
         would_be_read(path, kBid, options_.bid_column + options_.price_column) ||
         would_be_read(path, kAsk, options_.ask_column + options_.price_column) ||
         would_be_read(path, kVenue, options_.venue_column));
    if (lacks_column_) {
      throw Error(
          "has the field {}, which the first message lacks; list the fields with --header, or {}",
          shown(path), kOtherKinds);
    }
    if (places_.size() < kMaxPaths) places_.emplace(path, kUnread);
    return kUnread;
  }

  bool would_be_read(const std::string& path, Keys usual, const std::string& flag) const {
    return flag.empty() && is_among(heading_key(path), {usual}) &&
           !find_heading(keys_of(columns_), usual);
  }

  static constexpr std::string_view kOtherKinds = "leave out other kinds of message with --where";

  std::string name_;
  ReadOptions options_;
  ReadReport& report_;
  JsonFields fields_;
  Row columns_;
  absl::flat_hash_map<std::string, std::size_t> places_;
  std::vector<std::string_view> cells_;
  std::uint64_t line_ = 0;
  bool has_rows_ = false;
  /// The messages are being misread, which skipping one would hide.
  bool lacks_column_ = false;
};

JsonRows::JsonRows(std::string name, const ReadOptions& options, ReadReport& report)
    : converter_(std::make_unique<Converter>(std::move(name), options, report)) {}

JsonRows::~JsonRows() = default;

void JsonRows::convert(std::string_view lines, std::string& rows) {
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    converter_->convert(line, rows);
    lines.remove_prefix(std::min(line.size() + 1, lines.size()));
  }
}

bool JsonRows::is_whole(std::string_view line) { return converter_->is_whole(line); }
bool JsonRows::has_columns() const { return converter_->has_columns(); }
void JsonRows::describe(ReadOptions& options) const { converter_->describe(options); }

}  // namespace comove
