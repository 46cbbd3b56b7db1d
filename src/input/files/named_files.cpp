#include "files/named_files.hpp"

#include <algorithm>
#include <vector>

#include "base/error.hpp"
#include "files/csv.hpp"
#include "files/file_name.hpp"

namespace comove {
namespace {

using Span = NamedFiles::Span;

void widen(Span& span, const Span& part) {
  span = {part.file, std::min(span.first, part.first), std::max(span.last, part.last)};
}

/// Sorts the spans, and finds the first that the next one overlaps.
auto find_overlap(std::vector<Span>& spans) {
  std::ranges::sort(spans, {}, &Span::first);
  return std::ranges::adjacent_find(spans,
                                    [](const Span& a, const Span& b) { return b.first < a.last; });
}

constexpr std::string_view kRemedy =
    "say where a path holds the symbol, with --symbol-pattern '([^/]+)\\.[^/]*$' for the whole "
    "name, '([^/_ .-]+)[^/]*$' for its first word, or '([^/]+)/[^/]+$' for the folder";

}  // namespace

void NamedFiles::add(const std::string& file, const std::string& symbol, UnixNanos first,
                     UnixNanos last) {
  widen(spans_[symbol][undated_name(file)], {file, first, last});
}

void NamedFiles::check() const {
  std::map<std::string, std::vector<Span>> by_first_word;
  for (const auto& [symbol, series] : spans_) {
    std::vector<Span> spans;
    Span& whole = by_first_word[symbol.substr(0, symbol.find_first_of("-_ "))].emplace_back();
    for (const auto& [name, span] : series) widen(whole, spans.emplace_back(span));
    if (const auto overlap = find_overlap(spans); overlap != spans.end()) {
      throw Error(
          "{} and {}: both are named for {} and cover the same time, so they may be two "
          "instruments; {}",
          overlap[0].file, overlap[1].file, shown(symbol), kRemedy);
    }
  }
  for (auto& [word, spans] : by_first_word) {
    const auto is_long = [](const Span& span) { return span.first < span.last; };
    if (spans.size() > 1 && std::ranges::all_of(spans, is_long) &&
        find_overlap(spans) == spans.end()) {
      throw Error(
          "{} and {}: one follows the other, so they may be pieces of the one instrument {}; {}",
          spans[0].file, spans[1].file, shown(word), kRemedy);
    }
  }
}

}  // namespace comove
