#include "files/checks/mixed_folders.hpp"

#include <algorithm>
#include <tuple>

#include "base/error.hpp"
#include "files/read/columns.hpp"

namespace comove {
namespace {

using Folders = std::vector<Partition>;

Folders without_venues(Folders folders) {
  std::erase_if(folders, [](const Partition& folder) {
    return is_among(heading_key(folder.key), {headings::kVenue});
  });
  return folders;
}

std::string ask_about(const Folders& one, const Folders& another) {
  const auto [own, other] = std::ranges::mismatch(one, another);
  const Partition& folder = own != one.end() ? *own : *other;
  if (folder.key.empty()) {
    return fmt::format("their names differ, so they may be several series; {}", kFolderOrName);
  }
  return fmt::format(
      "their folders differ in {0}, so they may be several series; give --where {1} to read only "
      "one, --venue-column {0} if it says whose quote a row is, or --ignore-column {0} to read "
      "them as one",
      shown(folder.key), shown(folder.key + '=' + folder.value));
}

}  // namespace

void MixedFolders::Span::add(const Span& other) {
  *this = {std::min(first, other.first), std::max(last, other.last), std::min(low, other.low),
           std::max(high, other.high)};
}

/// By over a fiftieth, as in two currencies.
bool MixedFolders::Span::lies_apart_from(const Span& other) const {
  const std::int64_t lesser = std::min(high, other.high);
  return lesser != 0 && std::max(low, other.low) - lesser > lesser / 50;
}

void MixedFolders::add(const Layout& layout, const Batch& batch,
                       std::span<const SymbolId> symbols) {
  // BarCheck sees two bars of one time.
  if (layout.unread_folders.empty() || layout.kind > RowKind::kTickOrBar) return;
  first_files_.try_emplace(layout.unread_folders, layout.file);
  lacks_venues_ |= !layout.venue && layout.series[0].bid != layout.series[0].ask;
  std::vector<Span> own(symbols.size());
  for (const Quote& quote : batch.quotes) {
    Span span{quote.time, quote.time};
    if (quote.bid.nanos > 0) span.low = span.high = quote.bid.nanos;
    own[index(quote.symbol)].add(span);
  }
  auto& spans = spans_[layout.unread_folders];
  for (std::size_t listing = 0; listing < own.size(); ++listing) {
    spans[symbols[listing]].add(own[listing]);
  }
}

void MixedFolders::check(std::span<const std::string> symbols) const {
  struct Part {
    SymbolId symbol;
    Span span;
    const Folders* folders;
  };
  std::vector<Part> all;
  for (const auto& [folders, spans] : spans_) {
    for (const auto& [symbol, span] : spans) all.push_back({symbol, span, &folders});
  }
  std::ranges::stable_sort(all, {}, [](const Part& part) {
    return std::tuple{part.symbol, part.span.first, part.span.last};
  });
  for (auto one = all.begin(); one != all.end(); ++one) {
    for (auto next = one + 1;
         next != all.end() && next->symbol == one->symbol && next->span.first < one->span.last;
         ++next) {
      if (!lacks_venues_ && !one->span.lies_apart_from(next->span) &&
          without_venues(*one->folders) == without_venues(*next->folders)) {
        continue;
      }
      throw Error("{} and {}: both have {} for the same time, and {}",
                  first_files_.at(*one->folders), first_files_.at(*next->folders),
                  shown(symbols[index(one->symbol)]), ask_about(*one->folders, *next->folders));
    }
  }
}

}  // namespace comove
