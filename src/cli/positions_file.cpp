#include "cli/positions_file.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>
#include <regex>
#include <set>

#include "base/error.hpp"
#include "cli/amount.hpp"
#include "cli/book_totals.hpp"
#include "cli/positions_table.hpp"
#include "risk/json.hpp"

namespace comove::cli {
namespace positions {
namespace {

/// How many rows above and below a row are tried as the parts of its sum.
constexpr std::ptrdiff_t kLongestSum = 2000;
/// Each takes a pass over all rows, so only the last so many of a file's totals are checked.
constexpr std::size_t kTotalsChecked = 100;

constexpr std::string_view kValues =
    " value exposure netexposure marketvalue mktvalue netvalue netmarketvalue currentvalue "
    "positionvalue mktval mv nmv notional ";
constexpr std::string_view kOtherAmounts =
    " book cost purchase average avg entry prior previous prev opening par face strike target ";
constexpr std::string_view kQuantities = " quantity qty shares units ";
constexpr std::string_view kPrices =
    " lastprice marketprice currentprice markprice price last mark closeprice close px ";
/// Any other column of numbers beside quantities and prices may be a multiplier or a rate.
constexpr std::string_view kAsides =
    " cost basis book avg average entry prior previous prev open high low bid ask change chg gain "
    "loss profit pnl pl p return yield weight pct percent date time id no number cusip sedol "
    "isin code line row account acct long short ";
/// What brackets in a heading can hold and leave its unit whole.
constexpr std::string_view kFillers =
    " in of s us net currency ccy market value quantity shares last price local lcl lcy native ";
/// Hundredths of a currency, whose codes differ from its own in as little as a letter's case.
constexpr std::string_view kMinorCurrencies =
    " GBX GBx gbx GBp ZAC ZAc ILA ILa USX USd KWF pence p ";
constexpr std::string_view kSides = " side longshort ls dir direction buysell bs positionside ";
constexpr std::string_view kCurrencies = " currency ccy crncy curr currencyprimary ";
constexpr std::string_view kLongs = " long l buy b longs ";
constexpr std::string_view kShorts = " short s sell ss shorts ";
constexpr std::string_view kShortWords = " short shorts sell sold ss ";
constexpr std::string_view kTotals = " total totals subtotal sum gesamt summe zwischensumme ";
constexpr std::string_view kDoubtfulTickers = " TOTAL CASH USD EUR GBP ";
constexpr std::string_view kNoStocks =
    " fee fees fx forward dollar accrued margin loan tax expenses payable payables liabilities "
    "other interest commission commissions financing ";
constexpr std::string_view kDerivatives = " put call option options opt warrant ";

bool is_chosen(const std::vector<Choice>& choices, const Row& row) {
  return std::ranges::any_of(choices, [&](const Choice& choice) { return choice.fits(row); });
}

/// As "in thousands", "USDm", "x1000" and "GBp" do.
bool names_unit(const std::string& text) {
  static const std::regex joined{
      R"(GBp|ZAc|[Xx*] ?1[,.' ]?00|(USD|EUR|GBP|CHF|JPY|usd|eur|gbp|chf|jpy)([kmbKMB]|[mb]n|mm|MM)\b|万|萬|億|亿|千)"};
  return mentions(text, kUnits) || std::regex_search(text, joined);
}

bool is_weight(const std::string& heading) {
  static const std::regex weight{
      R"(weight|allocation|(%|pct|percent).*(nav|aum|portfolio|fund|assets)|exposure *\(?%)",
      std::regex::icase};
  static const std::regex signed_anyway{
      R"(p&l|pnl|active|relative|return|change|chg|gain|contrib|\bvs\b|drift)", std::regex::icase};
  return std::regex_search(heading, weight) && !std::regex_search(heading, signed_anyway);
}

bool is_negative(const std::string& percentage) {
  const Amount amount{absl::StrReplaceAll(percentage, {{"%", ""}})};
  return amount.value('.').value_or(amount.value(',').value_or(0)) < 0;
}

/// A remark may be prose, in which "p.m." and "$1 million" are no units.
bool speaks_of_unit(const std::string& remark) {
  static const std::regex unit{
      R"((^|[^\d\s])\s*\b(thousand|[mb]illion|lakh|crore|tausend|pence\b|cents\b|ml?n\b|mio\b|tsd\b)|(^|[^\d,.])000s?\b|(\$|£|€|usd|eur|gbp|chf) ?(k|mm?|bn)\b|\b[kmt](usd|eur|gbp|chf)\b|\b(in|x) ?(1[,.' ]?000s?|mm(?![-/.]dd)|gbx)\b)",
      std::regex::icase};
  static const std::regex hundredths{R"(\b(GBp|ZAc)\b)"};
  static const std::regex prose{R"((up to|than) (a|one|two|five|ten) \w+|\d{3} 000 \d{3})",
                                std::regex::icase};
  return std::regex_search(std::regex_replace(remark, prose, ""), unit) ||
         std::regex_search(remark, hundredths);
}

/// As RELIANCE, RDSa.L and "XOM US Equity" may be, and "Accrued fees", CFDs and "FX Forward" are
/// not.
bool may_be_stock(const std::string& symbol) {
  static const std::regex ticker{R"(^([^a-z ]*|[A-Z]{2,}[a-c][^a-z ]*)( |$))"};
  return std::regex_search(symbol, ticker) && !mentions(symbol, kNoStocks);
}

/// Whether its brackets hold more than a currency. Nobody can list all that may stand for a unit.
bool has_strange_remark(const std::string& heading) {
  const std::size_t start = std::min(heading.find_first_of("(["), heading.size());
  return !std::ranges::all_of(words_of(heading.substr(start)), [](const std::string& word) {
    return is_among(kOneCurrency, word) || is_among(kFillers, word);
  });
}

class Reader {
 public:
  Reader(const std::string& text, const PositionFlags& flags)
      : flags_(flags), table_(text, flags), rows_(table_.rows) {
    choose_amounts();
    side_ = table_.column(flags.side_column, kSides, "--side-column");
    for (const std::string& words : flags.skip)
      skipped_.push_back(table_.choice_of(words, "--skip"));
    for (const std::string& words : flags.keep) kept_.push_back(table_.choice_of(words, "--keep"));
    for (const std::string& condition : flags.only) keep_only(condition);
    skip_rows();
    std::erase_if(rows_, [this](const Row& row) { return leaves_out(row); });
    if (rows_.empty()) throw Error("no row holds a position");
    require_no_factor();
    require_one_currency();
    require_known_unit();
    const char mark = decimal_mark();
    for (Row& row : rows_) row.value = value_of(row, mark);
    require_known_sides();
    for (std::ptrdiff_t at = 0; at < std::ssize(rows_); ++at) require_position(at);
    require_no_repeated_sum();
    require_totals_add_up(mark);
  }

