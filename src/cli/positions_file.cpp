#include "cli/positions_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "base/error.hpp"
#include "cli/amount.hpp"
#include "cli/book_totals.hpp"
#include "cli/saved_text.hpp"
#include "risk/json.hpp"

namespace comove::cli {
namespace {

constexpr std::size_t kNone = std::string::npos;
constexpr std::size_t kLongestTicker = 5;
/// How many rows above and below a row are tried as the parts of its sum.
constexpr std::ptrdiff_t kLongestSum = 2000;

// Each of these lists words, with a space on either side.
constexpr std::string_view kSymbols = " symbol ticker tickersymbol sym ";
constexpr std::string_view kLooseSymbols = " instrument code security stock ric ";
constexpr std::string_view kValues =
    " value exposure netexposure marketvalue mktvalue netvalue netmarketvalue currentvalue "
    "positionvalue mktval mv nmv notional ";
constexpr std::string_view kQuantities = " quantity qty shares units ";
constexpr std::string_view kPrices =
    " lastprice marketprice currentprice markprice price last mark closeprice close px ";
constexpr std::string_view kFactors =
    " multiplier mult contractsize lotsize fxrate exchangerate fx ";
constexpr std::string_view kSides = " side longshort ls dir direction buysell bs positionside ";
constexpr std::string_view kBooks =
    " book bookname portfolio account accountnumber acct fund strategy desk trader ";
constexpr std::string_view kCurrencies = " currency ccy crncy curr currencyprimary ";
constexpr std::string_view kOneCurrency = " usd eur gbp jpy chf cad aud hkd base ";
constexpr std::string_view kUnits =
    " 000 000s 1000 1000s k m mm mn mln mio bn tsd thousand thousands million millions billion "
    "billions lakh lakhs crore crores pence cents gbx kusd musd keur teur meur ";
constexpr std::string_view kLongs = " long l buy b longs ";
constexpr std::string_view kShorts = " short s sell ss shorts ";
constexpr std::string_view kNoPositions = " total totals subtotal sum cash ";
constexpr std::string_view kTotalBooks =
    " total totals subtotal sum all overall consolidated combined aggregate firm firmwide ";
constexpr std::string_view kDoubtfulTickers = " TOTAL CASH USD EUR GBP ";
constexpr std::string_view kDerivatives = " put call option options opt warrant ";

bool is_among(std::string_view words, std::string_view word) {
  return words.find(fmt::format(" {} ", word)) != kNone;
}

Cells words_of(std::string text) {
  for (char& each : text) each = absl::ascii_isalnum(each) ? absl::ascii_tolower(each) : ' ';
  return absl::StrSplit(text, ' ', absl::SkipEmpty());
}

bool mentions(const std::string& text, std::string_view words) {
  return std::ranges::any_of(words_of(text), [&](const auto& it) { return is_among(words, it); });
}

/// "Market Value (USD)" is among " marketvalue ".
bool is_headed(const std::string& heading, std::string_view names) {
  Cells words = words_of(heading.substr(0, heading.find_first_of("([")));
  std::erase_if(words, [](const std::string& word) {
    return word == "in" || is_among(kOneCurrency, word) || is_among(kUnits, word);
  });
  return heading.find('%') == kNone && is_among(names, absl::StrJoin(words, ""));
}

/// As XOM, 7203.T and "XOM US Equity" do, and Energy and SUBTOTAL do not.
bool looks_like_ticker(const std::string& symbol) {
  const std::string letters(symbol.begin(), std::ranges::find_if_not(symbol, absl::ascii_isalpha));
  return !symbol.empty() && letters.size() <= kLongestTicker &&
         std::ranges::none_of(letters, absl::ascii_islower);
}

struct Row {
  std::size_t line = 0;
  Cells cells;
  double value = 0;

  std::string at(std::size_t column) const { return column < cells.size() ? cells[column] : ""; }
};

class Reader {
 public:
  Reader(const std::string& text, const PositionFlags& flags) : flags_(flags) {
    find_table(rows_of(text));
    choose_amounts();
    side_ = column(flags.side_column, kSides, "--side-column");
    book_ = column(flags.book_column, kBooks, "--book-column");
    for (const std::string& condition : flags.only) keep_only(condition);
    std::erase_if(rows_, [this](const Row& row) { return leaves_out(row); });
    if (rows_.empty()) throw Error("no row holds a position");
    require_known_unit();
    require_one_currency();
    const char mark = decimal_mark();
    for (Row& row : rows_) row.value = value_of(row, mark);
    require_known_sides();
    for (std::ptrdiff_t at = 0; at < std::ssize(rows_); ++at) require_position(at);
  }

