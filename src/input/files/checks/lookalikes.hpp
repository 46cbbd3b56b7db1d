#pragma once

#include <span>
#include <string>

#include "files/read_report.hpp"

namespace comove {

/// Symbols are text, so "abc" and "ABC." are not "ABC", and an É that is written as a letter and an
/// accent is not the single character. More often than not that is a slip, so this notes one pair.
void note_lookalikes(std::span<const std::string> symbols, ReadReport& report);

}  // namespace comove
