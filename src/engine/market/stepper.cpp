#include "market/stepper.hpp"

#include "base/error.hpp"
#include "market/quote_codec.hpp"

namespace comove {

SourceStepper::SourceStepper(QuoteSource& source, const wire::Settings& settings)
    : source_(source), book_(settings) {}

std::optional<wire::Step> SourceStepper::next() {
  while (true) {
    const std::optional<Version> version = book_.first_open();
    const bool at_end = reached_ == UnixNanos::max();
    if (version && (at_end || *version <= std::chrono::floor<std::chrono::seconds>(reached_))) {
      return book_.seal(*version);
    }
    if (at_end) return std::nullopt;
    read_block();
  }
}

void SourceStepper::read_block() {
  const std::span<const Quote> quotes = source_.next();
  for (const std::string& name : source_.symbols().subspan(book_.symbols().size())) {
    book_.symbols().intern(name);
  }
  book_.add(quotes);
  reached_ = quotes.empty() ? UnixNanos::max() : quotes.back().time;
}

std::optional<wire::Step> LogStepper::apply(const wire::Record& record) {
  if (record.has_settings() && !book_) book_.emplace(record.settings());
  if (!book_) throw Error("the log's oldest records are gone, so prices cannot be recomputed");
  if (record.has_settings()) book_->set_settings(record.settings());
  if (record.has_quotes()) {
    for (const std::string& name : record.quotes().new_symbols()) book_->symbols().intern(name);
    unpack_quotes(record.quotes().packed(), book_->symbols().size(), quotes_);
    book_->add(quotes_);
  }
  if (!record.has_seal()) return std::nullopt;

  const wire::Step& seal = record.seal();
  const Version version = to_version(seal.version());
  if (version <= book_->sealed() || version > book_->first_open().value_or(version)) {
    throw Error("the log seals version {} out of order", seal.version());
  }
  wire::Step step = book_->seal(version);
  *step.mutable_missing_lines() = seal.missing_lines();
  step.set_sealed_at_ns(seal.sealed_at_ns());
  return step;
}

}  // namespace comove
