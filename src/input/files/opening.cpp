#include "files/opening.hpp"

#include <algorithm>
#include <utility>

#include "files/blocks.hpp"

namespace comove {

void Opening::check(const Census& census, bool is_end) {
  if (is_over_) return;
  is_over_ = is_end || text_.size() >= BlockReader::kBlockBytes;
  if (!is_over_ && text_.size() <= checked_ * 3 / 2) return;
  checked_ = text_.size();
  // Many books are crossed before the open, so only swapped sides stop a live line.
  census.check_crossed(0.8);
  check_as_file(is_over_ ? std::exchange(text_, {}) : text_);
}

void Opening::check_as_file(std::string_view text) const {
  const std::string& name = layout_.file;
  const auto header = find_header(name, text, options_);
  if (!header) return;
  const Layout layout = choose_layout(name, false, *header, options_);
  const auto [taken, kept] = std::ranges::mismatch(
      layout_.series, layout.series, {}, &Layout::Series::symbol, &Layout::Series::symbol);
  if (taken != layout_.series.end()) {
    throw Error("{0}: the column {1} holds no prices; give --ignore-column {1}", name,
                shown(taken->symbol));
  }
  NamedFiles{}.add_words(layout);
  const Batch batch = parse_batch(layout, text.substr(header->bytes), options_);
  // Each look is another chance for a few rows to mislead, and more are on their way.
  if (batch.misread && (is_over_ || batch.quotes.size() >= 20 * batch.listings.size())) {
    throw Error("{}:{}: {}", name, header->lines + batch.misread->first, batch.misread->second);
  }
}

}  // namespace comove
