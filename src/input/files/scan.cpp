#include "files/scan.hpp"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/cores.hpp"
#include "base/error.hpp"
#include "files/csv.hpp"

namespace comove {
namespace {

/// Symbols are text, so "abc" and "ABC." are not "ABC". More often than not, that is a slip.
void note_lookalikes(std::span<const std::string> symbols, ReadReport& report) {
  absl::flat_hash_map<std::string, std::string_view> seen;
  for (const std::string& symbol : symbols) {
    const std::string key =
        absl::AsciiStrToUpper(symbol.substr(0, symbol.find_last_not_of('.') + 1));
    if (const auto [entry, added] = seen.try_emplace(key, symbol); !added) {
      return report.note(fmt::format("some symbols look alike and were kept apart: {} and {}",
                                     shown(entry->second), shown(symbol)));
    }
  }
}

}  // namespace

Scan::Scan(const std::filesystem::path& path, ReadOptions options)
    : name_(path.string()), options_(std::move(options)), blocks_(path, options_, report_) {
  if (options_.threads == 0) {
    options_.threads = std::clamp(count_cores(), 1U, 8U);
  }
}

std::vector<Quote> Scan::next() {
  for (start_parsers(); !parsing_.empty(); start_parsers()) {
    auto [block, batch] = parsing_.front().get();
    parsing_.pop_front();
    spare_buffer_ = std::move(block.text);
    lines_before_ = block.header_lines.value_or(lines_before_);
    account(*block.layout, batch);
    renumber(*block.layout, batch);
    lines_before_ += batch.lines;
    show_progress(false);
    if (!batch.quotes.empty()) {
      return std::move(batch.quotes);
    }
  }
  finish();
  return {};
}

void Scan::start_parsers() {
  while (parsing_.size() < options_.threads) {
    auto block = blocks_.next(std::exchange(spare_buffer_, {}));
    if (!block) {
      return;
    }
    const auto parse = [skip_bad_rows = options_.skip_bad_rows](Block work) {
      Batch batch = parse_batch(*work.layout, work.text, skip_bad_rows);
      return Parsed{std::move(work), std::move(batch)};
    };
    parsing_.push_back(std::async(std::launch::async, parse, std::move(*block)));
  }
}

void Scan::account(const Layout& layout, const Batch& batch) {
  for (std::size_t kind = 0; kind < kSkipKinds; ++kind) {
    const auto [count, line] = batch.skipped[kind];
    const auto why = static_cast<Skip>(kind);
    if (count == 0) {
      continue;
    }
    std::string where = place(layout, line);
    if (why == Skip::kBadRow) {
      where += ": " + batch.bad_row;
      if (!options_.skip_bad_rows) {
        throw Error("{}{}", where, line > 1 || report_.quotes > 0 ? " (or --skip-bad-rows)" : "");
      }
    }
    report_.skip(why, count, where);
  }
  assumed_utc_ |= batch.assumed_utc;
  saw_absolute_ |= batch.saw_absolute;
  if (assumed_utc_ && saw_absolute_) {
    throw Error("{}: some times have a zone and some have none; give --zone for those without",
                layout.file);
  }
  if (assumed_utc_) {
    report_.note("the times have no zone and were read as UTC; give --zone for true versions");
  }
  if (!batch.quotes.empty()) {
    account_for_order(layout, batch);
    report_.quotes += batch.quotes.size();
    report_.unusable += batch.unusable;
    report_.first = std::min(report_.first, batch.quotes.front().time);
    report_.last = std::max(report_.last, batch.quotes.back().time);
  }
}

void Scan::account_for_order(const Layout& layout, const Batch& batch) {
  const bool opens_back = batch.opening < previous_time_;
  previous_time_ = batch.closing;
  report_.steps_back += batch.steps_back.count + (opens_back ? 1 : 0);
  if (options_.in_order && report_.steps_back != 0) {
    throw Error("{}: the time steps back; leave out --in-order to have the file sorted",
                place(layout, opens_back ? batch.opening_line : batch.steps_back.first_line));
  }
}

void Scan::renumber(const Layout& layout, Batch& batch) {
  std::vector<SymbolId> ids;
  ids.reserve(batch.symbols.size());
  for (const std::string& symbol : batch.symbols) {
    const auto [entry, added] = ids_.try_emplace(symbol, static_cast<SymbolId>(symbols_.size()));
    if (added) {
      if (symbols_.size() == kMaxInstruments) {
        throw Error("{}: {} is one symbol more than the limit of {}; see --symbol-column",
                    layout.file, shown(symbol), kMaxInstruments);
      }
      symbols_.push_back(symbol);
    }
    ids.push_back(entry->second);
  }
  for (Quote& quote : batch.quotes) {
    quote.symbol = ids[index(quote.symbol)];
  }
  report_.symbols = symbols_.size();
}

void Scan::finish() {
  show_progress(true);
  note_lookalikes(symbols_, report_);
  if (report_.quotes == 0) {
    std::string summary = to_string(report_);
    summary.pop_back();
    throw Error("{}: holds no quotes: {}", name_, summary);
  }
}

void Scan::show_progress(bool done) const {
  if (options_.on_progress) {
    const Input& input = blocks_.input();
    options_.on_progress({report_.quotes, std::min(input.bytes_read(), input.bytes_total()),
                          input.bytes_total(), done});
  }
}

std::string Scan::place(const Layout& layout, std::uint64_t line) const {
  return fmt::format("{}:{}", layout.file, lines_before_ + line);
}

}  // namespace comove