  std::map<std::string, PositionValues> books() const {
    std::map<std::string, PositionValues> books;
    for (const Row& row : rows_) {
      if (book_ != kNone && row.at(book_).empty()) throw Error("line {} names no book", row.line);
      const auto [held, is_new] = books[row.at(book_)].try_emplace(row.at(symbol_));
      if (!is_new && !flags_.add_repeats) {
        throw Error("line {} repeats {}; choose rows with --only, or give --add-repeats", row.line,
                    held->first);
      }
      held->second += row.value;
    }
    require_no_total(books);
    return books;
  }

 private:
  void require_no_total(const std::map<std::string, PositionValues>& books) const {
    if (flags_.no_totals || books.size() < 2) return;
    Cells names;
    std::vector<const PositionValues*> values;
    std::set<std::string> seen;
    for (const Row& row : rows_) {
      if (!seen.insert(row.at(book_)).second) continue;
      values.push_back(&books.at(names.emplace_back(row.at(book_))));
    }
    Cells totals;
    const std::vector<std::size_t> sums = find_totals(values, flags_.scale.value_or(1));
    for (std::size_t at = 0; at < names.size(); ++at) {
      const bool is_total =
          std::ranges::binary_search(sums, at) || mentions(names[at], kTotalBooks);
      if (is_total && std::ranges::count(flags_.keep, names[at]) == 0) totals.push_back(names[at]);
    }
    if (totals.empty()) return;
    throw Error(
        "some books equal others or their sum, or are named as totals, and would count twice; give "
        "--skip '{}', or --no-totals if each is a book of its own",
        fmt::join(totals, "' --skip '"));
  }

  void find_table(const Cells& lines) {
    const auto heads_symbols = [&](const std::string& cell) {
      if (!flags_.symbol_column.empty()) return absl::EqualsIgnoreCase(cell, flags_.symbol_column);
      return is_headed(cell, kSymbols) || is_headed(cell, kLooseSymbols);
    };
    for (std::size_t at = 0; at < lines.size(); ++at) {
      for (const char* separator : {"\t", ";", "|", ","}) {
        headings_ = cells_of(lines[at], separator);
        if (headings_.size() < 2 || !absl::StrContains(lines[at], separator)) continue;
        const Amount second{headings_[1]};
        const bool is_bare = at == 0 && headings_.size() == 2 && looks_like_ticker(headings_[0]) &&
                             (second.value('.') || second.value(','));
        if (!is_bare && std::ranges::none_of(headings_, heads_symbols)) continue;
        if (is_bare) headings_ = {"Symbol", "Value"};
        separator_ = separator;
        for (std::size_t below = is_bare ? 0 : at + 1; below < lines.size(); ++below) {
          rows_.push_back({below + 1, cells_of(lines[below], separator)});
        }
        symbol_ = column(flags_.symbol_column, kSymbols, "--symbol-column");
        if (symbol_ == kNone) symbol_ = column("", kLooseSymbols, "--symbol-column");
        return;
      }
      titles_ += lines[at] + " ";
    }
    throw Error("no column is headed Symbol or the like; save it as CSV, or give --symbol-column");
  }

  /// The one that the user has `named`, or else the only one with one of the `usual` headings.
  std::size_t column(const std::string& named, std::string_view usual,
                     std::string_view flag) const {
    if (named == "none") return kNone;
    const auto fits = [&](const std::string& heading) {
      return named.empty() ? is_headed(heading, usual) : absl::EqualsIgnoreCase(heading, named);
    };
    const auto fitting = std::ranges::count_if(headings_, fits);
    if (fitting == 1) return std::ranges::find_if(headings_, fits) - headings_.begin();
    if (fitting == 0 && named.empty()) return kNone;
    throw Error("give {} one of these columns: {}", flag, fmt::join(headings_, ", "));
  }

  void choose_amounts() {
    amounts_ = {column(flags_.value_column, kValues, "--value-column")};
    const auto is_factor = [](const std::string& it) { return is_headed(it, kFactors); };
    if (amounts_[0] == kNone && flags_.times.empty() &&
        std::ranges::none_of(headings_, is_factor)) {
      amounts_ = {column("", kQuantities, "--value-column"), column("", kPrices, "--times")};
    }
    for (const std::string& name : flags_.times) amounts_.push_back(column(name, "", "--times"));
    if (std::ranges::count(amounts_, kNone) == 0) return;
    throw Error(
        "name the values with --value-column, and any price or rate to multiply them by with "
        "--times. The columns are {}",
        fmt::join(headings_, ", "));
  }

