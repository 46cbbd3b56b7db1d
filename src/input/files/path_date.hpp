#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "files/layout.hpp"

/// The date that times of day take if their rows have none.
namespace comove {

/// The date that the flags give, or else the last in the path. Throws Error.
std::optional<std::chrono::sys_days> choose_day(const Layout& layout, const ReadOptions& options);

/// For a date that no flag gave. Throws Error if the path or a column has another.
void check_path_date(Layout& layout, const Header& header);

std::string ask_for_date_column(const Layout& layout, std::size_t column);

}  // namespace comove
