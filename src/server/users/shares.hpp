#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace comove::users {

/// Splits a list as it is typed. A team's name may itself hold commas and spaces, so they separate
/// only where another share begins.
std::vector<std::string> shares_in(std::string_view text);

}  // namespace comove::users
