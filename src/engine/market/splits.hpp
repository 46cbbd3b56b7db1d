#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/quote_source.hpp"
#include "comove/step.pb.h"
#include "market/open_windows.hpp"

namespace comove {

/// As a request's `stated_ns`, it replaces no ratio that a person has given.
inline constexpr std::int64_t kBeforeAnyStamp = 1;

/// Sources in other zones give one date as other times. So a symbol's splits that are less than
/// this apart are one, if the later to be announced is definite.
inline constexpr Duration kSameSplit = std::chrono::days{1};

/// Reads a ratio such as 4:1. Throws Error.
ShareSplit parse_split(std::string_view symbol, UnixNanos time, std::string_view ratio);

/// Throws Error unless the symbol, the time and the ratio are possible.
void validate(const wire::Split& split);

wire::Split to_wire(const ShareSplit& split);
std::string to_string(const wire::Split& split);
bool is_same_ratio(const wire::Split& a, const wire::Split& b);

/// Every split that a book has been told of. None is forgotten, so that one can be announced again
/// at any time, and an export has them all.
class Splits {
 public:
  using Stored = google::protobuf::RepeatedPtrField<wire::Split>;

  /// Some 50,000 splits.
  static constexpr std::size_t kMaxBytes = 2 << 20;

  Splits() = default;
  explicit Splits(const Stored& stored);
  void save(Stored& stored) const;

  /// The one that is the same split, whatever its ratio, or null.
  const wire::Split* find(const wire::Split& like) const;
  /// Whether put() would change nothing.
  bool has(const wire::Split& split) const;
  /// Whether it is not definite, and may be a recent one that another line has found.
  bool has_one_like(const wire::Split& split) const;
  bool is_full() const { return bytes_ >= kMaxBytes; }
  void put(wire::Split split);

  /// The time of the last split before `version`, or Tick::kNever. A price that is as new needs no
  /// look-up, which spares nearly all of them.
  std::int64_t newest_before(Version version) const;

  /// Those after one time and up to another, oldest first.
  std::vector<wire::Split> between(const std::string& symbol, std::int64_t after_ns,
                                   std::int64_t until_ns) const;

  /// What the price of `earlier` is for a share as it trades at `later`.
  std::int64_t restate(const std::string& symbol, const Tick& earlier, const Tick& later) const;

 private:
  void insert(wire::Split split);

  absl::btree_map<std::pair<std::string, std::int64_t>, wire::Split> by_symbol_;
  absl::btree_set<std::int64_t> times_;
  std::size_t bytes_ = 0;
};

}  // namespace comove
