#pragma once

#include <condition_variable>
#include <cstddef>
#include <exception>
#include <map>
#include <mutex>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "cli/growing_lines.hpp"
#include "cli/position_lines.hpp"

namespace comove::cli {

/// Reads trades in a thread of its own, so that it misses none of a file that is emptied while the
/// cluster is down. It keeps only each position's newest value, so a file that is read again from
/// its start takes no position through its old values. It warns of bad lines.
class WaitingTrades {
 public:
  /// As GrowingLines.
  WaitingTrades(std::string path, bool ends);

  /// Waits for trades, and gives them in the order of their lines. Empty once the reading has
  /// ended.
  std::vector<PositionLine> take();

  // These two are for after the end.

  std::size_t left_out() const { return left_out_; }
  /// Throws Error if it ended early, or within a line.
  void require_whole() const;

 private:
  /// By book and symbol: the place among all trades, and the value.
  using Newest = std::map<std::pair<std::string, std::string>, std::pair<std::size_t, double>>;

  void read(const std::stop_token& stop);
  Newest read_some(bool& has_more);
  /// Drops the trades that were taken for the book of this line under another label.
  void withdraw(const PositionLine& line, Newest& newest);

  GrowingLines lines_;
  PositionLineParser parser_;
  std::size_t trades_ = 0;
  std::size_t left_out_ = 0;
  std::exception_ptr failure_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  Newest waiting_;
  bool is_over_ = false;
  std::jthread reader_;
};

}  // namespace comove::cli
