#include "files/file_name.hpp"

#include <regex>

namespace comove {
namespace {

/// std::regex recurses once a character, and an archive's names have no limit.
std::string tail_of(std::string_view file) {
  constexpr std::size_t kMaxBytes = 500;
  return std::string{file.substr(file.size() - std::min(file.size(), kMaxBytes))};
}

const std::string kDate = R"(((?:19|20)\d\d)[-_.]?(0[1-9]|1[0-2])[-_.]?(0[1-9]|[12]\d|3[01]))";
const std::string kLobsterStart = R"((_\d{4}-\d\d-\d\d_\d+_\d+_))";

}  // namespace

std::string symbol_in_name(std::string_view file) {
  static const std::regex kExtensions{R"((\.(csv|tsv|psv|txt|dat|gz|bz2|xz|zst|lz4))+$)",
                                      std::regex::icase};
  // Eight digits may be part of a symbol, so only a date with dashes can follow it directly.
  static const std::regex kSuffix{R"((?!^)[-_. ]?\d{4}-\d\d-\d\d.*|[-_. ](bookTicker|)" + kDate +
                                  ").*|^" + kDate + "[-_. ]"};
  const std::string name = tail_of(file.substr(file.rfind('/') + 1));
  return std::regex_replace(std::regex_replace(name, kExtensions, ""), kSuffix, "");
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
