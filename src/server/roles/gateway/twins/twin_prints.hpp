#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/quote.hpp"
#include "comove/record.pb.h"

namespace comove {

/// A quote's number, and a hash of the rest of it.
struct Print {
  std::uint64_t number;
  std::uint32_t hash;
};

/// `symbol_hash` is the twin_run() of its symbol's name. Checkpoints hold the result.
std::uint32_t hash_of(const Quote& quote, std::uint64_t symbol_hash);

/// The prints of some of a run's stored quotes, with which their copies are compared. They lie in
/// blocks that copies of this object share until one of them changes a block.
class TwinPrints {
 public:
  static constexpr std::size_t kBlockPrints = 4096;

  TwinPrints() = default;
  explicit TwinPrints(const wire::TwinRunState& state);
  void save(wire::TwinRunState& state) const;

  /// Their numbers must rise, and be new.
  void add(std::span<const Print> prints);
  /// Those of the block that has this number, from it on. Empty if it has no print.
  std::span<const Print> from(std::uint64_t number) const;
  std::size_t size() const { return size_; }
  /// Removes the block with the lowest numbers. There must be one.
  std::shared_ptr<const std::vector<Print>> take_oldest();

 private:
  /// By their first numbers. Each is in order.
  std::map<std::uint64_t, std::shared_ptr<std::vector<Print>>> blocks_;
  std::size_t size_ = 0;
};

}  // namespace comove
