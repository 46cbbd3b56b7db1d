#pragma once

#include <optional>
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
  /// Takes each start that Archive::records() reports. Returns false if the loss before it leaves
  /// in doubt the names of the quotes that have been given out since the last one.
  bool start(const Archive::RecordsStart& start);

  /// Takes every record in order. The quotes that it gives are valid until the next call.
  std::span<const Quote> take(const wire::Record& record);

  /// The name of a quote of the last record, written as a cell of a CSV file.
  const std::string& cell(const Quote& quote) const { return cells_[index(quote.symbol)]; }

  /// The newest version that was sealed up to the last record.
  Version sealed() const { return sealed_; }

  /// Whether no record has come since a loss. A long loss makes several starts in a row.
  bool is_in_loss() const { return names_ == Names::kInLoss; }

 private:
  /// A gateway finds the table for a start in the middle of the log from the next seal. If entries
  /// are lost before that seal, the names may have changed unseen.
  enum class Names {
    kConfirmed,  ///< The records began at the log's origin, or a seal has followed their start.
    kInLoss,     ///< As kAwaitSeal, after a loss and before any record.
    kAwaitSeal,  ///< No quote has been named from the table yet.
    kUsedEarly,  ///< Quotes have, so no seal may be lost before the next one.
  };

  Names names_ = Names::kConfirmed;
  Version sealed_;
  /// The newest seal that has been taken. If `sealed_` is another, some seal is lost.
  std::optional<Version> last_seal_;
  std::vector<std::string> cells_;  ///< By the log's number for the symbol.
  std::vector<Quote> quotes_;
};

}  // namespace comove
