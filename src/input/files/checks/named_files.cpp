#include "files/checks/named_files.hpp"

#include <algorithm>
#include <vector>

#include "base/error.hpp"
#include "files/bytes/csv.hpp"
#include "files/read/file_name.hpp"

namespace comove {
namespace {

using Span = NamedFiles::Span;

void widen(Span& span, const Span& part) {
  span = {part.file, std::min(span.first, part.first), std::max(span.last, part.last), part.is_wide,
          part.is_guessed};
}

/// Sorts the spans, and finds the first that the next one overlaps.
auto find_overlap(std::vector<Span>& spans) {
  std::ranges::sort(spans, {}, &Span::first);
  return std::ranges::adjacent_find(spans,
                                    [](const Span& a, const Span& b) { return b.first < a.last; });
}

/// A pattern for the first part of the path in which two files differ.
std::string pattern_between(const std::string& a, const std::string& b) {
  const auto depth = std::count(std::ranges::mismatch(a, b).in1, a.end(), '/');
  return depth == 0   ? R"(([^/]+)\.[^/]*$)"
         : depth == 1 ? "([^/]+)/[^/]+$"
                      : fmt::format("([^/]+)(/[^/]+){{{}}}$", depth);
}

}  // namespace

void NamedFiles::add_words(const Layout& layout) {
  for (const Layout::Words& words : layout.words) {
    for (const std::string& word : words.seen) users_[word].insert(layout.series[0].symbol);
    if (words.seen.size() > 1) changing_.emplace_back(layout.file, words);
  }
  if (!layout.is_member) check_words(false);
}

/// The prices of a short file, or of like instruments, cannot show that words are symbols. So a
/// name is believed only beside other names for the same time, whose rows use such words too.
void NamedFiles::check_words(bool names_overlap) const {
  const auto is_shared = [&](const std::string& word) { return users_.at(word).size() > 1; };
  for (const auto& [file, words] : changing_) {
    if (names_overlap && (!words.mingle || std::ranges::any_of(words.seen, is_shared))) continue;
    throw Error(
        "{0}: found no symbol column, and the words in the column {1} change; give --symbol-column "
        "{1} if they are the symbols, --venue-column {1} if they say whose quote a row is, or "
        "--ignore-column {1} if a file holds one symbol",
        file, shown(words.heading));
  }
}

void NamedFiles::add(const Layout& layout, bool by_pattern, UnixNanos first, UnixNanos last) {
  if (by_pattern && layout.has_parts()) return;
  const std::string& file = layout.file;
  widen(spans_[layout.series[0].symbol]
              [undated_name(by_pattern ? file.substr(0, file.rfind('/')) : file)],
        {file, first, last, layout.is_wide, !by_pattern && !layout.is_wide});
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
          "instruments; give {}",
          overlap[0].file, overlap[1].file, shown(symbol),
          overlap->is_wide
              ? "--price-column if each file holds one"
              : fmt::format("--symbol-pattern '{}' to name each by where their paths differ",
                            pattern_between(overlap[0].file, overlap[1].file)));
    }
  }
  std::vector<Span> all;
  for (auto& [word, spans] : by_first_word) {
    all.insert(all.end(), spans.begin(), spans.end());
    const auto is_long = [](const Span& span) { return span.is_guessed && span.first < span.last; };
    if (spans.size() > 1 && std::ranges::all_of(spans, is_long) &&
        find_overlap(spans) == spans.end()) {
      throw Error(
          "{} and {}: one follows the other, so they may be pieces of the one instrument {}; give "
          "--symbol-pattern '([^/_ .-]+)[^/]*$' to join them, or '([^/]+)\\.[^/]*$' to keep them "
          "apart",
          spans[0].file, spans[1].file, shown(word));
    }
  }
  check_words(find_overlap(all) != all.end());
}

}  // namespace comove
