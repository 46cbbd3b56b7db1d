#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "comove/list_view.pb.h"

namespace comove {

/// What a gateway needs of a wire::ListBatch. It is read in place, since every gateway does so
/// twice for each result between a close and the screens, and the leader four times.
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

  /// The bytes outlive it. Throws Error unless they are fields.
  explicit StoredBatch(std::string_view serialized);

  absl::InlinedVector<Result, 16> results;
  std::int64_t decided_at_ns = 0;
};

/// The same of a wire::ListMessage. Without a batch, it is of another kind.
struct ProposedBatch {
  explicit ProposedBatch(std::string_view serialized);

  std::optional<StoredBatch> batch;
  std::string_view judge;
};

/// Appends a wire::ListBatch that has only this result. Batches in a row read as one.
void append_batch_of(const wire::ListResult& result, std::string& to);

}  // namespace comove