  std::map<std::string, PositionValues> books() const {
    std::map<std::string, PositionValues> books;
    for (const Row& row : rows_) {
      if (table_.book != kNone && row.at(table_.book).empty())
        throw Error("line {} names no book", row.line);
      const auto [held, is_new] = books[row.at(table_.book)].try_emplace(row.at(table_.symbol));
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
      if (!seen.insert(row.at(table_.book)).second) continue;
      values.push_back(&books.at(names.emplace_back(row.at(table_.book))));
    }
    Cells totals;
    const std::vector<std::size_t> sums = find_totals(values, unit());
    for (std::size_t at = 0; at < names.size(); ++at) {
      const bool is_total =
          std::ranges::binary_search(sums, at) || mentions(names[at], kTotalBooks);
      const auto is_kept = [&](const Choice& it) {
        return it.column == table_.book && it.text == names[at];
      };
      if (is_total && std::ranges::none_of(kept_, is_kept))
        totals.push_back(table_.words_for(table_.book, names[at]));
    }
    if (totals.empty()) return;
    throw Error(
        "some books equal or contain others, or are named as totals, and would count twice; give "
        "--skip '{}', or --no-totals if each is a book of its own",
        fmt::join(totals, "' --skip '"));
  }

  void choose_amounts() {
    amounts_ = {table_.column(flags_.value_column, kValues, "--value-column")};
    is_product_assumed_ = amounts_[0] == kNone && flags_.times.empty();
    if (is_product_assumed_) {
      amounts_ = {table_.column("", kQuantities, "--value-column"),
                  table_.column("", kPrices, "--times")};
    }
    for (const std::string& name : flags_.times)
      amounts_.push_back(table_.column(name, "", "--times"));
    if (std::ranges::count(amounts_, kNone) == 0) return require_whole_headings();
    throw Error(
        "name the values with --value-column, and any price or rate to multiply them by with "
        "--times. The columns are {}",
        fmt::join(table_.headings, ", "));
  }

