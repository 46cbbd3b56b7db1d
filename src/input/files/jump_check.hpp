#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "files/census.hpp"

namespace comove {

/// Whether a price has changed by about `ratio`, which is over 1, in either direction.
bool follows_split(double from, double to, double ratio);

/// The cause and remedies for a price that follows the split which its row states.
std::string describe_split(std::string_view symbol);

/// Follows each symbol's prices in time order, and finds its splits: the jumps of bars, and the
/// changes that a column of ratios explains. It gives them to the census, or throws UnclearBar
/// unless the options say what to do.
class JumpCheck {
 public:
  /// `options` must outlive this.
  explicit JumpCheck(const ReadOptions& options) : options_(options) {}

  /// Takes a row with its price, and notes any jump in the census's report.
  void take(const Quote& row, double price, Census& census);

  /// For a stream, in place of take(). It passes over a row that steps back.
  void take_next(const Quote& row, Census& census);

  /// Comes after the last row, and before rescale().
  void finish(Census& census) const;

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
    std::vector<Stretch> stretches;
    /// The price from before this input, until a row follows it.
    std::optional<EarlierPrice> earlier;

    long double scale_at(UnixNanos time) const;
  };

  Series& series_of(const Quote& row, double price, const Census& census);
  bool can_spoil(const EarlierPrice& from, const Quote& row, double price) const;
  void take_jump(Series& series, const Quote& row, double price, bool is_sequel, Census& census);
  long double take_split(const Quote& row, double change, double ratio, Census& census) const;
  void check_range(const Series& series, const std::string& symbol) const;

  const ReadOptions& options_;
  std::map<std::string, EarlierPrice> earlier_;
  /// By listing.
  std::vector<Series> series_;
  std::size_t jumps_ = 0;
  bool is_stream_ = false;
};

}  // namespace comove
