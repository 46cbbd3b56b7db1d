#include "files/json/json_rows.hpp"

#include <fmt/ranges.h>
#include <fnmatch.h>

#include <algorithm>
#include <optional>
#include <ranges>

#include "files/bytes/csv.hpp"
#include "files/json/json_columns.hpp"
#include "files/read/partitions.hpp"

namespace comove {
namespace {

using Record = JsonFields::Record;
using Lack = JsonColumns::Lack;

/// With so many messages about a symbol and no price in any, it is the flags that are wrong.
constexpr int kMostPriceless = 100;
constexpr std::string_view kOtherKinds = "leave out other kinds of message with --where";

bool names_symbol(const JsonFields::Field* field) {
  return is_among(heading_key(last_name_of(field->path)), {headings::kSymbol});
}

bool is_price(const JsonFields::Field* field) {
  using namespace headings;
  const std::string_view name = last_name_of(field->path);
  return is_among(heading_key(name), {kBid, kAsk, kPrice}) && !field->text.empty() &&
         is_digit(field->text.front()) &&
         !may_be_level(field->path.substr(0, field->path.size() - name.size()));
}

std::string describe_lack(Lack lack, Record record) {
  constexpr std::size_t kMaxNamed = 30;
  const auto paths = record.first(std::min(record.size(), kMaxNamed)) |
                     std::views::transform(&JsonFields::Field::path);
  const auto say = [&](const char* what, const char* flags) {
    return fmt::format("found no {} among the fields {}; give {}, or {}", what,
                       fmt::join(paths, ", "), flags, kOtherKinds);
  };
  if (lack == Lack::kTime) return say("time", "--time-column");
  if (lack == Lack::kSymbol) return say("symbol", "the right --symbol-column");
  if (lack == Lack::kSide) return say("second side", "--missing-side if it may be absent");
  return say("price", "--price-column, or --bid-column and --ask-column");
}

}  // namespace

bool is_json_lines(std::string_view start) {
  return JsonFields::start_of(without_byte_order_mark(start)) != start.npos;
}

class JsonRows::Converter {
 public:
  Converter(std::string name, ReadOptions options, ReadReport& report,
            std::optional<JsonShape> earlier)
      : name_(std::move(name)),
        options_(std::move(options)),
        report_(report),
        earlier_(std::move(earlier)) {
    // No message has what a folder stands for, so those flags wait for the rows.
    for (const Partition& folder : partitions_of(name_)) {
      if (folder.is_headed(options_.symbol_column)) {
        folder_flags_.symbol_column = std::exchange(options_.symbol_column, "");
      }
      std::erase_if(options_.where, [&](const std::string& condition) {
        const bool is_of_folder = folder.is_headed(condition.substr(0, condition.find('=')));
        if (is_of_folder) folder_flags_.where.push_back(condition);
        return is_of_folder;
      });
    }
  }

  void describe(ReadOptions& options) const {
    columns_->describe(options);
    options.where = folder_flags_.where;
    if (options.symbol_column.empty()) options.symbol_column = folder_flags_.symbol_column;
  }

  void convert(std::string_view line, std::string& rows) {
    ++line_;
    line = without_byte_order_mark(line);
    const std::size_t size = rows.size();
    written_ = 0;
    try {
      if (line.find_first_not_of(" \t\r") != line.npos) read(line, rows);
    } catch (const LacksColumn& error) {
      rows.resize(size);
      throw Error("{}: {} {}, or {}", place(), shown(line), error.what(), kOtherKinds);
    } catch (const NoQuote& error) {
      if (!options_.skip_bad_rows || priceless_ > kMostPriceless) throw;
      report_.skip(Skip::kBadRow, 1, error.what());
    } catch (const Error& error) {
      const std::string why = fmt::format("{}: {} {}", place(), shown(line), cause(line, error));
      if (!options_.skip_bad_rows) throw Error("{}", why);
      report_.skip(Skip::kBadRow, 1, why);
    }
    if (written_ == 0) rows += '\n';
    row_ += std::max<std::uint64_t>(written_, 1);
    if (written_ > 1) lines_->add(line_, row_);
  }

  bool is_whole(std::string_view line) try {
    fields_.read(without_byte_order_mark(line), &body_.lists(), [](Record) {});
    return true;
  } catch (const Error&) {
    return false;
  }

  void skip_bad_rows(bool skips) { options_.skip_bad_rows = skips; }
  const std::optional<JsonColumns>& columns() const { return columns_; }
  const std::shared_ptr<RowLines>& lines() const { return lines_; }

 private:
  std::string place() const { return fmt::format("{}:{}", name_, line_); }

  std::string_view cause(std::string_view line, const Error& error) const {
    const std::size_t last = line.find_last_not_of(" \t\r");
    if (columns_ || (line[last] != '{' && line[last] != '[')) return error.what();
    return "starts JSON of several lines; give each message one line, as `jq -c` does";
  }

  void read(std::string_view line, std::string& rows) {
    if (!columns_) find_body(line);
    fields_.read(line, &body_.lists(), [&](Record record) {
      if (!is_wanted(record) || (!columns_ && !find_columns(record))) return;
      if (columns_->write(record, rows)) {
        ++written_;
      } else {
        report_.skip(Skip::kNoPrice, 1, place());
      }
    });
  }

