#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <string>
#include <vector>

#include "files/blocks.hpp"
#include "files/checks/bar_check.hpp"
#include "files/checks/census.hpp"
#include "files/read/batch.hpp"

namespace comove {

/// One pass over an input. This thread reads and decompresses, and others parse, at most one block
/// each ahead of the caller.
class Scan {
 public:
  Scan(const std::filesystem::path& path, ReadOptions options);

  /// The next block's rows, sorted among themselves and numbered by listing. Empty at the end.
  std::vector<Quote> next();

  /// Of what next() has returned.
  Census& census() { return census_; }
  const Census& census() const { return census_; }
  const ReadReport& report() const { return census_.report(); }

 private:
  void start_parsers();
  void hold_back_ties(Batch& batch, bool ends_file);
  void show_progress(bool done) const;

  ReadOptions options_;
  Census census_;
  BlockReader blocks_;
  std::deque<std::future<std::pair<Block, Batch>>> parsing_;
  std::string spare_buffer_;
  /// In a file that has its newest row first: the last rows of the block before.
  std::vector<Quote> held_;
};

/// Reads until a date such as 13/02/2025 shows whether the input has its days or its months first.
DateOrder find_date_order(const std::filesystem::path& path, const ReadOptions& options);

/// The bar's message with its file and line, and with the column that tells two bars apart if one
/// does. Quotes do not carry their rows, so this reads the input again.
std::string explain(const UnclearBar& bar, const std::filesystem::path& path,
                    const ReadOptions& options);

}  // namespace comove
