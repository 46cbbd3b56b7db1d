#pragma once

#include <map>
#include <optional>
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

  /// A split of that ratio is accounted for, if it is stated within these times.
  struct Settled {
    UnixNanos after;
    UnixNanos until;
    double ratio = 0;
  };

  struct Symbol {
    /// The times of its first and last price in this input, on any venue.
    UnixNanos first = UnixNanos::max();
    UnixNanos last;
    std::vector<SymbolId> listings;
    std::vector<Settled> settled;

    void add_settled(Settled more);
    bool has_settled(UnixNanos time, double ratio) const;
  };

  /// The step from the log's last price to this input's, while no split accounts for it.
  struct Seam {
    /// Of the first new price.
    UnixNanos time;
    /// If the input has the log's last time too, this is between those two prices, and is no move.
    double change = 1;
    bool is_exact = false;
    /// The product of the later splits for which the input is adjusted.
    double adjusted = 1;
  };

  struct Series {
    EarlierPrice last;
    /// The last price of an earlier time than that one's.
    EarlierPrice before_last;
    std::vector<Stretch> stretches;
    /// The price from before this input, until a row follows it.
    std::optional<EarlierPrice> earlier;
    /// This input's last price that is no later than that one.
    EarlierPrice passed;
    std::optional<Seam> seam;
    const StoredSymbol* stored = nullptr;
    Symbol* symbol = nullptr;

    long double scale_at(UnixNanos time) const;
    /// For a split at the first new price. What a stated one leaves of a move may be a later one.
    void take_from_seam(double stated);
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
  void pass_stored(Series& series, const Quote& row, double price, Census& census) const;
  void take_repeat(Series& series, const Quote& row, double price, Census& census);
  /// The ratio of the split that the log has for the change, or 0. Throws UnclearBar if a new price
  /// belies it.
  double logged_ratio(const Series& series, const Change& change, double stated,
                      const Census& census);
  bool is_unstated_jump(const Change& change, const Census& census) const;
  bool can_spoil(const Change& change) const;
  /// Settles the splits that are stated within the change. Returns their ratio, or 0.
  double take_stated(const Series& series, const Change& change, Census& census);
  void take_change(Series& series, const Change& change, Census& census);
  /// The whole ratio between the log's last price and the first new one, or 0.
  static double sequel_ratio(const Series& series, const Change& change, double stated,
                             Census& census);
  std::optional<Seam> seam_of(const Series& series, const Change& change) const;
  /// Throws UnclearBar if the input is adjusted for a split within the change, and the log seems
  /// not to be. `stated` is as from take_stated().
  void check_seam(Series& series, const Change& change, double stated, const Census& census) const;
  UnixNanos as_logged(UnixNanos time, const Census& census);
  void add_split(const std::string& symbol, UnixNanos time, double ratio, Census& census) const;

  /// Sees to it that each split which is stated up to that time is announced, is in the log, or
  /// makes no move there. Throws Error for any other.
  void settle_until(const std::string& name, UnixNanos until, Census& census);
  void settle(const StatedSplit& split, const Symbol& symbol, Census& census);
  void settle_ahead(const StatedSplit& split, const Symbol& symbol, const StoredSymbol& stored,
                    Census& census);
  void settle_passed(const StatedSplit& split, const Symbol& symbol) const;
  void settle_stored(const StatedSplit& split, const Symbol& symbol, const StoredSymbol& stored,
                     Census& census) const;
  /// For a change that the log has too, of prices that are headed as adjusted. The log's need not
  /// be.
  void check_adjusted(const Series& series, const Quote& row, UnixNanos after, double moved,
                      const Census& census) const;
  /// For a change that the log has too. Throws Error if only this input has it adjusted.
  void check_reissue(const Series& series, const StatedSplit& split, UnixNanos after,
                     double moved) const;
  /// True if it may.
  static bool holds_as_move(const StoredMoves& moves, double ratio);

  void check_range(const Series& series, const std::string& symbol) const;

  const ReadOptions& options_;
  std::optional<std::map<std::string, StoredSymbol>> earlier_;
  /// By symbol, the time of the last split that was found.
  std::map<std::string, UnixNanos> found_at_;
  std::map<std::string, Symbol> symbols_;
  std::optional<Duration> bar_delay_;
  /// By listing.
  std::vector<Series> series_;
  std::size_t jumps_ = 0;
  bool is_stream_ = false;
};

}  // namespace comove