  /// A heading may take two rows, and Book above Value is no market value. A title is in the first
  /// column.
  void require_whole_headings() const {
    if (!flags_.value_column.empty()) return;
    for (const std::size_t at : amounts_) {
      if (at == 0 || !is_headed(table_.above.at(at), kOtherAmounts)) continue;
      throw Error(
          "\"{} {}\" may be one heading; name the values with --value-column, and any price with "
          "--times",
          table_.above.at(at), table_.headings[at]);
    }
  }

  void keep_only(const std::string& condition) {
    const Cells parts = absl::StrSplit(condition, absl::MaxSplits('=', 1));
    if (parts.size() != 2) throw Error("--only takes COLUMN=TEXT, such as Book=Alpha");
    const std::size_t chosen = table_.column(parts[0], "", "--only");
    std::erase_if(rows_, [&](const Row& row) { return row.at(chosen) != parts[1]; });
  }

  double unit() const { return flags_.scale.value_or(1); }

  void skip_rows() {
    for (std::size_t at = 0; at < skipped_.size(); ++at) {
      const auto gone =
          std::erase_if(rows_, [&](const Row& row) { return skipped_[at].fits(row); });
      const std::size_t column = skipped_[at].column;
      spdlog::warn("left out {} row{} whose {} is {}", gone, gone == 1 ? "" : "s",
                   column == kNone ? "line" : table_.headings[column], skipped_[at].text);
    }
  }

  /// To keep a book says nothing of its rows.
  bool is_kept(const Row& row) const {
    return std::ranges::any_of(kept_, [&](const Choice& choice) {
      return (choice.column != table_.book || table_.book == kNone) && choice.fits(row);
    });
  }

  bool is_named_total(const Row& row) const {
    const std::string symbol = row.at(table_.symbol);
    return !looks_like_ticker(symbol) &&
           mentions(symbol.empty() ? absl::StrJoin(row.cells, " ") : symbol, kTotals);
  }

  bool leaves_out(const Row& row) {
    const std::string symbol = row.at(table_.symbol);
    if (std::ranges::all_of(row.cells, &std::string::empty)) return true;
    if (std::ranges::count(row.cells, table_.headings[table_.symbol]) > 0 &&
        std::ranges::count(row.cells, table_.headings[amounts_[0]]) > 0) {
      throw Error("line {} starts another table; save each by itself", row.line);
    }
    if (looks_like_ticker(symbol) || is_kept(row)) return false;
    const bool is_remark = row.at(amounts_[0]).empty();
    const std::string text = absl::StrJoin(row.cells, " ");
    if (!is_remark && !is_named_total(row) && !mentions(symbol.empty() ? text : symbol, " cash ")) {
      return false;
    }
    if (is_remark) remarks_ += text + " ";
    if (is_remark && speaks_of_unit(text)) remark_of_unit_ = text;
    spdlog::warn("left out line {}: {}", row.line, trimmed(text));
    return true;
  }

  void require_no_factor() const {
    for (std::size_t at = 0; is_product_assumed_ && at < table_.headings.size(); ++at) {
      const std::string& heading = table_.headings[at];
      const bool is_used = at == table_.symbol || at == table_.book || at == side_ ||
                           std::ranges::count(amounts_, at) > 0;
      const bool is_aside = (mentions(heading, kAsides) || absl::StrContains(heading, '%')) &&
                            !mentions(heading, " rate fx multiplier mult factor size ");
      const auto scales = [&](const Row& row) {
        const Amount amount{row.at(at)};
        const double number = amount.value('.').value_or(amount.value(',').value_or(1));
        return number > 0 && number != 1;
      };
      if (is_used || is_aside || std::ranges::none_of(rows_, scales)) continue;
      throw Error(
          "\"{0}\" may be a multiplier or a rate; give --value-column '{1}' --times '{2}', and "
          "--times '{0}' too if it is",
          heading, table_.headings[amounts_[0]], table_.headings[amounts_[1]]);
    }
  }