  void find_body(std::string_view line) {
    std::optional<JsonBody> body;
    if (is_bound() && options_.shape != Shape::kWide &&
        (options_.price_column + options_.bid_column + options_.ask_column).empty()) {
      body.emplace(earlier_->body);
    }
    fields_.read(line, nullptr, [&](Record record) {
      if (!body && options_.shape != Shape::kWide) body = JsonBody::find(record, options_);
    });
    body_ = body.value_or(JsonBody{});
    conditions_.clear();
    for (const std::string& condition : options_.where) {
      const std::size_t equals = condition.find('=');
      conditions_.emplace_back(body_.in_each_item(condition.substr(0, equals)),
                               condition.substr(equals + 1));
    }
  }

  bool is_bound() const { return earlier_ && earlier_->where == options_.where; }

  JsonColumns columns_for(Record record) const {
    try {
      JsonColumns columns{record, body_, options_, earlier_};
      if (columns.lack() == Lack::kNothing || !earlier_ || is_bound()) return columns;
    } catch (const LacksColumn&) {
      if (is_bound()) throw;
    }
    return {record, body_, options_, std::nullopt};
  }

  /// Heartbeats and answers to subscriptions may come before the first quote.
  bool find_columns(Record record) {
    JsonColumns columns = columns_for(record);
    if (columns.lack() == Lack::kNothing) {
      columns_.emplace(std::move(columns));
      return true;
    }
    if (columns.lack() == Lack::kShape) {
      report_.skip(Skip::kNoPrice, 1, place());
      return false;
    }
    const std::string why = fmt::format("{}: {}", place(), describe_lack(columns.lack(), record));
    // It has prices in several places, and nothing says which is the quote.
    const bool is_unclear = options_.price_column.empty() && options_.bid_column.empty() &&
                            std::ranges::any_of(record, is_price);
    if (columns.lack() != Lack::kPrice || is_unclear ||
        (std::ranges::any_of(record, names_symbol) && ++priceless_ > kMostPriceless)) {
      throw NoQuote("{}", why);
    }
    report_.skip(Skip::kNoPrice, 1, why);
    // One that names a symbol is the better clue, if no quote comes.
    if (std::ranges::any_of(record, names_symbol) && priceless_ == 1) {
      report_.skipped[Skip::kNoPrice].first = why;
    }
    return false;
  }

  bool is_wanted(Record record) {
    const auto holds = [&](const std::pair<std::string, std::string>& condition) {
      const std::string& wanted = condition.second;
      // Of two fields with one name, the last counts.
      for (const JsonFields::Field* field : record | std::views::reverse) {
        if (!is_named(field->path, condition.first)) continue;
        return field->text == wanted ||
               fnmatch(wanted.c_str(), std::string{field->text}.c_str(), 0) == 0;
      }
      return false;
    };
    if (std::ranges::all_of(conditions_, holds)) return true;
    report_.skip(Skip::kUnwanted, 1, report_.skipped.contains(Skip::kUnwanted) ? "" : place());
    return false;
  }

  bool is_named(std::string_view path, std::string_view name) const {
    const std::string& stem = body_.stem();
    return path == name || (path.starts_with(stem) && path.substr(stem.size()) == name);
  }

  std::string name_;
  ReadOptions options_;
  Schema folder_flags_;
  ReadReport& report_;
  std::optional<JsonShape> earlier_;
  JsonFields fields_;
  JsonBody body_;
  std::vector<std::pair<std::string, std::string>> conditions_;
  std::optional<JsonColumns> columns_;
  std::shared_ptr<RowLines> lines_ = std::make_shared<RowLines>();
  std::uint64_t line_ = 0;
  std::uint64_t row_ = 0;
  std::uint64_t written_ = 0;  ///< The rows of this line.
  int priceless_ = 0;
};

JsonRows::JsonRows(std::string name, const ReadOptions& options, ReadReport& report,
                   std::optional<JsonShape> earlier)
    : converter_(
          std::make_unique<Converter>(std::move(name), options, report, std::move(earlier))) {}

JsonRows::~JsonRows() = default;

void JsonRows::convert(std::string_view lines, std::string& rows) {
  while (!lines.empty()) {
    const std::string_view line = lines.substr(0, lines.find('\n'));
    converter_->convert(line, rows);
    lines.remove_prefix(std::min(line.size() + 1, lines.size()));
  }
}

bool JsonRows::is_whole(std::string_view line) { return converter_->is_whole(line); }
void JsonRows::skip_bad_rows(bool skips) { converter_->skip_bad_rows(skips); }
bool JsonRows::has_columns() const { return converter_->columns().has_value(); }
std::optional<JsonShape> JsonRows::shape() const {
  const std::optional<JsonColumns>& columns = converter_->columns();
  return columns ? std::optional{columns->shape()} : std::nullopt;
}
void JsonRows::describe(ReadOptions& options) const { converter_->describe(options); }
std::shared_ptr<const RowLines> JsonRows::lines() const { return converter_->lines(); }

}  // namespace comove
