// The library's parsing and encoding, but with wire/varints.hpp for the long columns of numbers:
// the quotes of a batch, and the returns of a step. A result may come out folded (wire/folded.hpp).
#pragma once

#include <string>
#include <string_view>

#include "comove/message.pb.h"
#include "comove/record.pb.h"
#include "wire/frame.hpp"

namespace comove::wire {

/// Takes an empty message, and returns false if the bytes are malformed.
[[nodiscard]] bool parse(std::string_view bytes, Message& message);
[[nodiscard]] bool parse(std::string_view bytes, Record& record);

/// The same bytes as the library's. The argument is left as it was.
std::string serialize(Record& record);
/// The frame of a message that holds only this step, in that field of an ArchiveMessage.
Frame encode_step(int field, Step& step);

/// The frame of a message that holds only this batch.
Frame encode_batch(Batch batch);

}  // namespace comove::wire
