#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>

#include "log/storage/store.hpp"

namespace comove::log {

struct Found {
  Entries entries;
  /// The selection goes on after the last of `entries`, of which there is at least one.
  bool more = false;
  /// If not empty, there are no entries.
  std::string error;
};

/// Answers selections of committed entries, from the archive and from memory alike.
class Reader {
 public:
  /// Beyond this many reads of the disk, another is answered with an error.
  static constexpr std::size_t kMaxWaiting = 1024;
  /// A larger Selection::max_bytes is cut down to this.
  static constexpr std::size_t kMaxBytes = 16 << 20;

  Reader(Env& env, Store& store) : env_(env), store_(store) {}

  /// Skips entries that are no longer retained. Dropping the handle cancels the callback.
  [[nodiscard]] Handle select(Selection selection, std::function<void(Found)> callback);

  /// Takes what it can of `selection` from memory, where it must start.
  Found select_cached(Selection selection) const;

  std::optional<std::int64_t> first_key(std::string_view stream) const;

 private:
  struct Query;

  void advance(const std::shared_ptr<Query>& query);
  void read_archive(const std::shared_ptr<Query>& query);

  Env& env_;
  Store& store_;
  std::size_t waiting_ = 0;
};

}  // namespace comove::log