  void keep_only(const std::string& condition) {
    const Cells parts = absl::StrSplit(condition, absl::MaxSplits('=', 1));
    if (parts.size() != 2) throw Error("--only takes COLUMN=TEXT, such as Book=Alpha");
    const std::size_t chosen = column(parts[0], "", "--only");
    std::erase_if(rows_, [&](const Row& row) { return row.at(chosen) != parts[1]; });
  }

  bool leaves_out(const Row& row) {
    const std::string symbol = row.at(symbol_);
    if (std::ranges::all_of(row.cells, &std::string::empty)) return true;
    if (std::ranges::count(row.cells, headings_[symbol_]) > 0 &&
        std::ranges::count(row.cells, headings_[amounts_[0]]) > 0) {
      throw Error("line {} starts another table; save each by itself", row.line);
    }
    if (std::ranges::count(flags_.skip, symbol) > 0) return true;
    if (book_ != kNone && std::ranges::count(flags_.skip, row.at(book_)) > 0) return true;
    if (std::ranges::count(flags_.keep, symbol) > 0 || looks_like_ticker(symbol)) return false;
    const bool is_remark = row.at(amounts_[0]).empty();
    const std::string text = absl::StrJoin(row.cells, " ");
    if (!is_remark && !mentions(symbol.empty() ? text : symbol, kNoPositions)) return false;
    has_remarks_ = has_remarks_ || is_remark;
    spdlog::warn("left out line {}: {}", row.line, trimmed(text));
    return true;
  }

  void require_known_unit() const {
    std::string text = titles_;
    for (const std::size_t at : amounts_) text += headings_[at] + " ";
    if (flags_.scale || !mentions(text, kUnits)) return;
    throw Error("\"{}\" may name a unit; give --scale, such as 1 or 1000", trimmed(text));
  }

  void require_one_currency() const {
    if (flags_.one_currency || mentions(headings_[amounts_.back()], kOneCurrency)) return;
    for (std::size_t at = 0; at < headings_.size(); ++at) {
      const bool is_amount = std::ranges::count(amounts_, at) > 0;
      if (!is_amount && !mentions(headings_[at], kCurrencies)) continue;
      std::set<std::string> seen;
      for (const Row& row : rows_) {
        seen.insert(is_amount ? Amount{row.at(at)}.currency() : row.at(at));
      }
      seen.erase("");
      if (seen.size() < 2) continue;
      throw Error("it has {}; give --one-currency if the values are all converted to one",
                  fmt::join(seen, " and "));
    }
  }

  /// The first number that allows only one mark decides for the whole file.
  char decimal_mark() const {
    if (!flags_.decimal_mark.empty()) return flags_.decimal_mark[0];
    std::string unclear;
    for (const Row& row : rows_) {
      for (const std::size_t at : amounts_) {
        const Amount amount{row.at(at)};
        const std::optional<double> by_point = amount.value('.');
        const std::optional<double> by_comma = amount.value(',');
        if (by_point.has_value() != by_comma.has_value()) return by_point ? '.' : ',';
        if (by_point != by_comma) unclear = row.at(at);
      }
    }
    if (unclear.empty() || separator_ == ",") return '.';
    throw Error("{} may hold thousands or decimals; give --decimal-mark", unclear);
  }

  double value_of(const Row& row, char mark) const {
    if (!std::ranges::all_of(row.cells | std::views::drop(headings_.size()), &std::string::empty)) {
      throw Error("line {} has more cells than headings; put quotes round one that holds \"{}\"",
                  row.line, separator_);
    }
    double value = flags_.scale.value_or(1);
    for (const std::size_t at : amounts_) {
      const std::optional<double> number = Amount{row.at(at)}.value(mark);
      if (!number || (*number < 0 && at != amounts_[0])) {
        throw Error("line {}: {} cannot be \"{}\"; correct it, or give --skip '{}'", row.line,
                    headings_[at], row.at(at), row.at(symbol_));
      }
      value *= *number;
    }
    if (side_ == kNone || value == 0) return value;
    const std::string side = absl::AsciiStrToLower(row.at(side_));
    if (is_among(kShorts, side)) return -std::abs(value);
    if (is_among(kLongs, side) && value > 0) return value;
    throw Error(
        "line {}: \"{}\" is no side for {}; write Long or Short, or give --side-column none",
        row.line, row.at(side_), value);
  }

  /// Any unused column or remark could mark the shorts, in words that nobody foresaw.
  void require_known_sides() const {
    const std::size_t used = amounts_.size() + (book_ == kNone ? 1 : 2);
    if (side_ != kNone || !flags_.side_column.empty() ||
        (headings_.size() <= used && !has_remarks_ && !mentions(titles_, " short shorts ")) ||
        std::ranges::any_of(rows_, [](const Row& row) { return row.value < 0; })) {
      return;
    }
    throw Error(
        "no value is negative; name the column that marks shorts with --side-column, or give "
        "--side-column none if all are long");
  }

