#pragma once

#include "fuzz/support/input.hpp"
#include "wire/frame.hpp"

namespace comove::fuzz {

/// Changes, drops, repeats or adds one field, at any depth. It works on the encoding, so it needs
/// no knowledge of the schema. A change that would not parse is left out.
void scramble(Input& input, wire::Message& message);

}  // namespace comove::fuzz
