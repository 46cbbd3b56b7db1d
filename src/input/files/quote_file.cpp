#include "files/quote_file.hpp"

#include <algorithm>
#include <fstream>
#include <optional>

#include "files/read/market_stages.hpp"
#include "files/read/sorter.hpp"
#include "files/scan.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

bool can_reread(const fs::path& path) {
  return fs::is_regular_file(path) || fs::is_directory(path);
}

/// Empty for a folder or a pipe.
std::string start_of(const fs::path& path) {
  if (!fs::is_regular_file(path)) return "";
  std::string start(64 << 10, '\0');
  start.resize(
      std::ifstream{path, std::ios::binary}.read(start.data(), std::ssize(start)).gcount());
  return start;
}

class OrderedFile : public QuoteFile {
 public:
  OrderedFile(const fs::path& path, ReadOptions options)
      : path_(path), start_(start_of(path)), options_(std::move(options)) {
    scan_.emplace(path, options_);
    if (options_.starts_at_once()) return;
    if (!load(can_reread(path))) {
      // Too large to hold, and in order so far. If it stays so, it needs no sorting and no disk.
      sorter_.reset();
      while (needs_no_sorter() && !scan_->next().empty()) {
      }
      if (needs_no_sorter()) {
        checked_ = scan_->report();
        checked_symbols_.assign(scan_->census().symbols().begin(), scan_->census().symbols().end());
        stages_.measure_bars(scan_->census());
        options_.in_order = options_.is_checked = true;
        options_.on_progress = nullptr;
        scan_.emplace(path, options_);
        return;
      }
      scan_.emplace(path, options_);
      load(false);
    }
    if (scan_->census().has_bars()) check_bars(path);
  }

  std::span<const Quote> next() override {
    if (has_ended_) return {};
    read_block();
    has_ended_ = block_.empty();
    if (options_.has_sequel && (sorter_ || checked_)) end_between_times();
    return block_;
  }

  std::span<const ShareSplit> splits() const override { return scan_->census().splits(); }
  std::span<const std::string> symbols() const override { return stages_.symbols(); }
  std::span<const std::string> all_symbols() const override {
    return checked_ ? checked_symbols_ : scan_->census().symbols();
  }
  const ReadReport& report() const override { return checked_ ? *checked_ : scan_->report(); }
  std::span<const OpenRow> open_rows() const override { return scan_->report().open_rows; }
  Duration bar_delay() const override { return stages_.bar_delay(); }

 private:
  void read_block() {
    do {
      block_ = sorter_ ? sorter_->next() : scan_->next();
      if (block_.empty()) break;
      hold_back_later_rows();
      if (!sorter_ && scan_->census().has_bars()) bar_check_.apply(block_, scan_->census());
      if (!options_.takes_splits) bar_check_.rescale(block_);
      stages_.apply(block_, scan_->census());
    } while (block_.empty());
    if (block_.empty() && checked_) end_second_pass();
    if (block_.empty() && !sorter_ && scan_->census().has_bars())
      bar_check_.finish(scan_->census());
  }

  /// A bookmark may be stored at a block's end. Only between two times does it hold for the same
  /// rows in another order.
  void end_between_times() {
    block_.insert(block_.begin(), ties_.begin(), ties_.end());
    ties_.clear();
    if (has_ended_ || block_.front().time == block_.back().time) return;
    const auto last = std::ranges::lower_bound(block_, block_.back().time, {}, &Quote::time);
    ties_.assign(last, block_.end());
    block_.erase(last, block_.end());
  }

  /// The rest of an unfinished file would sort before them, so a later reading would not begin with
  /// the quotes of this one.
  void hold_back_later_rows() {
    const ReadReport& report = scan_->report();
    if (!report.unfinished_at) return;
    const UnixNanos end = *report.unfinished_at + (report.files == 1 ? 1ns : 0ns);
    block_.erase(std::ranges::lower_bound(block_, end, {}, &Quote::time), block_.end());
  }

  /// The input may have changed since its first pass. It may only have grown.
  void end_second_pass() {
    const ReadReport& second = scan_->report();
    const bool is_unfinished = second.skipped.contains(Skip::kUnfinished);
    if (second.first != checked_->first || (second.quotes < checked_->quotes && !is_unfinished) ||
        (fs::exists(path_) && !start_of(path_).starts_with(start_))) {
      throw Error("{}: it was cut short or replaced while it was read; run the command again",
                  path_.string());
    }
    checked_->skipped = second.skipped;
  }

  bool needs_no_sorter() { return scan_->report().steps_back == 0 && !scan_->census().has_bars(); }
  std::unique_ptr<Sorter> new_sorter() const {
    return std::make_unique<Sorter>(std::uint64_t{options_.memory_mib} << 20);
  }

  /// Gives a sorter the whole scan, unless it may give up on a sorted one that overflows memory.
  bool load(bool may_give_up) {
    sorter_ = new_sorter();
    for (auto quotes = scan_->next(); !quotes.empty(); quotes = scan_->next()) {
      if (may_give_up && sorter_->full() && needs_no_sorter()) return false;
      sorter_->add(std::move(quotes));
    }
    return true;
  }

  /// Bars can be checked only in time order, so they pass from one sorter into another.
  void check_bars(const fs::path& path) try {
    const std::unique_ptr<Sorter> unchecked = std::exchange(sorter_, new_sorter());
    for (auto rows = unchecked->next(); !rows.empty(); rows = unchecked->next()) {
      bar_check_.apply(rows, scan_->census());
      sorter_->add(std::move(rows));
    }
    bar_check_.finish(scan_->census());
  } catch (const UnclearBar& bar) {
    if (!can_reread(path)) throw;
    throw Error("{}", explain(bar, path, options_));
  }

  fs::path path_;
  std::string start_;
  ReadOptions options_;
  BarCheck bar_check_{options_};
  std::optional<Scan> scan_;
  /// Without it, quotes come straight from the scan.
  std::unique_ptr<Sorter> sorter_;
  /// The report of the first pass, if there are two.
  std::optional<ReadReport> checked_;
  std::vector<std::string> checked_symbols_;
  MarketStages stages_;
  std::vector<Quote> block_;
  /// The quotes of the last block's last time, which start the next.
  std::vector<Quote> ties_;
  bool has_ended_ = false;
};

}  // namespace

std::unique_ptr<QuoteFile> open_quote_file(const fs::path& path, const ReadOptions& options) {
  try {
    return std::make_unique<OrderedFile>(path, options);
  } catch (const UnclearDate&) {
    if (!can_reread(path) || options.date_order != DateOrder::kUnknown) throw;
    ReadOptions settled = options;
    settled.date_order = find_date_order(path, options);
    if (settled.date_order == DateOrder::kUnknown) throw;
    return open_quote_file(path, settled);
  } catch (const RepeatedFiles& repeated) {
    if (!can_reread(path) || !options.copies.empty()) throw;
    ReadOptions settled = options;
    settled.copies = repeated.copies;
    return open_quote_file(path, settled);
  }
}

}  // namespace comove
