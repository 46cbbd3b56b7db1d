#include "files/lists/pasted_lines.hpp"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <regex>
#include <utility>

#include "base/error.hpp"
#include "files/lists/cell_looks.hpp"
#include "files/lists/loose_csv.hpp"

namespace comove {
namespace {

/// Far more than a view takes, and few enough to read in a moment.
constexpr std::size_t kMaxRows = 30'000;
constexpr std::size_t kMaxCells = 500'000;

std::size_t prefix_size(std::string_view text, const std::regex& form) {
  const std::string start{text.substr(0, 40)};
  std::smatch found;
  return std::regex_search(start, found, form, std::regex_constants::match_continuous)
             ? found.length()
             : 0;
}

}  // namespace

Row pasted_lines(std::string_view given) {
  const std::string plain = absl::StrReplaceAll(std::string{given}, {{"\ufeff", ""},
                                                                     {"\u200b", ""},
                                                                     {"\u00a0", " "},
                                                                     {"“", "\""},
                                                                     {"”", "\""},
                                                                     {"‘", "'"},
                                                                     {"’", "'"},
                                                                     {"\r\n", "\n"},
                                                                     {"\r", "\n"}});
  std::string_view text = trimmed(plain);
  // As in x <- c("A") or Index(['A'], dtype='object').
  static const std::regex code{R"((\w+ *(=|<-) *)?(c(?=\()|([\w.]+\()?(?=\[)))"};
  if (const std::size_t size = prefix_size(text, code); size != 0) {
    text.remove_prefix(size);
    if (const std::size_t end = text.find(']'); end != text.npos) text = text.substr(0, end + 1);
  }
  if (text.find_first_of("[({") == 0 && text.find_first_of("])}") == text.size() - 1) {
    text = text.substr(1, text.size() - 2);
  }
  if (const std::size_t colon = text.find(':');
      colon < text.size() && heading_of(text.substr(0, colon)) > Heading::kForeign) {
    text.remove_prefix(colon + 1);
  }
  const auto ends_cell = [](char each) { return kSeparators.find(each) != kSeparators.npos; };
  if (std::cmp_greater(std::ranges::count(text, '\n'), kMaxRows) ||
      std::cmp_greater(std::ranges::count_if(text, ends_cell), kMaxCells)) {
    throw Error("a list has at most {} lines and {} cells", kMaxRows, kMaxCells);
  }
  Row lines = rows_of(std::string{text});
  for (std::string& line : lines) {
    // A bullet, or the place that R prints.
    static const std::regex mark{R"( *(-|\*|•|[0-9]+[.)]|\[[0-9]+\]) +(?=[^,;|\t]))"};
    line.erase(0, prefix_size(line, mark));
  }
  // pandas gives the length of a series only if it has left out its middle.
  static const std::regex cut{R"((Name: .*, )?Length: [0-9]+, dtype: )"};
  if (!lines.empty() && lines.back().size() < 200 && std::regex_search(lines.back(), cut)) {
    throw Error("pandas has printed only a part of this list; give its .tolist() instead");
  }
  std::erase_if(lines, [](const std::string& line) {
    return line.find_first_not_of(",;\t| \"-:") == std::string::npos || line.starts_with("# ") ||
           line.starts_with("```") || line.starts_with("sep=") ||
           line.find("dtype: ") != std::string::npos;
  });
  return lines;
}

}  // namespace comove
