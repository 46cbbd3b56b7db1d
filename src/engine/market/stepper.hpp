#pragma once

#include <optional>
#include <vector>

#include "base/quote_source.hpp"
#include "comove/record.pb.h"
#include "market/price_book.hpp"

namespace comove {

/// The steps of a file or of the generator. No quote is late, and empty windows cost nothing.
class SourceStepper {
 public:
  /// `source` must outlive this.
  SourceStepper(QuoteSource& source, const wire::Settings& settings);

  /// The next version that holds a quote, or nothing at the end.
  std::optional<wire::Step> next();

 private:
  void read_block();

  QuoteSource& source_;
  PriceBook book_;
  UnixNanos reached_ = UnixNanos::min();
};

/// The steps of a log, computed afresh from its quotes and cut where its seals cut them.
class LogStepper {
 public:
  /// Takes every record in order, from the log's first, and returns a step for each seal. Throws
  /// Error if the records do not fit together.
  std::optional<wire::Step> apply(const wire::Record& record);

 private:
  std::optional<PriceBook> book_;
  std::vector<Quote> quotes_;
};

}  // namespace comove
