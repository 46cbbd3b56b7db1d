#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/quote.hpp"
#include "client/archive.hpp"
#include "comove/record.pb.h"

namespace comove {

/// Unpacks and names the quotes of a log's records. Unlike a LogStepper it needs no prices, so it
/// can start in the middle of the log, and go on after entries that are lost.
class StoredQuotes {
 public:
  /// Takes each start that SureRecords passes on.
  void start(const Archive::RecordsStart& start);

  /// Takes every record in order. The quotes that it gives are valid until the next call.
  std::span<const Quote> take(const wire::Record& record);

  /// The name of a quote of the last record, written as a cell of a CSV file.
  const std::string& cell(const Quote& quote) const { return cells_[index(quote.symbol)]; }

  /// The newest version that was sealed up to the last record.
  Version sealed() const { return sealed_; }

  /// Whether no record has come since a loss. A long loss makes several starts in a row.
  bool is_in_loss() const { return is_in_loss_; }

 private:
  bool is_in_loss_ = false;
  Version sealed_;
  std::vector<std::string> cells_;  ///< By the log's number for the symbol.
  std::vector<Quote> quotes_;
};

}  // namespace comove
