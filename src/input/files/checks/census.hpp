#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "files/checks/mixed_folders.hpp"
#include "files/checks/named_files.hpp"
#include "files/checks/shared_quotes.hpp"
#include "files/read/batch.hpp"

namespace comove {

/// A date has two readings, which a later row may yet settle.
class UnclearDate : public Error {
 public:
  using Error::Error;
};

/// What is known of a whole input, from its batches in the order of its rows. It numbers the
/// symbols, writes the report, and throws Error for whatever would otherwise be misread.
class Census {
 public:
  /// `options` must outlive this.
  Census(std::string input, const ReadOptions& options)
      : input_(std::move(input)), options_(options) {}

  /// Comes before a file's batches. Its first row follows `header_lines` lines.
  void start_file(const Layout& layout, std::uint64_t header_lines);

  /// The next batch's first row that is under other headings than the file's, or 0.
  std::uint64_t first_joined_line(const Batch& batch) const;

  /// Counts the batch, and gives its quotes the numbers that their listings have in the input.
  void take(const Layout& layout, Batch& batch);

  /// Throws Error if so many rows have one side alone that the other may be meant as unchanged.
  void check_sides() const;

  /// Throws Error if this share of the file's quotes so far have their bid above their ask.
  void check_crossed(double share) const;

  /// Makes the checks that need the whole input.
  void finish();

  /// In no particular order.
  std::span<const std::string> symbols() const { return symbols_; }
  /// By listing. While no file has_parts(), a listing's number is its symbol's.
  std::span<const SymbolId> symbol_of() const { return symbol_of_; }
  bool has_parts() const { return has_parts_; }
  /// Whether the input is a folder or an archive.
  bool has_members() const { return has_members_; }
  /// Whether the rows need a BarCheck.
  bool has_bars() const { return !ended_file_.empty() || !started_file_.empty() || may_split_; }
  /// What a column of ratios has stated since the last call.
  std::vector<ShareSplit> take_stated_splits() { return std::exchange(stated_, {}); }
  bool has_ratios() const { return has_ratios_; }
  /// As in Layout::Series.
  bool is_usually_adjusted() const { return is_usually_adjusted_; }
  bool is_headed_adjusted(SymbolId listing) const { return kinds_[index(listing)].is_adjusted; }
  /// As QuoteSource::splits().
  std::span<const ShareSplit> splits() const { return found_splits_; }
  void add_split(ShareSplit split) { found_splits_.push_back(std::move(split)); }
  RowKind kind_of(SymbolId listing) const { return kinds_[index(listing)].kind; }
  /// As Layout::may_be_bars.
  bool may_be_bars(SymbolId listing) const { return kinds_[index(listing)].may_be_bars; }
  const std::string& name_of(SymbolId listing) const {
    return symbols_[index(symbol_of_[index(listing)])];
  }

  /// Of the last row, or the epoch.
  UnixNanos last_time() const { return last_local_.value_or(previous_time_); }
  bool ends_in_first_pass() const { return file_.ends_in_first_pass; }

  /// How far every time must move so that no bar counts before it ends.
  Duration bar_delay() const;

  ReadReport& report() { return report_; }
  const ReadReport& report() const { return report_; }

 private:
  struct Health {
    bool has_price = false;
    std::bitset<kPriceFaults> faults;
  };

  struct Kind {
    RowKind kind = RowKind::kQuote;
    bool may_be_bars = false;
    bool is_adjusted = true;
  };

  /// What is judged when a file ends.
  struct File {
    std::string name;
    std::string bid;
    std::string ask;
    std::uint64_t open = 0;
    std::uint64_t crossed = 0;
    /// As in TimeEvidence.
    std::bitset<2> passes;
    bool leaves_first_pass = false;
    bool ends_in_first_pass = false;
    bool saw_24_hours = false;
    /// As in Batch.
    std::string eve;
    std::int64_t intraday_lead = 0;
    /// By listing: its last time that had no zone.
    absl::flat_hash_map<SymbolId, UnixNanos> clocks;
    /// A row of other headings that no data has followed yet. Its line counts from the start.
    std::optional<RowMark> other_headings;
  };

  std::uint64_t find_join(const Batch& batch, std::optional<RowMark>& headings) const;
  void check_file() const;
  void count_skips(const Layout& layout, const Batch& batch);
  void check_zones(const Layout& layout, const Batch& batch);
  void count_times(const Layout& layout, const Batch& batch);
  void check_daily_ids(const Layout& layout, const Batch& batch);
  void count_packed(const Layout& layout, const Batch& batch);
  void check_doubts() const;
  void check_eve() const;
  void check_clocks(const Layout& layout, const Batch& batch, std::span<const SymbolId> ids);
  void renumber(const Layout& layout, Batch& batch);
  void count_bars(const Layout& layout, const Batch& batch, std::span<const SymbolId> ids);
  SymbolId enter(const Batch::Listing& listing);
  std::string place(const Layout& layout, std::uint64_t line) const;

  std::string input_;
  const ReadOptions& options_;
  ReadReport report_;
  std::uint64_t lines_before_ = 0;
  File file_;

  std::vector<std::string> symbols_;
  std::vector<Health> health_;  ///< By symbol.
  std::vector<SymbolId> symbol_of_;
  std::vector<Kind> kinds_;  ///< By listing.
  absl::flat_hash_map<std::string, SymbolId> symbol_ids_;
  absl::flat_hash_map<std::string, SymbolId> listing_ids_;
  NamedFiles named_files_;
  SharedQuotes shared_quotes_;
  MixedFolders mixed_folders_;
  /// The day of the ids that are unique only within one.
  std::optional<std::chrono::sys_days> ids_day_;

  /// By time: the question about a batch whose epoch times may all be packed dates. It is settled
  /// by times near those that can be none, which lie between these two.
  std::map<UnixNanos, std::string> packed_;
  UnixNanos first_epoch_ = UnixNanos::max();
  UnixNanos last_epoch_ = UnixNanos::min();

  UnixNanos previous_time_;
  /// As TimeEvidence::last_local.
  std::optional<UnixNanos> last_local_;
  bool assumed_utc_ = false;
  bool saw_absolute_ = false;
  BarLength bars_;
  BarLength snapshots_;
  /// By listing: the time of its last row in a batch of bars.
  std::vector<std::optional<UnixNanos>> last_bars_;
  bool may_split_ = false;
  bool has_ratios_ = false;
  bool has_plain_prices_ = false;
  bool is_usually_adjusted_ = false;
  std::vector<ShareSplit> stated_;
  std::vector<ShareSplit> found_splits_;
  /// A file of bars that are stamped with their end, and one of other bars, if there is any.
  std::string ended_file_;
  std::string started_file_;
  /// A file whose order of rows matters, which only others can show.
  std::string unordered_file_;
  bool runs_forward_ = false;
  bool has_parts_ = false;
  bool has_members_ = false;
  /// Whether every file is a log's export, whose columns are right however few quotes are usable.
  bool are_exports_ = true;
  std::uint64_t lone_bids_ = 0;
  std::uint64_t lone_asks_ = 0;
};

}  // namespace comove
