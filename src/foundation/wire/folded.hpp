// In a crash a result has tens of thousands of names, each a string to make, copy and free. A
// gateway reads none of them, and a follower of the log only those of the first copy that it gets.
// So results are read *folded*: the groups, and what else has members, stay encoded among the
// message's unknown fields. A folded result is copied as one block, and encodes as the whole one.
#pragma once

#include <string_view>

#include "comove/result.pb.h"

namespace comove::wire {

/// Does nothing to a result that is folded already.
void fold(Result& result);

/// Does nothing to a result that is not folded. Returns false if it is malformed.
[[nodiscard]] bool unfold(Result& result);

/// Gives what parsing and fold() would, into an empty result, but does not check what it folds.
/// Returns false if the rest is malformed.
[[nodiscard]] bool parse_folded(std::string_view bytes, Result& result);

}  // namespace comove::wire
