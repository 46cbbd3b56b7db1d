#include "files/scan.hpp"

#include <algorithm>

#include "base/cores.hpp"

namespace comove {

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
      return Parsed{std::move(work), std::move(batch)};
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
      order = parse_batch(*block->layout, block->text, options).dates.proven();
    }
    if (order != DateOrder::kUnknown) return order;
  }
  return DateOrder::kUnknown;
}

}  // namespace comove
