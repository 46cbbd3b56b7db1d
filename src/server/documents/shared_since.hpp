#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/time.hpp"

namespace comove::documents {

/// A document for one whose share of the view begins at `first`: no group has an earlier `since`,
/// and no event an earlier `listed_at`. It is empty if that is so already. Documents are made once
/// for all readers, so this edits text.
std::optional<std::string> with_groups_since(std::string_view json, Version first);

}  // namespace comove::documents
