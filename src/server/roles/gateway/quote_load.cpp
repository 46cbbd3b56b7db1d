#include "roles/gateway/quote_load.hpp"

#include <algorithm>

namespace comove {
namespace {

/// The loop is busy at this many quotes in a spell, which is 8 million a second.
constexpr Duration kSpell = 20ms;
constexpr std::size_t kBusyQuotes = 160'000;

}  // namespace

bool QuoteLoad::wants_a_lane(std::size_t quotes) {
  if (const Instant now = env_.now(); now >= spell_from_ + kSpell) {
    last_spell_quotes_ = now < spell_from_ + 2 * kSpell ? spell_quotes_ : 0;
    spell_quotes_ = 0;
    spell_from_ = now;
  }
  spell_quotes_ += quotes;
  const bool is_busy = std::max(spell_quotes_, last_spell_quotes_) >= kBusyQuotes;
  return quotes >= kLargeBatch || (quotes > 0 && is_busy);
}

}  // namespace comove
