// The places in a line's source that its cursor has passed, and whose quotes were refused. They
// change in the record that stores the cursor, so no crash of a producer can part the two.
#pragma once

#include <cstddef>
#include <cstdint>

#include "comove/record.pb.h"
#include "roles/gateway/twins/twin_table.hpp"

namespace comove {

/// Throws Error unless the batch's places fit its quotes and its cursor.
void check_places(const wire::Batch& batch, bool is_twin);

/// Fills in the record's places, for the last of the batch's quotes. In the record's refusals,
/// which must be exact, those are numbered from `first`.
void place_quotes(const wire::Places& places, std::uint64_t first, wire::QuotesRecord& record);

/// Whether the record, apart from any cursor, has a bearing on what the line owes.
bool bears_on_owed(const wire::LineState& line, const wire::QuotesRecord& record);
/// Whether all that the line would owe after the record is within the bound.
bool has_room_to_owe(const wire::LineState& line, const wire::QuotesRecord& record);
void settle_owed(wire::LineState& line, const wire::QuotesRecord& record);

/// What the line's cursor owes. For one that `feed --twin` of release 0.6.0 has stored, which gave
/// no places, those are the numbers that its run has passed and still lacks.
wire::NumberRanges owed_by(const wire::LineState& line, const TwinTable& twins);

}  // namespace comove
