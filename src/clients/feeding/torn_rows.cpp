#include "feeding/torn_rows.hpp"

#include <algorithm>

namespace comove::feeding {
namespace {

/// A time that has lost its end was at most this much earlier.
constexpr Duration kMostCut = 1min;
/// Beyond these the source is taken for an edited one.
constexpr std::size_t kMaxCandidates = 1 << 16;
constexpr std::size_t kMaxTries = 1 << 24;

bool may_have_been(UnixNanos whole, UnixNanos torn) {
  return torn <= whole && whole < torn + kMostCut;
}

/// Only a row's last cell can have been cut.
bool may_complete(const OpenQuote& whole, const OpenQuote& torn) {
  const bool has_symbol = whole.symbol == torn.symbol;
  const bool has_prices = whole.prices == torn.prices;
  if (whole.time == torn.time) return has_symbol != has_prices;
  return has_symbol && has_prices && may_have_been(whole.time, torn.time);
}

}  // namespace

TornRows::TornRows(const Bookmark& stored) : stored_(stored), gone_(stored.open) {}

bool TornRows::concerns(UnixNanos time) const {
  return std::ranges::any_of(gone_,
                             [&](const OpenQuote& row) { return may_have_been(time, row.time); });
}

void TornRows::see(const OpenQuote& description, const Quote& quote) {
  const bool is_covered = description.place < stored_.quotes;
  const auto completes = [&](const OpenQuote& row) { return may_complete(description, row); };
  if (const auto row = std::ranges::find(gone_, description.whole, &OpenQuote::whole);
      row != gone_.end()) {
    was_displaced_ |= !is_covered;
    gone_.erase(row);
  } else if (is_covered && candidates_.size() < kMaxCandidates &&
             std::ranges::any_of(gone_, completes)) {
    candidates_.push_back({description, quote});
  }
}

std::optional<PlacedQuotes> TornRows::completions(const Bookmark& passed) {
  PlacedQuotes chosen;
  if (gone_.empty() || was_displaced_ || passed.quotes != stored_.quotes ||
      !choose(0, passed.loose_digest - stored_.loose_digest, chosen)) {
    return std::nullopt;
  }
  return chosen;
}

/// `excess` is what this row and the later ones must account for.
bool TornRows::choose(std::size_t row, std::uint64_t excess, PlacedQuotes& chosen) {
  if (row == gone_.size()) return excess == 0;
  const OpenQuote& torn = gone_[row];
  for (const auto& [whole, quote] : candidates_) {
    if (++tries_ > kMaxTries) return false;
    // A row that has moved has given other quotes the places that are owed.
    const bool keeps_places = whole.place == torn.place || stored_.unstored.places.empty();
    if (!keeps_places || !may_complete(whole, torn) || !chosen.emplace(whole.place, quote).second) {
      continue;
    }
    if (choose(row + 1, excess - (whole.whole - torn.whole), chosen)) return true;
    chosen.erase(whole.place);
  }
  return false;
}

}  // namespace comove::feeding
