#include "replay/stored_quotes.hpp"

#include <algorithm>

#include "base/csv.hpp"
#include "market/quote_codec.hpp"

namespace comove {

bool StoredQuotes::start(const Archive::RecordsStart& start) {
  const bool are_sure =
      names_ != Names::kUsedEarly || !start.is_after_loss || last_seal_ == sealed_;
  if (start.is_after_loss) {
    names_ = Names::kInLoss;
  } else if (names_ != Names::kUsedEarly) {
    // Damage hides no seal from a gateway, which has read the next one or given no table.
    const bool is_origin = start.is_whole && start.sealed == Version{};
    names_ = is_origin && !start.is_after_damage ? Names::kConfirmed : Names::kAwaitSeal;
  }
  if (names_ == Names::kConfirmed) last_seal_ = start.sealed;
  sealed_ = start.sealed;
  cells_.clear();
  for (const std::string& symbol : start.symbols) cells_.push_back(csv_cell(symbol));
  return are_sure;
}

std::span<const Quote> StoredQuotes::take(const wire::Record& record) {
  const wire::QuotesRecord& batch = record.quotes();
  for (int i = 0; i < std::min(batch.new_ids_size(), batch.new_symbols_size()); ++i) {
    if (batch.new_ids(i) >= cells_.size()) cells_.resize(batch.new_ids(i) + 1);
    cells_[batch.new_ids(i)] = csv_cell(batch.new_symbols(i));
  }
  unpack_quotes(batch.packed(), cells_.size(), quotes_);
  if (record.has_seal()) {
    last_seal_ = sealed_ = to_version(record.seal().version());
    names_ = Names::kConfirmed;
  } else if (names_ == Names::kInLoss || names_ == Names::kAwaitSeal) {
    names_ = quotes_.empty() ? Names::kAwaitSeal : Names::kUsedEarly;
  }
  return quotes_;
}

}  // namespace comove
