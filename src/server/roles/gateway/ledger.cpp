#include "roles/gateway/ledger.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "market/quote_codec.hpp"
#include "wire/settings.hpp"

namespace comove {
namespace {

void require_format(std::string_view what, std::uint32_t format) {
  if (format != kRecordFormat) {
    throw Error("the log holds a {} of format {}, but this program reads format {}: upgrade it",
                what, format, kRecordFormat);
  }
}

}  // namespace

Ledger::Ledger(std::string_view checkpoint) {
  wire::LedgerState state;
  invariant(state.ParseFromArray(checkpoint.data(), checkpoint.size()), "a checkpoint parses");
  require_format("checkpoint", state.format());
  book_.emplace(state.book());
  lines_ = Lines(state);
  for (const wire::Result& result : state.results()) results_[result.view()] = result;
  settings_serial_ = state.settings_serial();
  gaps_ = GapBook{state.gaps()};
}

std::string Ledger::checkpoint() const {
  wire::LedgerState state;
  state.set_format(kRecordFormat);
  *state.mutable_book() = book_->save();
  lines_.save(state);
  for (const auto& [view, result] : results_) *state.add_results() = result;
  state.set_settings_serial(settings_serial_);
  *state.mutable_gaps() = gaps_.state();
  return state.SerializeAsString();
}

void Ledger::apply(const wire::Record& record) {
  require_format("record", record.format());
  invariant(is_started() || record.has_settings(), "the log starts with its settings");
  switch (record.kind_case()) {
    case wire::Record::kSettings:
      return set_settings(record.settings());
    case wire::Record::kRun:
      return lines_.start_run(record.run(), settings());
    case wire::Record::kQuotes:
      unpack_quotes(record.quotes().packed(),
                    book_->symbols().size() + record.quotes().new_symbols_size(), unpacked_);
      return apply(record.quotes(), unpacked_);
    case wire::Record::kSeal:
      return replay_seal(record.seal());
    case wire::Record::kResult:
      results_[record.result().view()] = record.result();
      return;
    case wire::Record::KIND_NOT_SET:
      invariant(false, "a record has a kind");
  }
}

void Ledger::apply(const wire::QuotesRecord& record, std::span<const Quote> quotes) {
  for (const std::string& symbol : record.new_symbols()) intern(symbol);
  book_->add(quotes);
  lines_.take(record, quotes, book_->sealed(), settings());
}

wire::Step Ledger::seal(Version version, std::span<const std::string> missing_lines,
                        UnixNanos sealed_at) {
  wire::Step step = book_->seal(version);
  gaps_.add(step);
  step.mutable_missing_lines()->Add(missing_lines.begin(), missing_lines.end());
  step.set_sealed_at_ns(count(sealed_at));
  lines_.seal(step);
  return step;
}

void Ledger::replay_seal(const wire::Step& logged) {
  const std::vector<std::string> missing(logged.missing_lines().begin(),
                                         logged.missing_lines().end());
  const wire::Step step =
      seal(to_version(logged.version()), missing, to_time(logged.sealed_at_ns()));
  invariant(step.previous() == logged.previous() && step.quiet() == logged.quiet() &&
                std::ranges::equal(step.returns(), logged.returns()) &&
                std::ranges::equal(step.new_symbols(), logged.new_symbols()),
            "every replica computes the step that the leader logged");
}

void Ledger::set_settings(const wire::Settings& settings) {
  if (book_) {
    book_->set_settings(settings);
  } else {
    book_.emplace(settings);
  }
  ++settings_serial_;
  lines_.declare(settings);
}

wire::Head Ledger::head() const {
  wire::Head head;
  head.set_version(count(book_->sealed()));
  *head.mutable_settings() = settings();
  head.set_settings_serial(settings_serial_);
  return head;
}

Version Ledger::last_result(std::string_view view) const {
  const auto found = results_.find(view);
  return to_version(found == results_.end() ? 0 : found->second.version());
}

}  // namespace comove