  void require_known_unit() const {
    if (flags_.scale) return;
    const auto refuse = [](std::string_view text) {
      throw Error("\"{}\" may name a unit; give --scale, such as 1, 1000 or 0.01", text);
    };
    if (names_unit(table_.titles)) refuse(trimmed(table_.titles));
    if (!remark_of_unit_.empty()) refuse(trimmed(remark_of_unit_));
    for (const std::size_t at : amounts_) {
      if (names_unit(table_.headings[at]) || has_strange_remark(table_.headings[at])) {
        refuse(table_.headings[at]);
      }
    }
    if (mentions(table_.headings[amounts_.back()], kOneCurrency)) return;
    for (std::size_t at = 0; at < table_.headings.size(); ++at) {
      if (!mentions(table_.headings[at], kCurrencies)) continue;
      std::set<std::string> codes;
      for (const Row& row : rows_) codes.insert(row.at(at));
      for (const std::string& code : codes) {
        if (is_among(kMinorCurrencies, code) ||
            (std::ranges::any_of(code, absl::ascii_isalpha) && names_unit(code)))
          refuse(code);
      }
    }
  }

  void require_one_currency() const {
    if (flags_.one_currency || mentions(table_.headings[amounts_.back()], kOneCurrency)) return;
    for (std::size_t at = 0; at < table_.headings.size(); ++at) {
      const bool is_amount = std::ranges::count(amounts_, at) > 0;
      if (!is_amount && !mentions(table_.headings[at], kCurrencies)) continue;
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
    if (unclear.empty() || table_.separator == ",") return '.';
    throw Error("{} may hold thousands or decimals; give --decimal-mark", unclear);
  }

  double value_of(const Row& row, char mark) const {
    if (!std::ranges::all_of(row.cells | std::views::drop(table_.headings.size()),
                             &std::string::empty)) {
      throw Error("line {} has more cells than headings; put quotes round one that holds \"{}\"",
                  row.line, table_.separator);
    }
    double value = unit();
    for (const std::size_t at : amounts_) {
      const std::optional<double> number = Amount{row.at(at)}.value(mark);
      if (!number || (*number < 0 && at != amounts_[0])) {
        throw Error("line {}: {} cannot be \"{}\"; correct it, or give --skip '{}'", row.line,
                    table_.headings[at], row.at(at), table_.words_for(row));
      }
      value *= *number;
    }
    if (side_ == kNone || value == 0) return value;
    const std::string side = absl::AsciiStrToLower(row.at(side_));
    if (is_among(kShorts, side)) return -std::abs(value);
    if (is_among(kLongs, side) && value > 0) return value;
    const std::optional<double> quantity = Amount{row.at(side_)}.value(mark);
    if (is_headed(table_.headings[side_], kQuantities) && quantity &&
        (*quantity < 0 || value > 0)) {
      return std::copysign(value, *quantity);
    }
    throw Error(
        "line {}: \"{}\" is no side for {}; write Long or Short, or give --side-column none",
        row.line, row.at(side_), value);
  }

  /// Whether that cell makes a short of a row whose value is positive.
  bool marks_short(const Row& row, std::size_t at) const {
    if (at == table_.symbol || at == table_.book || std::ranges::count(amounts_, at) > 0)
      return false;
    const std::string cell = absl::AsciiStrToLower(row.at(at));
    const double number = Amount{cell}.value('.').value_or(Amount{cell}.value(',').value_or(0));
    const std::string heading = absl::StrJoin(words_of(table_.headings[at]), "");
    const bool is_of_shorts =
        absl::StrContains(heading, "short") && !absl::StrContains(heading, "term");
    return is_among(kShortWords, cell) ||
           (number < 0 && is_headed(table_.headings[at], kQuantities)) ||
           (is_negative(cell) && is_weight(table_.headings[at])) ||
           (is_of_shorts && (number != 0 || is_among(" y yes true x ", cell)));
  }

  /// Any unused column or remark could mark the shorts, in words that nobody foresaw.
  void require_known_sides() const {
    if (side_ != kNone || !flags_.side_column.empty()) return;
    for (const Row& row : rows_) {
      for (std::size_t at = 0; row.value > 0 && at < table_.headings.size(); ++at) {
        if (!marks_short(row, at)) continue;
        throw Error(
            "line {}: {} is \"{}\", but the value is positive; name the column that marks shorts "
            "with --side-column, or give --side-column none if the values have their signs",
            row.line, table_.headings[at], row.at(at));
      }
    }
    if (mentions(remarks_, kShortWords)) {
      throw Error(
          "a line between the rows speaks of shorts; make their values negative, and give "
          "--side-column none");
    }
    // A negative row of fees, say, does not show that the stocks have their signs.
    const auto is_stock = [this](const Row& row) { return may_be_stock(row.at(table_.symbol)); };
    const bool has_tickers = std::ranges::any_of(rows_, is_stock);
    const auto is_short = [&](const Row& row) {
      return row.value < 0 && (!has_tickers || is_stock(row));
    };
    const std::size_t used = amounts_.size() + (table_.book == kNone ? 1 : 2);
    if ((table_.headings.size() <= used && remarks_.empty() &&
         !mentions(table_.titles, " short shorts ")) ||
        std::ranges::any_of(rows_, is_short)) {
      return;
    }
    throw Error(
        "no stock's value is negative; name the column that marks shorts with --side-column, or "
        "give "
        "--side-column none if all are long");
  }

  /// Whether the row equals the sum of those next to it. With `of_all`, only a first or last row of
  /// a book can, and they must be all the others.
  bool is_sum(std::ptrdiff_t at, bool of_all) const {
    const auto is_in_book = [&](std::ptrdiff_t other) {
      return other >= 0 && other < std::ssize(rows_) &&
             rows_[other].at(table_.book) == rows_[at].at(table_.book);
    };
    for (const std::ptrdiff_t step : {-1, 1}) {
      if (of_all && is_in_book(at - step)) continue;
      double sum = 0;
      const auto most = step < 0 ? at : std::ssize(rows_) - at - 1;
      for (std::ptrdiff_t parts = 1; parts <= (of_all ? most : std::min(most, kLongestSum));
           ++parts) {
        const std::ptrdiff_t other = at + (step * parts);
        if (of_all && !is_in_book(other)) break;
        sum += rows_[other].value;
        if (parts < 2 || (of_all && is_in_book(other + step))) continue;
        if (std::abs(sum - rows_[at].value) < 1e-9 * std::abs(sum)) return true;
      }
    }
    return false;
  }

  void require_position(std::ptrdiff_t at) const {
    const Row& row = rows_[at];
    const std::string symbol = row.at(table_.symbol);
    if (symbol.empty()) throw Error("line {} has no symbol; add it, or give --skip ''", row.line);
    if (is_kept(row)) return;
    const auto refuse = [&](std::string_view what, const std::string& words) {
      throw Error("line {0} may be {1}; give --skip '{2}' or --keep '{2}'", row.line, what, words);
    };
    for (std::size_t cell = 0; cell < table_.headings.size(); ++cell) {
      if (cell != table_.symbol && is_among(kDerivatives, absl::AsciiStrToLower(row.at(cell)))) {
        refuse("an option", table_.words_for(cell, row.at(cell)));
      }
    }
    if (is_among(kDoubtfulTickers, symbol.substr(0, symbol.find(' ')))) {
      refuse("cash or a total", table_.words_for(table_.symbol, symbol));
    }
    if (is_sum(at, looks_like_ticker(symbol) && !is_among(" NET SUM ", symbol))) {
      refuse("the sum of the rows beside it", table_.words_for(row));
    }
  }

  /// A symbol's lots may come with a row that sums them.
  void require_no_repeated_sum() const {
    if (!flags_.add_repeats || flags_.no_totals) return;
    std::map<std::pair<std::string, std::string>, std::pair<double, std::size_t>> holdings;
    for (const Row& row : rows_) {
      auto& [sum, count] = holdings[{row.at(table_.book), row.at(table_.symbol)}];
      sum += row.value;
      ++count;
    }
    for (const Row& row : rows_) {
      const auto [sum, count] = holdings.at({row.at(table_.book), row.at(table_.symbol)});
      if (count < 2 || row.value == 0 || !is_near(row.value, sum - row.value, count, unit()))
        continue;
      throw Error(
          "line {} equals the sum of the other rows of {}; choose rows with --only or --skip, or "
          "give --no-totals if each is a lot",
          row.line, row.at(table_.symbol));
    }
  }

  /// A total that no rows come to shows that some are missing, or that they are misread.
  void require_totals_add_up(char mark) const {
    std::vector<Row> totals;
    std::vector<Row> plain;
    for (Row row : table_.rows) {
      const bool is_total = is_named_total(row);
      // A total of quantities has no price.
      row.value = unit();
      for (const std::size_t at : amounts_) row.value *= Amount{row.at(at)}.value(mark).value_or(0);
      if (side_ != kNone && is_among(kShorts, absl::AsciiStrToLower(row.at(side_)))) {
        row.value = -std::abs(row.value);
      }
      if (row.value == 0 || (is_total && (is_chosen(skipped_, row) || is_kept(row)))) continue;
      (is_total ? totals : plain).push_back(std::move(row));
    }
    for (const Row& total : totals | std::views::reverse | std::views::take(kTotalsChecked)) {
      if (adds_up(total, rows_) || adds_up(total, plain)) continue;
      throw Error(
          "no rows add up to the total on line {}, so the file may be cut off, or its shorts "
          "unmarked; give --skip '{}' to go by the rows",
          total.line, table_.words_for(total));
    }
  }

  /// From the total upwards or downwards, from the top, or in its book.
  bool adds_up(const Row& total, const std::vector<Row>& rows) const {
    std::array<std::vector<double>, 4> runs;
    auto& [above, below, all, own] = runs;
    for (const Row& row : rows) {
      (row.line < total.line ? above : below).push_back(row.value);
      all.push_back(row.value);
      if (row.at(table_.book) == total.at(table_.book)) own.push_back(row.value);
    }
    std::ranges::reverse(above);
    return std::ranges::any_of(runs,
                               [&](const auto& run) { return reaches(total.value, run, unit()); });
  }

  const PositionFlags& flags_;
  const Table table_;
  /// Those that count.
  std::vector<Row> rows_;
  std::vector<Choice> skipped_;
  std::vector<Choice> kept_;
  /// The lines with no amount, and one of them that may give a unit.
  std::string remarks_;
  std::string remark_of_unit_;
  std::size_t side_ = kNone;
  /// The value is a quantity times a price, and the user has not said so.
  bool is_product_assumed_ = false;
  /// The columns whose product is the value.
  std::vector<std::size_t> amounts_;
};

}  // namespace
}  // namespace positions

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
  add_words("--skip", skip, "Leave out the rows of a symbol, a book, COLUMN=TEXT or line=N");
  add_words("--keep", keep, "Count such rows, whatever they look like");
  group.add_flag("--add-repeats", add_repeats, "Add up a symbol's rows in a book");
  group.add_flag("--no-totals", no_totals,
                 "No book or lot is a total of others, even if it equals one");
  group.add_flag("--one-currency", one_currency, "The values are all in one currency");
}

std::map<std::string, PositionValues> read_books(const std::string& path,
                                                 const PositionFlags& flags) {
  return parse_books(read_saved_text(path), path, flags);
}

std::map<std::string, PositionValues> parse_books(const std::string& saved, const std::string& path,
                                                  const PositionFlags& flags) {
  const std::string text =
      absl::StrReplaceAll(saved, {{"\ufeff", ""}, {"\u00a0", " "}, {"\r\n", "\n"}, {"\r", "\n"}});
  try {
    if (!trimmed(text).starts_with('{')) return positions::Reader{text, flags}.books();
    const auto values = risk::parse_book(text).positions;
    if (!values) throw Error("positions is missing");
    return {{"", PositionValues(values->begin(), values->end())}};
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
