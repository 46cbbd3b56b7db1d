#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "base/quote.hpp"
#include "market/quote_survey.hpp"

namespace comove {

/// A batch's quotes, and enough about their times that most batches need not be read for those.
class BatchQuotes {
 public:
  BatchQuotes() = default;
  /// It refers to `quotes`.
  explicit BatchQuotes(std::span<const Quote> quotes)
      : quotes_(quotes), times_(survey_times(quotes)) {}

  /// One that has its own copy of the quotes, or shares this one's. Any thread may read it.
  BatchQuotes held() const;

  std::span<const Quote> quotes() const { return quotes_; }
  std::size_t size() const { return quotes_.size(); }
  bool empty() const { return quotes_.empty(); }

  UnixNanos oldest() const { return times_.oldest; }
  UnixNanos newest() const { return times_.newest; }
  /// The most that a quote is later than the one before it.
  Duration longest_jump() const { return times_.longest_jump; }

 private:
  std::shared_ptr<const void> copy_;
  std::span<const Quote> quotes_;
  QuoteTimes times_;
};

}  // namespace comove
