#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "files/checks/census.hpp"

namespace comove {

/// A split that nobody states looks like a crash, and one that is taken out of adjusted prices like
/// a boom. So this follows each symbol's prices in time order, and holds them against the splits of
/// the input's column, of the table and of the log. Prices never make or change a split: where they
/// do not fit, it throws Error. It gives the census the splits that are to be applied.
class SplitCheck {
 public:
  /// `options` must outlive this.
  explicit SplitCheck(const ReadOptions& options);

  /// Whether a stream's bars are checked for jumps that no split explains.
  static bool follows_jumps(const ReadOptions& options);

  /// Takes a row. It passes over one that steps back.
  void take(const Quote& row, Census& census);

  /// Decides on the rows so far, for an input that hands them out before its end.
  void settle(Census& census);

  /// Comes after the last row, and before rescale().
  void finish(Census& census);

  /// Takes the splits out of the prices before them, so that the newest stay as they trade.
  void rescale(std::vector<Quote>& rows) const;

 private:
  struct Stated {
    ShareSplit split;
    /// It is the table's, and not the column's.
    bool is_listed = false;
    bool is_settled = false;
    bool is_applied = false;
  };

  /// All its times are as the log has them.
  struct Symbol {
    std::map<UnixNanos, Stated> stated;
    StoredSymbol stored;
    /// Of its prices in this input, on any venue.
    UnixNanos first = UnixNanos::max();
    UnixNanos last = UnixNanos::min();
    bool is_headed_adjusted = false;
    /// The input goes on from the log's last price, and lacks that one.
    bool lacks_overlap = false;
  };

  /// One listing's prices.
  struct Series {
    Symbol* symbol = nullptr;
    EarlierPrice last;
    EarlierPrice before_last;
    /// Their range, with the stated splits taken out.
    double least = 0;
    double most = 0;
  };

  /// From one price to the next, as the log will see it.
  struct Change {
    Quote row;
    Symbol* symbol;
    EarlierPrice from;
    EarlierPrice to;
    /// It starts from the log's last price.
    bool is_seam = false;
    /// The input's own price for the time of `from`, or 0.
    double own_from = 0;
  };

  /// The splits within some stretch of time.
  struct Between {
    double stated = 1;
    double logged = 1;
    /// Of both, with those that they share counted once.
    double all = 1;
    bool is_listed = false;
    /// The table says that nothing split.
    bool is_move = false;
  };

  static Between between(const Symbol& symbol, UnixNanos after, UnixNanos until);
  double price_of(const Quote& row, const Census& census) const;
  void read_log();
  void take_stated(Census& census);
  void add(ShareSplit split, bool is_listed);

  void learn_kind(const Change& change, Census& census);
  std::optional<PriceKind> kind_of(const Symbol& symbol, const Census& census) const;
  void judge(const Change& change, Census& census);
  /// For adjusted prices: the ratio between the log's shares and the input's.
  double join_adjusted(const Change& change, const Between& splits, Census& census) const;
  void check_ratio(const Change& change, const Between& splits, double ratio,
                   const Census& census) const;
  void check_cut_ratio(const Change& change, double ratio, const Census& census) const;
  bool can_jump(const Change& change, const Census& census) const;
  void report_jump(const Change& change, double ratio, Census& census);
  std::string advise(const Change& change, double price, const Census& census) const;

  /// Gives the census the symbol's splits up to that time, if its prices are as they traded.
  void apply_until(Symbol& symbol, UnixNanos until, Census& census);
  /// Tells of the table's rows with no ratio, and of symbols that the input may spell otherwise.
  void note_unused_rows(Census& census) const;
  void check_range(const Series& series, const std::string& symbol) const;

  const ReadOptions& options_;
  std::map<std::string, Symbol> symbols_;
  /// By listing.
  std::vector<Series> series_;
  /// They wait for the kind of the prices, which a later one may show.
  std::vector<Change> changes_;
  std::set<std::string> unsettled_;
  std::optional<Duration> bar_delay_;
  /// Whether there is a log that could be read, once that has been tried.
  std::optional<bool> knows_log_;
  /// As StoredPrices::start.
  std::optional<UnixNanos> log_start_ = UnixNanos::min();
  /// For prices whose kind nothing has proven.
  std::optional<PriceKind> likely_kind_;
  std::vector<std::uint64_t> lines_without_ratio_;
  std::size_t jumps_ = 0;
};

}  // namespace comove