  bool is_sum(std::ptrdiff_t at) const {
    for (const std::ptrdiff_t step : {-1, 1}) {
      double sum = 0;
      const auto most = std::min(kLongestSum, step < 0 ? at : std::ssize(rows_) - at - 1);
      for (std::ptrdiff_t parts = 1; parts <= most; ++parts) {
        sum += rows_[at + (step * parts)].value;
        if (parts > 1 && std::abs(sum - rows_[at].value) < 1e-9 * std::abs(sum)) return true;
      }
    }
    return false;
  }

  void require_position(std::ptrdiff_t at) const {
    const Row& row = rows_[at];
    const std::string symbol = row.at(symbol_);
    if (symbol.empty()) throw Error("line {} has no symbol; add it, or give --skip ''", row.line);
    if (std::ranges::count(flags_.keep, symbol) > 0) return;
    const auto refuse = [&](std::string_view what) {
      throw Error("line {0} may be {1}; give --skip '{2}' or --keep '{2}', or use --only", row.line,
                  what, symbol);
    };
    const auto says_derivative = [&](const std::string& cell) {
      return cell != symbol && is_among(kDerivatives, absl::AsciiStrToLower(cell));
    };
    if (std::ranges::any_of(row.cells, says_derivative)) refuse("an option");
    if (is_among(kDoubtfulTickers, symbol.substr(0, symbol.find(' ')))) refuse("cash or a total");
    if ((!looks_like_ticker(symbol) || is_among(" NET SUM ", symbol)) && is_sum(at)) {
      refuse("the sum of the rows beside it");
    }
  }

  const PositionFlags& flags_;
  std::string titles_;
  std::string separator_;
  Cells headings_;
  std::vector<Row> rows_;
  bool has_remarks_ = false;
  std::size_t symbol_ = kNone;
  std::size_t side_ = kNone;
  std::size_t book_ = kNone;
  /// The columns whose product is the value.
  std::vector<std::size_t> amounts_;
};

}  // namespace

void PositionFlags::add_to(CLI::App& command) {
  CLI::App& group = *command.add_option_group("How the file is read");
  const auto add_words = [&](const char* flag, Cells& words, const char* help) {
    return group.add_option(flag, words, help)->allow_extra_args(false);
  };
  group.add_option("--symbol-column", symbol_column, "The heading of the symbols");
  group.add_option("--value-column", value_column, "The heading of the values, or of quantities");
  add_words("--times", times, "A column to multiply by, such as a price or a rate");
  group.add_option("--side-column", side_column, "The column that says Long or Short, or none");
  group.add_option("--book-column", book_column, "The column that names the books, or none");
  group.add_option("--scale", scale, "What one unit is worth, such as 1000")
      ->check(CLI::PositiveNumber);
  group.add_option("--decimal-mark", decimal_mark, "A point or a comma")
      ->check(CLI::IsMember({".", ","}));
  add_words("--only", only, "Take only such rows")->type_name("COLUMN=TEXT");
  add_words("--skip", skip, "Leave out the rows of this symbol or book");
  add_words("--keep", keep, "Count the rows of this symbol or book, whatever they look like");
  group.add_flag("--add-repeats", add_repeats, "Add up a symbol's rows in a book");
  group.add_flag("--no-totals", no_totals, "No book is a total of others, even if it equals one");
  group.add_flag("--one-currency", one_currency, "The values are all in one currency");
}

std::map<std::string, PositionValues> read_books(const std::string& path,
                                                 const PositionFlags& flags) {
  const std::string text = absl::StrReplaceAll(
      read_saved_text(path), {{"\ufeff", ""}, {"\u00a0", " "}, {"\r\n", "\n"}, {"\r", "\n"}});
  try {
    if (!trimmed(text).starts_with('{')) return Reader{text, flags}.books();
    const auto positions = risk::parse_book(text).positions;
    if (!positions) throw Error("positions is missing");
    return {{"", PositionValues(positions->begin(), positions->end())}};
  } catch (const Error& error) {
    throw Error("{}: {}", path == "-" ? "the positions" : path, error.what());
  }
}

PositionValues read_book(const std::string& path, const PositionFlags& flags) {
  const auto books = read_books(path, flags);
  if (books.size() == 1) return books.begin()->second;
  throw Error(
      "the positions are of {} books, such as {}; choose one with --only, join them with "
      "--book-column none, or use load to save each",
      books.size(), books.begin()->first);
}

}  // namespace comove::cli
