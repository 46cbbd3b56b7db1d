#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "files/census.hpp"

namespace comove {

/// Follows each symbol's prices in time order, and finds its splits: the jumps of bars, and the
/// changes that a column of ratios explains. It gives them to the census, or throws UnclearBar
/// unless the options say what to do.
class JumpCheck {
 public:
  /// `options` must outlive this.
  explicit JumpCheck(const ReadOptions& options) : options_(options) {}

  /// Whether a stream's bars are checked for jumps that no ratio explains.
  static bool follows_jumps(const ReadOptions& options);

  /// Takes a row, and notes any jump in the census's report. `since` is its time, or that of the
  /// first row that it replaces.
  void take(const Quote& row, UnixNanos since, Census& census);

  /// For a stream's row, in place of take(). It passes over a quote that steps back.
  void take_next(const Batch& row, Census& census);

  /// Comes after the last row, and before rescale().
  void finish(Census& census);

  /// Takes the splits out of the prices before them, so that the newest stay as they trade.
  void rescale(std::vector<Quote>& rows) const;

 private:
  /// A listing's prices between two splits.
  struct Stretch {
    UnixNanos from = UnixNanos::min();
    /// What the split at its start does to earlier prices.
    long double factor = 1;
    double least = 0;
    double most = 0;
  };

  struct Series {
    EarlierPrice last;
    /// The last price of an earlier time than that one's.
    EarlierPrice before_last;
    std::vector<Stretch> stretches;
    /// The price from before this input, until a row follows it.
    std::optional<EarlierPrice> earlier;
    const StoredSymbol* stored = nullptr;
    /// The time of its first price in this input.
    UnixNanos first = UnixNanos::max();

    long double scale_at(UnixNanos time) const;
  };

  /// A change of price, from `from` to the row's.
  struct Change {
    const Quote& row;
    UnixNanos since;
    EarlierPrice from;
    double price;
    /// It starts from the price before this input.
    bool is_sequel;
  };

  double price_of(const Quote& row, const Census& census) const;
  Series& series_of(const Quote& row, double price, Census& census);
  void load_earlier();
  void take_repeat(Series& series, const Quote& row, double price, Census& census);
  void check_late_split(const StatedSplit& split, Census& census) const;
  /// Whether the log has a split for the change. Throws UnclearBar if a new price belies it.
  bool is_logged(const Series& series, const Change& change, double stated, const Census& census);
  bool is_unstated_jump(const Change& change, const Census& census) const;
  bool can_spoil(const Change& change) const;
  void take_change(Series& series, const Change& change, Census& census);
  UnixNanos as_logged(UnixNanos time, const Census& census);
  void add_split(const std::string& symbol, UnixNanos time, double ratio, Census& census) const;
  void take_trailing_splits(Census& census);
  void check_range(const Series& series, const std::string& symbol) const;

  const ReadOptions& options_;
  std::optional<std::map<std::string, StoredSymbol>> earlier_;
  /// By symbol, the time of the last split that was found.
  std::map<std::string, UnixNanos> found_at_;
  /// The symbols of which the input has had a price, on any venue.
  std::set<std::string> priced_;
  std::optional<Duration> bar_delay_;
  /// By listing.
  std::vector<Series> series_;
  std::size_t jumps_ = 0;
  bool is_stream_ = false;
};

}  // namespace comove
