#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace comove::screen {

/// Names and values, not escaped.
using Query = std::vector<std::pair<std::string, std::string>>;

/// The target of a request to a publisher, which reads a bare + in a query as a space.
std::string target_of(std::string_view path, const Query& query);

}  // namespace comove::screen
