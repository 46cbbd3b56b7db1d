#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "comove/step.pb.h"
#include "usual/returns.hpp"
#include "usual/runs.hpp"

namespace comove::usual {

/// One remembered step, in which the market was open.
struct Sample {
  std::int64_t version = 0;
  /// The sum of all instruments' clamped returns.
  std::int64_t market = 0;
  /// As scale_of() gives it. Never 0.
  std::uint32_t scale = 0;
};

/// Who holds each slot in a chain of steps.
class Holders {
 public:
  /// Throws Error if the step does not fit the one before.
  void follow(const wire::Step& step);

 private:
  friend class Day;
  static constexpr std::uint32_t kNoRow = UINT32_MAX;

  std::vector<std::string> names_;
  /// By slot, its row in the day that began at `day_`, if that has been looked up.
  std::vector<std::uint32_t> rows_;
  std::int64_t day_ = 0;
};

/// The returns of the steps that are remembered of one market day, with a row for each instrument.
class Day {
 public:
  /// Past this many returns, every other run is dropped. They take two bytes each.
  static constexpr std::size_t kMostReturns = 1 << 24;
  /// Further instruments are not remembered.
  static constexpr std::size_t kMostRows = 1 << 18;

  Day(std::int64_t start, std::int64_t step_s, std::size_t most_returns = kMostReturns)
      : start_(start), step_s_(step_s), most_returns_(most_returns) {}

  Runs runs() const { return {step_s_, thinning_}; }
  bool wants(const wire::Step& step) const {
    return step.usual().size() > 0 && runs().has(step.version());
  }

  /// Takes a later step that it wants, and that `holders` has followed.
  void add(const wire::Step& step, Holders& holders);

  std::span<const Sample> samples() const { return samples_; }
  /// Those that moved in one of the steps that it took.
  std::span<const std::string> symbols() const { return symbols_; }
  /// One for each sample, or none if the symbol_key() is not known.
  std::span<const Packed> returns(std::uint64_t key) const;

 private:
  std::uint32_t row_of(const std::string& symbol);
  void make_room();
  void reshape(std::size_t stride);

  std::int64_t start_;
  std::int64_t step_s_;
  std::size_t most_returns_;
  std::int64_t thinning_ = 1;
  std::vector<Sample> samples_;
  std::vector<std::string> symbols_;
  absl::flat_hash_map<std::uint64_t, std::uint32_t> rows_;
  /// `stride_` for each row. Those beyond the samples are 0.
  std::vector<Packed> returns_;
  std::size_t stride_ = Runs::kLength;
};

}  // namespace comove::usual
