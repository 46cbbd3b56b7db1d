// The answers that are worked out from positions. See docs/books-and-alerts.md.
#pragma once

#include <boost/json/object.hpp>
#include <chrono>
#include <cstddef>
#include <span>
#include <string_view>

#include "comove/result.pb.h"
#include "risk/books/book.hpp"
#include "risk/gains/listed_symbols.hpp"

namespace comove::risk {

/// All but the positions.
boost::json::object describe_book(const BookHead& head, const Positions& positions,
                                  const Instruments& market, std::chrono::seconds step);
boost::json::object describe_positions(Positions positions);

enum class Ranking { kSensitivity, kNet, kGross, kShare };

/// Empty text is the default. Throws Error, listing the words, for any other.
Ranking parse_ranking(std::string_view word);

/// The books' exposure to the group of that rank. The market's history is of the result's version.
boost::json::object describe_exposure(const wire::Result& result, std::size_t rank,
                                      const Instruments& market, std::span<const RevisionPtr> books,
                                      Ranking ranking, std::size_t limit);

}  // namespace comove::risk
