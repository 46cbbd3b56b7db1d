#pragma once

#include "files/read/header.hpp"

namespace comove {

/// Throws Error if the rows are single levels or orders of a book, whose prices lie anywhere in it.
/// `has_sides` says that each row has both a bid and an ask.
void refuse_order_book(const Header& header, const ReadOptions& options, bool has_sides);

}  // namespace comove
