#include "files/scan.hpp"

#include <algorithm>

#include "base/cores.hpp"
#include "files/bytes/csv.hpp"
#include "files/checks/series_check.hpp"
#include "files/read/columns.hpp"

namespace comove {
namespace {

/// The advice for two rows of one symbol and time: a column of text in which they differ, or else
/// one of whole numbers that is no known field.
std::string tell_apart(const Layout& layout, const Row& first, const Row& second) {
  FoundColumn text;
  FoundColumn number;
  for (std::size_t column = std::min({layout.headings.size(), first.size(), second.size()});
       column-- > 0;) {
    const std::string& heading = layout.headings[column];
    if (first[column] == second[column] || heading.empty() || column == layout.time) continue;
    const bool is_price = !layout.is_wide && column == layout.series[0].bid;
    const bool is_whole = (first[column] + second[column]).find_first_of(".,") == std::string::npos;
    if (!is_number(first[column]) && !is_number(second[column])) text = column;
    if (is_whole && !is_price && !is_known(heading_key(heading))) number = column;
  }
  if (!text && !number) return "";
  const std::size_t column = text ? *text : *number;
  return fmt::format("; the column {} tells them apart, so give {}", shown(layout.headings[column]),
                     advise_on_column(layout, column, first[column]));
}

}  // namespace

Scan::Scan(const std::filesystem::path& path, ReadOptions options)
    : options_(std::move(options)),
      census_(path.string(), options_),
      blocks_(path, options_, census_.report()) {
  if (options_.threads == 0) {
    options_.threads = std::clamp(count_cores(), 1U, 8U);
  }
}

std::vector<Quote> Scan::next() {
  for (start_parsers(); !parsing_.empty(); start_parsers()) {
    auto [block, batch] = parsing_.front().get();
    parsing_.pop_front();
    if ((batch.times.passes.any() || census_.ends_in_first_pass()) && !block.header_lines) {
      batch = parse_batch(*block.layout, block.text, options_, BatchOrder::kByTime,
                          census_.last_time());
    }
    spare_buffer_ = std::move(block.text);
    if (block.header_lines) {
      census_.start_file(*block.layout, *block.header_lines);
    }
    census_.take(*block.layout, batch);
    if (block.layout->newest_first && !options_.in_order) {
      hold_back_ties(batch, block.ends_file);
    }
    show_progress(false);
    if (!batch.quotes.empty()) {
      return std::move(batch.quotes);
    }
  }
  show_progress(true);
  census_.finish();
  return {};
}

void Scan::start_parsers() {
  while (parsing_.size() < options_.threads) {
    auto block = blocks_.next(std::exchange(spare_buffer_, {}));
    if (!block) {
      return;
    }
    const auto parse = [this](Block work) {
      Batch batch = parse_batch(*work.layout, work.text, options_);
      return std::pair{std::move(work), std::move(batch)};
    };
    parsing_.push_back(std::async(std::launch::async, parse, std::move(*block)));
  }
}

/// The rows with one time may lie across two blocks, and the sort would put the first block's
/// first. So the last rows of each block wait, and follow their equals in the next.
void Scan::hold_back_ties(Batch& batch, bool ends_file) {
  std::vector<Quote>& quotes = batch.quotes;
  const bool has_own = !quotes.empty();
  const auto held = quotes.insert(quotes.end(), held_.begin(), held_.end());
  std::ranges::inplace_merge(quotes, held, {}, &Quote::time);
  if (ends_file) {
    held_.clear();
  } else if (has_own) {
    const auto ties = std::ranges::equal_range(quotes, batch.closing, {}, &Quote::time);
    held_.assign(ties.begin(), ties.end());
    quotes.erase(ties.begin(), ties.end());
  } else {
    quotes.clear();
  }
}

void Scan::show_progress(bool done) const {
  if (options_.on_progress) {
    const Input& input = blocks_.input();
    options_.on_progress({census_.report().quotes,
                          std::min(input.bytes_read(), input.bytes_total()), input.bytes_total(),
                          done});
  }
}

DateOrder find_date_order(const std::filesystem::path& path, const ReadOptions& options) {
  ReadReport unused;
  BlockReader blocks{path, options, unused};
  while (const auto block = blocks.next({})) {
    DateOrder order = block->layout->time_style.date_order;
    if (order == DateOrder::kUnknown) {
      order = parse_batch(*block->layout, block->text, options).times.dates.proven();
    }
    if (order != DateOrder::kUnknown) return order;
  }
  return DateOrder::kUnknown;
}

std::string explain(const UnclearBar& bar, const std::filesystem::path& path,
                    const ReadOptions& options) {
  ReadReport unused;
  BlockReader blocks{path, options, unused};
  std::uint64_t lines = 0;
  std::string first_place;
  Row first;
  while (const auto block = blocks.next({})) {
    const Layout& layout = *block->layout;
    const auto holds_bar = [&](const Batch& batch) {
      return std::ranges::any_of(batch.quotes, [&](const Quote& quote) {
        return (quote.time == bar.time || quote.time == bar.other) &&
               batch.listings[index(quote.symbol)].symbol() == bar.symbol;
      });
    };
    const std::string_view text = block->text;
    const Batch batch = parse_batch(layout, text, options);
    lines = block->header_lines.value_or(lines);
    CsvRows rows{holds_bar(batch) ? text : "", layout.separator};
    for (std::size_t from = 0; rows.next(); from = rows.bytes_read()) {
      const Row row = rows.row();
      if (row == first ||
          !holds_bar(parse_batch(layout, text.substr(from, rows.bytes_read() - from), options)))
        continue;
      const std::string place = layout.place(lines + rows.line());
      if (!bar.other) return fmt::format("{}: {}", place, bar.what());
      if (!first.empty()) {
        std::string cause = bar.what();
        cause.insert(cause.rfind(';'),
                     layout.is_wide && !first_place.starts_with(layout.file)
                         ? "; give --price-column if each file holds one instrument"
                         : tell_apart(layout, first, row));
        return fmt::format("{} and {}: {}", first_place, place, cause);
      }
      first = row;
      first_place = place;
    }
    lines += batch.lines;
  }
  return fmt::format("{}: {}", path.string(), bar.what());
}

}  // namespace comove
