#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/quote.hpp"
#include "base/scratch_file.hpp"

namespace comove {

/// A stable external merge sort by time. What does not fit in memory goes to one unnamed file in
/// the temporary folder, 32 bytes a quote, which the kernel frees however the process ends.
class Sorter {
 public:
  explicit Sorter(std::uint64_t memory_bytes);
  Sorter(const Sorter&) = delete;
  Sorter& operator=(const Sorter&) = delete;
  ~Sorter();

  /// Takes quotes that are sorted among themselves. Throws Error if the disk fails or fills.
  void add(std::vector<Quote> quotes);

  /// Whether the next add() will write to disk.
  bool full() const { return held_bytes_ > memory_bytes_; }

  /// After the last add(): the next quotes in order. Empty at the end.
  std::vector<Quote> next();

 private:
  class Merge;

  /// Sorted quotes: some in memory, and then those from `offset` to `end` in the spill file.
  struct Run {
    std::vector<Quote> quotes;
    std::size_t taken = 0;
    std::uint64_t offset = 0;
    std::uint64_t end = 0;
  };

  void spill();

  std::uint64_t memory_bytes_;
  std::uint64_t held_bytes_ = 0;
  std::vector<Run> held_;
  std::vector<Run> spilled_;
  std::unique_ptr<ScratchFile> file_;
  std::unique_ptr<Merge> merge_;
};

}  // namespace comove
