#include "replay/stored_quotes.hpp"

#include <algorithm>

#include "base/csv.hpp"
#include "market/quote_codec.hpp"

namespace comove {

void StoredQuotes::start(const Archive::RecordsStart& start) {
  is_in_loss_ = start.is_after_loss;
  sealed_ = start.sealed;
  cells_.clear();
  for (const std::string& symbol : start.symbols) cells_.push_back(csv_cell(symbol));
}

std::span<const Quote> StoredQuotes::take(const wire::Record& record) {
  const wire::QuotesRecord& batch = record.quotes();
  for (int i = 0; i < std::min(batch.new_ids_size(), batch.new_symbols_size()); ++i) {
    if (batch.new_ids(i) >= cells_.size()) cells_.resize(batch.new_ids(i) + 1);
    cells_[batch.new_ids(i)] = csv_cell(batch.new_symbols(i));
  }
  unpack_quotes(batch.packed(), cells_.size(), quotes_);
  if (record.has_seal()) sealed_ = to_version(record.seal().version());
  is_in_loss_ = false;
  return quotes_;
}

}  // namespace comove
