#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <string>
#include <string_view>

namespace comove {

/// What a gateway needs of a wire::ListBatch in the log. It is read in place, since every gateway
/// does so twice for each result, between a close and the screens.
struct StoredBatch {
  /// The fields are wire::ListResult's.
  struct Result {
    /// Appends a wire::ListMessage that has this result as `committed`.
    void append_message(std::string& to) const;

    std::string_view bytes;
    std::string_view view;
    std::uint64_t definition = 0;
    std::int64_t version = 0;
    std::int64_t follows = 0;
    std::uint64_t next_group_id = 0;
    std::uint32_t check = 0;
    bool is_edit = false;
  };

  /// The bytes must be sound, and outlive it.
  explicit StoredBatch(std::string_view serialized);

  absl::InlinedVector<Result, 16> results;
  std::int64_t decided_at_ns = 0;
};

}  // namespace comove
