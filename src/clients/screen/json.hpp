#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <boost/json/value.hpp>
#include <functional>
#include <string>

namespace comove::screen {

/// `value` on one line. It differs from boost::json::serialize only in its numbers: that writes
/// 0.4 as 4E-1, and people read these messages.
std::string compact(const boost::json::value& value);

/// `value` rounded to `decimals`. JSON has no NaN or infinity: they are null.
boost::json::value rounded(double value, int decimals);

/// An array of what `convert` makes of each item.
template <typename Items, typename Convert = std::identity>
boost::json::array array_of(const Items& items, Convert convert = {}) {
  boost::json::array array;
  for (const auto& item : items) array.emplace_back(std::invoke(convert, item));
  return array;
}

}  // namespace comove::screen
