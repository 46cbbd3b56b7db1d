#include "market/stepper.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "market/quote_codec.hpp"

namespace comove {
namespace {

/// The book reads this far ahead of a due seal at most, so that it holds few symbols of the future.
constexpr std::size_t kQuotesAtOnce = 4096;

/// Whether the steps agree in all that a book decides.
bool is_same_market(const wire::Step& a, const wire::Step& b) {
  const auto same_change = [](const auto& x, const auto& y) {
    return x.slot() == y.slot() && x.symbol() == y.symbol();
  };
  return a.previous() == b.previous() && a.quiet() == b.quiet() &&
         std::ranges::equal(a.returns(), b.returns()) &&
         std::ranges::equal(a.new_symbols(), b.new_symbols()) &&
         std::ranges::equal(a.reassigned(), b.reassigned(), same_change) &&
         std::ranges::equal(a.unslotted_symbols(), b.unslotted_symbols()) &&
         std::ranges::equal(a.unslotted_returns(), b.unslotted_returns()) &&
         std::ranges::equal(a.gap_symbols(), b.gap_symbols()) &&
         std::ranges::equal(a.gap_returns(), b.gap_returns()) && a.after_hours() == b.after_hours();
}

}  // namespace

void require_record_format(std::string_view what, std::uint32_t format) {
  if (format == 0) throw Error("the log holds a {} that states no format", what);
  const wire::Formats own = wire::own_formats();
  if (format > own.newest) throw Error("{}", wire::why_unspoken(own, format));
}

SourceStepper::SourceStepper(QuoteSource& source, const wire::Settings& settings)
    : source_(source), book_(settings) {}

std::optional<wire::Step> SourceStepper::next() {
  while (true) {
    const std::optional<Version> version = book_.first_open();
    const bool at_end = reached_ == UnixNanos::max();
    if (version && (at_end || *version <= std::chrono::floor<std::chrono::seconds>(reached_))) {
      wire::Step step = book_.seal(*version);
      clock_.stamp(step, book_.count_quoted());
      clock_.add(step);
      return step;
    }
    if (at_end) return std::nullopt;
    read_some();
  }
}

void SourceStepper::read_some() {
  if (unread_.empty()) unread_ = source_.next();
  for (const ShareSplit& each : source_.splits().subspan(splits_taken_)) {
    const wire::Split split = to_wire(each);
    book_.add(split);
    if (!book_.splits().has(split)) {
      throw Error("{} {}", to_string(split),
                  book_.is_late(split) ? "must be stated before the rows that follow it"
                                       : "is one too many; use adjusted prices");
    }
    ++splits_taken_;
  }
  const std::span<const Quote> quotes = unread_.first(std::min(unread_.size(), kQuotesAtOnce));
  unread_ = unread_.subspan(quotes.size());
  renumbered_.assign(quotes.begin(), quotes.end());
  numbers_.renumber(renumbered_, source_.symbols(), book_.symbols());
  book_.add(renumbered_);
  reached_ = quotes.empty() ? UnixNanos::max() : quotes.back().time;
}

std::optional<wire::Step> LogStepper::apply(const wire::Record& record) {
  require_record_format("record", record.format());
  if (record.has_settings() && !book_) book_.emplace(record.settings());
  if (!book_) throw Error("the log's oldest records are gone, so prices cannot be recomputed");
  if (record.has_settings())
    book_->set_settings(record.settings(), to_version(record.spread_after()));
  if (record.has_split()) book_->add(record.split());
  if (record.has_quotes()) {
    define_symbols(record.quotes());
    unpack_quotes(record.quotes().packed(), book_->symbols().size(), quotes_);
    add(record.quotes(), quotes_);
  }
  if (!record.has_seal()) return std::nullopt;
  check_seal(record);
  return record.seal();
}

void LogStepper::apply(const wire::QuotesRecord& record, std::span<const Quote> quotes) {
  define_symbols(record);
  add(record, quotes);
}

void LogStepper::add(const wire::QuotesRecord& record, std::span<const Quote> quotes) {
  if (record.has_twin()) return book_->add(quotes, record.twin());
  for (const wire::Split& split : record.site().splits()) book_->add(split);
  book_->add(quotes, to_version(record.site().version()));
}

void LogStepper::define_symbols(const wire::QuotesRecord& record) {
  for (int i = 0; i < record.new_symbols_size(); ++i) {
    const SymbolId symbol = book_->symbols().intern(record.new_symbols(i));
    if (i < record.new_ids_size() && record.new_ids(i) != index(symbol)) {
      throw Error("the log numbers the symbol \"{}\" out of order", record.new_symbols(i));
    }
  }
}

void LogStepper::check_seal(const wire::Record& record) {
  const wire::Step& logged = record.seal();
  const Version version = to_version(logged.version());
  const bool is_old = record.format() == 1;
  if (version <= book_->sealed() || version > book_->first_open().value_or(version) ||
      (is_old && book_->trail_from() != Version{})) {
    throw Error("the log seals version {} out of order", logged.version());
  }
  const wire::Step step =
      is_old                 ? book_->seal_format_1(version)
      : record.format() == 2 ? book_->seal_format_2(version, logged.slot_limit())
      : record.format() == 3 ? book_->seal_format_3(version, logged.slot_limit())
                             : book_->seal(version, logged.slot_limit());
  if (!is_same_market(step, logged)) {
    throw Error("the log's quotes do not give the returns sealed as version {}", logged.version());
  }
}

}  // namespace comove
