#include "files/checks/mixed_folders.hpp"

#include <algorithm>
#include <tuple>

#include "base/error.hpp"

namespace comove {

void MixedFolders::add(const Layout& layout, const Batch& batch,
                       std::span<const SymbolId> symbols) {
  // BarCheck sees two bars of one time.
  if (layout.unread_folders.empty() || layout.kind > RowKind::kTickOrBar) return;
  first_files_.try_emplace(layout.unread_folders, layout.file);
  std::vector<Span> own(symbols.size());
  for (const Quote& quote : batch.quotes) {
    Span& span = own[index(quote.symbol)];
    span = {std::min(span.first, quote.time), std::max(span.last, quote.time)};
  }
  auto& spans = spans_[layout.unread_folders];
  for (std::size_t listing = 0; listing < own.size(); ++listing) {
    Span& span = spans[symbols[listing]];
    span = {std::min(span.first, own[listing].first), std::max(span.last, own[listing].last)};
  }
}

void MixedFolders::check(std::span<const std::string> symbols) const {
  using Folders = std::vector<Partition>;
  std::vector<std::tuple<SymbolId, UnixNanos, UnixNanos, const Folders*>> all;
  for (const auto& [folders, spans] : spans_) {
    for (const auto& [symbol, span] : spans)
      all.emplace_back(symbol, span.first, span.last, &folders);
  }
  std::ranges::sort(all);
  for (std::size_t i = 1; i < all.size(); ++i) {
    const auto [symbol, first, last, folders] = all[i - 1];
    const auto [next_symbol, next_first, next_last, others] = all[i];
    if (symbol != next_symbol || next_first >= last) continue;
    const auto [own, other] = std::ranges::mismatch(*folders, *others);
    const Partition& folder = own != folders->end() ? *own : *other;
    throw Error(
        "{} and {}: both have {} for the same time, and their folders differ in {}, so they may be "
        "several series; give --where {} to read only one, --venue-column {} if it says whose "
        "quote a row is, or --ignore-column {} to read them as one",
        first_files_.at(*folders), first_files_.at(*others), shown(symbols[index(symbol)]),
        shown(folder.key), shown(folder.key + '=' + folder.value), shown(folder.key),
        shown(folder.key));
  }
}

}  // namespace comove
