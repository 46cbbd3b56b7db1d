#include "files/json/json_columns.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "files/bytes/csv.hpp"
#include "files/read/header.hpp"

namespace comove {
namespace {

using namespace headings;

constexpr std::size_t kUnread = -1;
/// Fields named for ids or times never come again, so only this many names are remembered.
constexpr std::size_t kMaxPaths = 100'000;
constexpr std::array kColumnFlags{&ReadOptions::time_column,   &ReadOptions::date_column,
                                  &ReadOptions::symbol_column, &ReadOptions::bid_column,
                                  &ReadOptions::ask_column,    &ReadOptions::price_column,
                                  &ReadOptions::venue_column};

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

std::string_view text_of(JsonFields::Record record, const std::string& path) {
  const auto found = std::ranges::find(record, path, &JsonFields::Field::path);
  return found == record.end() ? "" : (*found)->text;
}

}  // namespace

JsonColumns::JsonColumns(JsonFields::Record first, JsonBody body, ReadOptions options,
                         const std::optional<JsonShape>& earlier)
    : body_(std::move(body)), options_(std::move(options)) {
  const std::string& stem = body_.stem();
  const std::string_view kind = text_of(first, stem + "T");
  is_databento_ = !text_of(first, "hd.ts_event").empty();
  is_alpaca_ =
      kind.size() == 1 && absl::ascii_islower(kind[0]) && !text_of(first, stem + "S").empty();
  const bool keeps_shape = earlier && options_.header.empty() && options_.shape != Shape::kWide &&
                           JsonBody{earlier->body}.stem() == stem;
  if (keeps_shape) {
    add_columns_like(*earlier, first);
  } else if (options_.header.empty()) {
    for (const JsonFields::Field* field : first) add_column(field->path);
  } else {
    for (const std::string& path : Row{absl::StrSplit(options_.header, ',')}) {
      add_column(body_.in_each_item(path));
    }
  }
  for (const Keys keys : {Keys{kTime}, Keys{kSymbol}, Keys{kVenue}}) hide_outer(keys);
  // Beside a high and a low, as in Binance's tickers, `p` is the day's change.
  const bool has_range = places_.contains(stem + "h") && places_.contains(stem + "l");
  const auto trade = has_range ? places_.end() : places_.find(stem + "p");
  if (trade != places_.end() && options_.shape != Shape::kWide && !find("", kPrice)) {
    headings_[trade->second] = "price";
  }
  const auto rename = [&](std::string& flag) {
    if (flag.empty()) return;
    const std::string path = body_.in_each_item(flag);
    auto known = places_.find(path);
    if (known == places_.end()) known = places_.find(stem + path);
    flag = known != places_.end() ? headings_[known->second] : heading_of(path);
  };
  for (const auto flag : kColumnFlags) rename(options_.*flag);
  std::ranges::for_each(options_.ignored_columns, rename);
  if (!find(options_.time_column, kTime) && options_.time_column.empty() &&
      places_.contains(JsonFields::kPrefix.data())) {
    options_.time_column = JsonFields::kPrefix;
  }
  lack_ = find_lack(first);
  if (lack_ == Lack::kNothing && options_.shape != Shape::kWide) find_parts();
  if (lack_ != Lack::kNothing || !keeps_shape) return;
  if (std::string row; !write(first, row) || !has_price()) lack_ = Lack::kShape;
}

/// Only among such fields is there a choice.
bool JsonColumns::has_usual_name(const std::string& path) const {
  const std::string key = heading_key(heading_of(path));
  return key == "p" || is_among(key, {kTime, kDate, kSymbol, kSuffix, kBid, kAsk, kAdjusted, kPrice,
                                      kSplit, kVenue, kSideVenue});
}

bool JsonColumns::is_named_by_flag(const std::string& path) const {
  return std::ranges::any_of(kColumnFlags, [&](const auto flag) {
    const std::string& name = options_.*flag;
    return !name.empty() &&
           (body_.in_each_item(name) == path || heading_key(name) == heading_key(heading_of(path)));
  });
}

void JsonColumns::add_columns_like(const JsonShape& earlier, JsonFields::Record first) {
  for (const JsonFields::Field* field : first) {
    if (std::ranges::count(earlier.fields, field->path) != 0 || !has_usual_name(field->path) ||
        is_named_by_flag(field->path)) {
      add_column(field->path);
    }
  }
  for (const std::string& path : earlier.fields) add_column(path);
}

/// Whether the last record that was written has one.
bool JsonColumns::has_price() const {
  const auto is_filled = [this](std::size_t column) { return !cells_[column].empty(); };
  return parts_.empty() || std::ranges::any_of(parts_.front().columns, is_filled);
}

JsonShape JsonColumns::shape() const {
  JsonShape shape{.body = body_.path(), .where = options_.where};
  for (const std::string& path : paths_) {
    if (has_usual_name(path)) shape.fields.push_back(path);
  }
  return shape;
}

/// Beside bids and asks, a message with one price is of another kind, such as a trade.
void JsonColumns::find_parts() {
  const auto add = [this](const char* name, const auto& flags_and_keys) {
    Part part{name};
    for (const auto& [flag, usual] : flags_and_keys) {
      if (const auto column = find(flag, usual)) part.columns.push_back(*column);
      part.usual.push_back(usual);
    }
    if (!part.columns.empty()) parts_.push_back(std::move(part));
  };
  using Wanted = std::vector<std::pair<std::string, Keys>>;
  if (options_.price_column.empty()) {
    add("price", Wanted{{options_.bid_column, kBid}, {options_.ask_column, kAsk}});
  }
  has_sides_ = !parts_.empty();
  if (parts_.empty()) add("price", Wanted{{options_.price_column, kPrice}});
  if (parts_.empty()) return;
  add("symbol", Wanted{{options_.symbol_column, kSymbol}});
  add("time", Wanted{{options_.time_column, kTime}});
}

void JsonColumns::note_unread(const std::string& path) {
  const std::string_view name = last_name_of(path);
  if (may_be_level(path.substr(0, path.size() - name.size()))) return;
  const auto is_alike = [&](std::size_t column) { return last_name_of(paths_[column]) == name; };
  for (Part& part : parts_) {
    const auto is_usual = [&](Keys usual) { return is_among(heading_key(name), {usual}); };
    if (std::ranges::any_of(part.columns, is_alike) || std::ranges::any_of(part.usual, is_usual)) {
      part.elsewhere.insert(path);
    }
  }
}

void JsonColumns::require_no_part_elsewhere(JsonFields::Record record) const {
  const auto is_empty = [this](std::size_t column) { return cells_[column].empty(); };
  for (const Part& part : parts_) {
    if (!std::ranges::all_of(part.columns, is_empty)) continue;
    for (const JsonFields::Field* field : record) {
      if (field->text.empty() || !part.elsewhere.contains(field->path)) continue;
      throw LacksColumn("has its {} at {}, unlike the first quote; give all messages one shape",
                        part.name, shown(field->path));
    }
    return;
  }
}

/// Two vendors have other names in JSON than in their CSV, or two that differ only by case.
std::string JsonColumns::heading_of(const std::string& path) const {
  std::string heading = path.substr(body_.shared_with(path));
  std::ranges::replace(heading, ',', '_');
  if (is_databento_ && heading.starts_with("hd.")) return heading.substr(3);
  if (is_databento_ && heading.starts_with("levels.0.")) return heading.substr(9) + "_00";
  if (is_alpaca_ && heading == "T") return "kind";
  if (is_alpaca_ && heading == "S") return "symbol";
  if (is_alpaca_ && heading == "s") return "size";
  return heading;
}

void JsonColumns::add_column(const std::string& path) {
  if (!places_.try_emplace(path, paths_.size()).second) return;
  paths_.push_back(path);
  headings_.push_back(heading_of(path));
}

/// A quote's own time, symbol or venue comes before that of its message.
void JsonColumns::hide_outer(Keys keys) {
  std::vector<std::size_t> columns;
  std::size_t innermost = 0;
  for (std::size_t column = 0; column < paths_.size(); ++column) {
    if (!is_among(heading_key(headings_[column]), {keys})) continue;
    columns.push_back(column);
    innermost = std::max(innermost, body_.shared_with(paths_[column]));
  }
  for (const std::size_t column : columns) {
    if (body_.shared_with(paths_[column]) < innermost) headings_[column].insert(0, "message.");
  }
}

std::optional<std::size_t> JsonColumns::find(const std::string& flag, Keys usual) const {
  if (flag.empty()) return find_heading(keys_of(headings_), usual);
  const auto exact = std::ranges::find(headings_, flag);
  if (exact != headings_.end()) return exact - headings_.begin();
  if (std::size_t number = 0; absl::SimpleAtoi(flag, &number) && number - 1 < paths_.size()) {
    return number - 1;
  }
  const std::string key = heading_key(flag);
  return find_heading(keys_of(headings_), std::array{std::string_view{key}});
}

JsonColumns::Lack JsonColumns::find_lack(JsonFields::Record first) {
  const auto has = [&](const std::string& flag, Keys usual) {
    const auto column = find(flag, usual);
    return column && !text_of(first, paths_[*column]).empty();
  };
  const auto has_letters = [&](std::string_view letters) {
    return std::ranges::all_of(
        letters, [&](char letter) { return std::ranges::count(headings_, std::string{letter}); });
  };
  const std::string& price = options_.price_column;
  const bool has_bid = price.empty() && find(options_.bid_column, kBid);
  const bool has_ask = price.empty() && find(options_.ask_column, kAsk);
  const bool has_price = (options_.bid_column + options_.ask_column).empty() &&
                         (find(price, kPrice) || find(price, kAdjusted) || has_letters("ohlct"));
  const bool is_wide = options_.shape == Shape::kWide;
  if (is_wide ? first.size() < 2 : !has_bid && !has_ask && !has_price) return Lack::kPrice;
  if (!has(options_.time_column, kTime)) return Lack::kTime;
  if (!options_.symbol_column.empty() && !find(options_.symbol_column, {})) return Lack::kSymbol;
  return has_bid != has_ask && !has_price && !is_wide ? add_other_side(has_bid) : Lack::kNothing;
}

/// A feed may send only the side that has changed. A flag for the other may be mistyped instead.
JsonColumns::Lack JsonColumns::add_other_side(bool has_bid) {
  std::string heading = has_bid ? options_.ask_column : options_.bid_column;
  if (!heading.empty() && options_.missing_side == MissingSide::kDetect) return Lack::kSide;
  if (heading.empty() && std::ranges::count(keys_of(headings_), has_bid ? "bp" : "ap") != 0) {
    heading = has_bid ? "ap" : "bp";
  }
  absent_side_ = paths_.size();
  paths_.emplace_back();
  headings_.push_back(!heading.empty() ? heading : has_bid ? "ask" : "bid");
  return Lack::kNothing;
}

bool JsonColumns::write(JsonFields::Record record, std::string& rows) {
  cells_.assign(paths_.size(), {});
  for (std::size_t place = 0; const JsonFields::Field* field : record) {
    // Most messages have their fields in one order.
    const bool is_in_place = place < paths_.size() && paths_[place] == field->path;
    const std::size_t column = is_in_place ? place : column_of(field->path);
    if (column != kUnread) cells_[column] = field->text;
    ++place;
  }
  require_no_part_elsewhere(record);
  if (std::ranges::all_of(cells_, &std::string_view::empty) || is_trade(record)) return false;
  for (const std::string_view cell : cells_) {
    append_cell(rows, cell);
    rows += ',';
  }
  rows.back() = '\n';
  return true;
}

/// As a row with no sides, it would withdraw its venue's quote.
bool JsonColumns::is_trade(JsonFields::Record record) const {
  const auto is_price = [](const JsonFields::Field* field) {
    const std::string_view name = last_name_of(field->path);
    return !field->text.empty() && (name == "p" || is_among(heading_key(name), {kPrice}));
  };
  return has_sides_ && !has_price() && std::ranges::any_of(record, is_price);
}

std::size_t JsonColumns::column_of(const std::string& path) {
  if (const auto known = places_.find(path); known != places_.end()) return known->second;
  const std::string heading = heading_of(path);
  if (absent_side_) {
    const std::string& side = headings_[*absent_side_];
    const Keys usual = side == "ask" ? Keys{kAsk} : side == "bid" ? Keys{kBid} : Keys{};
    if (heading == side || is_among(heading_key(heading), {usual})) {
      paths_[*absent_side_] = path;
      return places_[path] = *std::exchange(absent_side_, std::nullopt);
    }
  }
  if (is_other_price(path)) {
    throw LacksColumn("has a second quote, at {}; put the quotes in a list, each with its symbol",
                      shown(path));
  }
  if (options_.header.empty() && would_be_read(heading)) {
    throw LacksColumn(
        "has the field {}, which the first quote lacks; list the fields with --header",
        shown(path));
  }
  if (places_.size() < kMaxPaths) {
    places_.emplace(path, kUnread);
    note_unread(path);
  }
  return kUnread;
}

/// As where each quote is in a field that is named for its symbol.
bool JsonColumns::is_other_price(const std::string& path) const {
  const std::string& stem = body_.stem();
  const std::string name = path.substr(path.rfind('.') + 1);
  return (options_.price_column + options_.bid_column).empty() &&
         std::ranges::count(path, '.') == std::ranges::count(stem, '.') &&
         std::ranges::count(paths_, stem + name) != 0 &&
         (name == "p" || is_among(heading_key(name), {kBid, kAsk, kPrice}));
}

bool JsonColumns::would_be_read(const std::string& heading) const {
  const std::string key = heading_key(heading);
  const auto is_first = [&](Keys usual, const std::string& flag) {
    return flag.empty() && is_among(key, {usual}) && !find("", usual);
  };
  const auto time = find(options_.time_column, kTime);
  const bool has_only_date = options_.time_column.empty() && time == find("", kDate);
  return options_.shape == Shape::kWide || is_first(kSymbol, options_.symbol_column) ||
         is_first(kBid, options_.bid_column + options_.price_column) ||
         is_first(kAsk, options_.ask_column + options_.price_column) ||
         is_first(kVenue, options_.venue_column) || is_first(kSuffix, "") ||
         (!find(options_.bid_column, kBid) && is_first(kAdjusted, options_.price_column)) ||
         (options_.reads_splits() && is_first(kSplit, "") &&
          std::ranges::count(keys_of(options_.ignored_columns), key) == 0) ||
         (has_only_date && is_among(key, {kTime}) && !is_among(key, {kDate}));
}

void JsonColumns::describe(ReadOptions& options) const {
  options.header = fmt::to_string(fmt::join(headings_, ","));
  for (const auto flag : kColumnFlags) options.*flag = options_.*flag;
  options.ignored_columns = options_.ignored_columns;
  options.separator = ',';
  options.decimal_mark = options.decimal_mark.value_or('.');
  options.where.clear();
  if (options.shape == Shape::kDetect) options.shape = Shape::kLong;
}

}  // namespace comove
