// A gateway stores and passes on results, and reads none of their groups. In a crash those have
// tens of thousands of names, each a string to copy and to free. So it keeps its results *folded*:
// the groups, and what else has members, stay encoded among the message's unknown fields. A folded
// result is copied as one block, and whoever parses its encoding gets the whole result.
#pragma once

#include <string_view>

#include "comove/result.pb.h"

namespace comove::wire {

/// Does nothing to a result that is folded already.
void fold(Result& result);

/// Gives what parsing and fold() would, into an empty result, but does not check what it folds.
/// Returns false if the rest is malformed.
[[nodiscard]] bool parse_folded(std::string_view bytes, Result& result);

}  // namespace comove::wire
