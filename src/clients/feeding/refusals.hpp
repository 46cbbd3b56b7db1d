#pragma once

#include <cstdint>
#include <map>
#include <mutex>

#include "comove/feed.pb.h"
#include "feeding/bookmark.hpp"

namespace comove::feeding {

/// Traces the quotes that the cluster refuses to their places in the source, so that a bookmark can
/// say which of those that it covers are not stored. Any thread may use it.
class Refusals {
 public:
  /// A twin's refusals are only counted, since it cannot send a number again.
  explicit Refusals(bool is_twin) : is_twin_(is_twin) {}

  /// Takes over what earlier runs left.
  void inherit(const Unstored& earlier);
  /// The run's next quotes are the source's from `place` on.
  void note_sent(std::uint64_t place, std::uint64_t quotes);
  void note_refused(const wire::RefusedQuotes& quotes);

  Unstored unstored() const;

 private:
  const bool is_twin_;
  mutable std::mutex mutex_;
  Unstored unstored_;
  /// For each stretch that was sent: how many the run had sent before it, and its place.
  std::map<std::uint64_t, std::uint64_t> stretches_;
  std::uint64_t sent_ = 0;
  std::uint64_t next_place_ = 0;
};

}  // namespace comove::feeding
