#pragma once

#include <string>

namespace comove {

/// Rounded to a whole number, such as -2,687,862.
std::string money_text(double amount);

}  // namespace comove
