#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/quote_source.hpp"
#include "comove/record.pb.h"
#include "market/price_table.hpp"
#include "usual/clock.hpp"
#include "wire/format.hpp"

namespace comove {

/// Throws Error, naming `what`, if this program cannot read that format.
void require_record_format(std::string_view what, std::uint32_t format);

/// The steps of a file or of the generator. No quote is late, and empty windows cost nothing.
class SourceStepper {
 public:
  /// `source` must outlive this.
  SourceStepper(QuoteSource& source, const wire::Settings& settings);

  /// The next version that holds a quote, or nothing at the end.
  std::optional<wire::Step> next();

 private:
  void read_some();

  QuoteSource& source_;
  PriceTable book_;
  usual::Clock clock_;
  SymbolMap numbers_;
  std::span<const Quote> unread_;  ///< The rest of the source's last block.
  std::vector<Quote> renumbered_;
  std::size_t splits_taken_ = 0;
  UnixNanos reached_ = UnixNanos::min();
};

/// Keeps a PriceTable in step with a log: it computes each step afresh from the quotes, cut where
/// the seals cut them. The gateways and replay both use it.
class LogStepper {
 public:
  LogStepper() = default;
  /// Goes on from a checkpoint.
  explicit LogStepper(const wire::BookState& state) : book_(state) {}

  /// Takes every record in order, and returns the step of each seal. Throws Error if the records do
  /// not fit together, or if the quotes do not give the step that was sealed.
  std::optional<wire::Step> apply(const wire::Record& record);

  /// The same for a record whose quotes the caller has unpacked already.
  void apply(const wire::QuotesRecord& record, std::span<const Quote> quotes);

  /// The quotes of the last record that apply() unpacked.
  std::span<const Quote> quotes() const { return quotes_; }

  /// False until the first record, which holds the settings. Until then there is no book.
  bool is_started() const { return book_.has_value(); }
  PriceTable& book() { return *book_; }
  const PriceTable& book() const { return *book_; }

 private:
  void define_symbols(const wire::QuotesRecord& record);
  void add(const wire::QuotesRecord& record, std::span<const Quote> quotes);
  void check_seal(const wire::Record& record);

  std::optional<PriceTable> book_;
  std::vector<Quote> quotes_;
};

}  // namespace comove
