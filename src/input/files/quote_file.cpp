#include "files/quote_file.hpp"

#include <optional>

#include "files/market_stages.hpp"
#include "files/scan.hpp"
#include "files/sorter.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

bool can_reread(const fs::path& path) {
  return fs::is_regular_file(path) || fs::is_directory(path);
}

class OrderedFile : public QuoteFile {
 public:
  OrderedFile(const fs::path& path, ReadOptions options) {
    scan_.emplace(path, options);
    if (options.in_order) {
      return;
    }
    sorter_.emplace(std::uint64_t{options.memory_mib} << 20);
    if (load(can_reread(path))) {
      return;
    }
    // Too large to hold, and in order so far. If it stays so, it needs no sorting and no disk.
    sorter_.reset();
    while (scan_->report().steps_back == 0 && !scan_->next().empty()) {
    }
    if (scan_->report().steps_back == 0) {
      checked_ = scan_->report();
      stages_.emplace(scan_->census());
      options.in_order = true;
      options.on_progress = nullptr;
      scan_.emplace(path, options);
    } else {
      scan_.emplace(path, options);
      sorter_.emplace(std::uint64_t{options.memory_mib} << 20);
      load(false);
    }
  }

  std::span<const Quote> next() override {
    do {
      block_ = sorter_ ? sorter_->next() : scan_->next();
      if (block_.empty()) break;
      if (!stages_) stages_.emplace(scan_->census());
      stages_->apply(block_, scan_->census());
    } while (block_.empty());
    return block_;
  }

  std::span<const std::string> symbols() const override {
    return stages_ ? stages_->symbols() : std::span<const std::string>{};
  }
  const ReadReport& report() const override { return checked_ ? *checked_ : scan_->report(); }

 private:
  /// Gives the sorter the whole scan, unless it may give up on a sorted one that overflows memory.
  bool load(bool may_give_up) {
    for (auto quotes = scan_->next(); !quotes.empty(); quotes = scan_->next()) {
      if (may_give_up && sorter_->full() && scan_->report().steps_back == 0) {
        return false;
      }
      sorter_->add(std::move(quotes));
    }
    return true;
  }

  std::optional<Scan> scan_;
  /// Without it, quotes come straight from the scan.
  std::optional<Sorter> sorter_;
  /// The report of the first pass, if there are two.
  std::optional<ReadReport> checked_;
  std::optional<MarketStages> stages_;
  std::vector<Quote> block_;
};

}  // namespace

std::unique_ptr<QuoteFile> open_quote_file(const fs::path& path, const ReadOptions& options) {
  try {
    return std::make_unique<OrderedFile>(path, options);
  } catch (const UnclearDate&) {
    if (!can_reread(path)) throw;
    ReadOptions settled = options;
    settled.date_order = find_date_order(path, options);
    if (settled.date_order == DateOrder::kUnknown) throw;
    return std::make_unique<OrderedFile>(path, settled);
  }
}

}  // namespace comove
