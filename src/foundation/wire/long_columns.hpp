// The library's parsing and encoding, but with wire/varints.hpp for the long columns of numbers:
// the quotes of a batch, and the returns of a step. A result may come out folded (wire/folded.hpp).
#pragma once

#include <string_view>

#include "comove/message.pb.h"
#include "comove/record.pb.h"
#include "wire/frame.hpp"

namespace comove::wire {

/// Takes an empty message, and returns false if the bytes are malformed.
[[nodiscard]] bool parse(std::string_view bytes, Message& message);
[[nodiscard]] bool parse(std::string_view bytes, Record& record);

/// The frame of a message that holds only this batch.
Frame encode_batch(Batch batch);

}  // namespace comove::wire
