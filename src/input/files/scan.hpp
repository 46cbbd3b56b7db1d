#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <filesystem>
#include <future>
#include <string>
#include <vector>

#include "files/batch.hpp"
#include "files/blocks.hpp"

namespace comove {

/// One pass over an input. This thread reads and decompresses, and others parse, at most one block
/// each ahead of the caller.
class Scan {
 public:
  Scan(const std::filesystem::path& path, ReadOptions options);

  /// The next block's quotes, sorted among themselves. Empty at the end.
  std::vector<Quote> next();

  /// In no particular order.
  const std::vector<std::string>& symbols() const { return symbols_; }

  /// Of what next() has returned.
  const ReadReport& report() const { return report_; }

 private:
  struct Parsed {
    Block block;
    Batch batch;
  };

  void start_parsers();
  void account(const Layout& layout, const Batch& batch);
  void account_for_order(const Layout& layout, const Batch& batch);
  void renumber(const Layout& layout, Batch& batch);
  void finish();
  void show_progress(bool done) const;
  std::string place(const Layout& layout, std::uint64_t line) const;

  std::string name_;
  ReadOptions options_;
  ReadReport report_;
  BlockReader blocks_;
  std::deque<std::future<Parsed>> parsing_;
  std::string spare_buffer_;
  std::vector<std::string> symbols_;
  absl::flat_hash_map<std::string, SymbolId> ids_;
  std::uint64_t lines_before_ = 0;
  UnixNanos previous_time_ = UnixNanos::min();
  bool assumed_utc_ = false;
  bool saw_absolute_ = false;
};

}  // namespace comove
