#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "http/message.hpp"
#include "risk/books/books.hpp"

namespace comove::http {

inline constexpr std::size_t kMostPositionsOfOne = 50'000;
/// A change of the catalog must hold the book, and some of its trades beside it.
inline constexpr std::size_t kMostBookBytes = 1280 << 10;
/// One owner may have half of each.
inline constexpr std::size_t kMostBooks = 50'000;
inline constexpr std::size_t kMostPositions = 25'000'000;

/// The answer, if the owner's book may not come to have so many positions and bytes. `former` is
/// null for a new book, and `present` if its positions are not at hand. A change that adds nothing
/// is never refused.
std::optional<Response> refuse_growth(const risk::Books& books, const std::string& owner,
                                      const risk::BookHead* former, std::size_t positions,
                                      std::size_t bytes, const risk::Revision* present);

/// The answer, if the entry `wanted` would take its owner's books past half of the catalog's room
/// for books. Only shares can bring them near that.
std::optional<Response> refuse_shares(const risk::Books& books, const risk::BookHead* former,
                                      const risk::BookHead& wanted);

/// The log no longer has the book's positions at that version, which may be the greatest.
Response lost(std::string_view id, Version version);

}  // namespace comove::http
