#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "files/read/batch.hpp"

namespace comove {

/// Files have proved to hold just the quotes of earlier ones, which a new pass can leave out.
class RepeatedFiles : public Error {
 public:
  RepeatedFiles(const std::string& what, ReadOptions::Copies found)
      : Error("{}", what), copies(std::move(found)) {}

  ReadOptions::Copies copies;
};

/// As Batch::hashes. They are the same in whichever file and form a quote comes.
std::vector<std::uint64_t> hash_quotes(const Batch& batch);

/// Finds the files of an input that hold the same quotes in another form or order, as a table's
/// Parquet does beside its CSV. Copies finds those with the same text, before they are parsed.
class SharedQuotes {
 public:
  /// Takes a file's batches, one after another.
  void add(const Layout& layout, const Batch& batch);

  /// Throws RepeatedFiles if a file has exactly the quotes of another.
  void check_copies() const;

  /// Throws Error if two files of ticks have the same ones for a stretch of time, or are named
  /// alike and cover the same time. Bars that repeat are BarCheck's to judge.
  void check_overlaps();

 private:
  static constexpr std::uint64_t kNoLimit = ~std::uint64_t{0};

  enum Form : std::uint8_t { kCsv, kJson, kParquet };

  struct File {
    std::uint64_t number = 0;
    std::string name;
    Form form = kCsv;
    bool has_ticks = false;
    std::uint64_t quotes = 0;
    /// Of all its quotes and splits, in any order.
    std::uint64_t digest = 0;
    UnixNanos first = UnixNanos::max();
    UnixNanos last = UnixNanos::min();
  };

  struct Sample {
    std::uint64_t hash = 0;
    std::size_t file = 0;
    UnixNanos time;
    auto operator<=>(const Sample&) const = default;
  };

  void check_names() const;

  std::vector<File> files_;
  /// The quotes whose hashes are no greater than the limit, which halves whenever they are many.
  /// So a quote is sampled in all its files or in none.
  std::vector<Sample> samples_;
  std::uint64_t limit_ = kNoLimit;
};

}  // namespace comove
