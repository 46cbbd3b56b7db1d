#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "market/open_windows.hpp"
#include "quorum.pb.h"

namespace comove::quorum {

/// What one line adds to one version.
struct Part {
  /// The last of each symbol, which is numbered as in the line.
  std::vector<Quote> quotes;
  std::vector<std::string> new_symbols;
  /// In all of the line's batches up to the cut.
  std::uint64_t total_quotes = 0;
};

/// Reduces a line's batches to a Part for each version. It works ahead, on the guess that the cut
/// will be at the batch that passes the version, and starts again if the cut falls short of that.
class Fold {
 public:
  /// `batches` are the line's, from the first, and outlive this.
  Fold(const std::deque<Batch>& batches, Version first);

  void work_ahead();

  /// Ends the next version with batch number `through`, which must be there.
  Part cut(std::uint64_t through);

 private:
  struct State {
    OpenWindows windows;
    std::uint64_t batches = 0;
    std::uint64_t quotes = 0;
    std::size_t symbols = 0;
  };

  void add_next();

  const std::deque<Batch>& batches_;
  wire::Settings settings_;
  Version version_;
  State at_cut_;
  State ahead_;
  std::vector<Quote> unpacked_;
};

}  // namespace comove::quorum
