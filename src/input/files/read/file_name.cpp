#include "files/read/file_name.hpp"

#include <regex>
#include <set>

#include "base/error.hpp"
#include "files/read/partitions.hpp"

namespace comove {
namespace {

/// std::regex recurses once a character, and an archive's names have no limit.
std::string tail_of(std::string_view file) {
  constexpr std::size_t kMaxBytes = 500;
  return std::string{file.substr(file.size() - std::min(file.size(), kMaxBytes))};
}

const std::string kDate = R"(((?:19|20)\d\d)[-_.]?(0[1-9]|1[0-2])[-_.]?(0[1-9]|[12]\d|3[01]))";
const std::string kLobsterStart = R"((_\d{4}-\d\d-\d\d_\d+_\d+_))";

const std::string kInterval = R"(\d+(?:s|m|min|h|d|w|mo))";

}  // namespace

std::string without_extensions(std::string_view name) {
  static const std::regex kExtensions{
      R"((\.(csv|tsv|psv|txt|dat|json|jsonl|ndjson|parquet|parq|pq|gz|gzip|bz2|xz|zst|zstd|)"
      R"(lz4|snappy|brotli|zip|tar|7z))+$)",
      std::regex::icase};
  return std::regex_replace(tail_of(name), kExtensions, "");
}

std::string symbol_in_name(std::string_view file) {
  static const std::string kMonth = R"((?:19|20)\d\d[-_.]?(?:0[1-9]|1[0-2]))";
  static const std::regex kOnlyDate{kDate + R"((_quote|_trade)?|\d{4}-\d\d)"};
  static const std::regex kPeriod{
      // What vendors put between the symbol and the period goes with the period.
      "(?:[-_](?:" + kInterval +
      "|trades|aggTrades))?(?:"
      // Digits may be part of a symbol, so only a date with dashes can follow it directly.
      R"((?!^)[-_. ]?\d{4}-\d\d-\d\d.*|[-_. ](?:bookTicker|)" +
      kDate + ").*|[-_ ]" + kMonth + R"($|(?:[-_ ](?:19[7-9]|20[0-4])\d)+$)|^)" + kDate +
      "[-_. ]"
      // LEAN's names end with what the file holds.
      "|_(?:(?:tick|second|minute)_(?:quote|trade)|(?:Quote|Trade)_Tick)$"};
  const std::size_t slash = file.rfind('/');
  // A browser numbers a second download of one name.
  static const std::regex kCopyNumber{R"((?!^) ?\(\d{1,2}\)$)"};
  const std::string name =
      std::regex_replace(without_extensions(file.substr(slash + 1)), kCopyNumber, "");
  // Spark, Hive, Dask, DuckDB, Arrow, Polars and others number the pieces of a table, or draw
  // names.
  static const std::regex kPiece{
      R"((?:part|chunk|shard)[-._]?\d+(?:[-._].*)?|data_\d{1,3}|0+|0000[0-9a-f]{4}|0\d{5}_\d(?:[._].*)?|)"
      R"(.*[0-9a-f]{8}(?:-?[0-9a-f]{4}){3}-?[0-9a-f]{12}.*)"};
  if (std::regex_match(name, kPiece)) return "";
  if (slash != file.npos && slash != 0 && std::regex_match(name, kOnlyDate)) {
    return symbol_in_name(tail_of(file.substr(0, slash)));
  }
  const std::string symbol = std::regex_replace(name, kPeriod, "");
  // Of date=2026-03-10, the period was the whole value.
  return is_partition(symbol.ends_with('=') ? symbol + 'X' : symbol) ? "" : symbol;
}

std::string find_in_path(std::string_view file, std::string_view flag,
                         const std::string& pattern) try {
  const std::string path = tail_of(file);
  std::smatch match;
  if (!std::regex_search(path, match, std::regex{pattern}) || match.length(1) == 0) {
    throw Error("{} {} has no group in brackets that matches this path", flag, pattern);
  }
  return match[1];
} catch (const std::regex_error& error) {
  throw Error("{} {} is not a regular expression: {}", flag, pattern, error.what());
}

std::string undated_name(std::string_view file) {
  static const std::regex kAnyDate{kDate};
  return std::regex_replace(without_extensions(file), kAnyDate, "");
}

std::string header_for_name(std::string_view file) {
  static const std::regex kBinanceBars{"(^|/)[A-Z0-9_]+-" + kInterval + R"(-\d{4}-\d\d(-\d\d)?$)"};
  return std::regex_search(without_extensions(file), kBinanceBars)
             ? "open_time,open,high,low,close,volume,close_time,quote_volume,count,"
               "taker_buy_volume,taker_buy_quote_volume,ignore"
             : "";
}

std::optional<std::chrono::sys_days> date_in_name(std::string_view file) {
  static const std::regex kLastDate{R"(^(?:.*\D)?)" + kDate + R"((?!\d))"};
  const std::string name = tail_of(file);
  std::smatch match;
  if (!std::regex_search(name, match, kLastDate)) {
    return std::nullopt;
  }
  const auto date =
      std::chrono::year{std::stoi(match[1])} / std::stoi(match[2]) / std::stoi(match[3]);
  return date.ok() ? std::optional{std::chrono::sys_days{date}} : std::nullopt;
}

bool names_day(std::string_view file) {
  static const std::regex kDay{kDate + R"([^/]*$|(^|/|(date|day|dt)=))" + kDate +
                               R"((_quote|_trade)?(\.[^/]*)?/)"};
  return std::regex_search(tail_of(file), kDay);
}

std::vector<std::string> dates_in_name(std::string_view file) {
  static const std::regex kAnyOrder{
      R"((?:^|\D)((?:19|20)\d\d\D?[01]\d\D?[0-3]\d|[0-3]\d\D?[0-3]\d\D?(?:19|20)\d\d)(?!\d))"};
  const std::string name = tail_of(file);
  std::vector<std::string> dates;
  std::set<std::string> seen;
  for (std::sregex_iterator found{name.begin(), name.end(), kAnyOrder}, end; found != end;
       ++found) {
    std::string digits = found->str(1);
    std::erase_if(digits, [](char c) { return c < '0' || c > '9'; });
    if (seen.insert(std::move(digits)).second) dates.push_back(found->str(1));
  }
  return dates;
}

std::optional<std::string> lobster_book_name(std::string_view file) {
  static const std::regex kMessages{kLobsterStart + R"(message(?=_\d+\.[^/]*$))"};
  const std::string name = tail_of(file);
  if (!std::regex_search(name, kMessages)) {
    return std::nullopt;
  }
  return std::string{file.substr(0, file.size() - name.size())} +
         std::regex_replace(name, kMessages, "$1orderbook");
}

bool is_lobster_book(std::string_view file) {
  static const std::regex kBook{kLobsterStart + R"(orderbook_\d+\.[^/]*$)"};
  return std::regex_search(tail_of(file), kBook);
}

}  // namespace comove
