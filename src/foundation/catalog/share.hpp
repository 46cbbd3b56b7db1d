#pragma once

#include <string_view>

namespace comove {

/// A share that begins so allows changes too.
inline constexpr std::string_view kManageMark = "manage:";

/// Those whom a share of a view or a book is for, with either right.
inline std::string_view whom_of(std::string_view share) {
  return share.substr(share.starts_with(kManageMark) ? kManageMark.size() : 0);
}

}  // namespace comove
