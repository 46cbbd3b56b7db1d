#pragma once

#include <memory>

#include "exposure/recent_gains.hpp"
#include "risk/books/books.hpp"

namespace comove::risk {

struct FoundPast {
  /// Null if the book has not changed in that time, or one of the others is set.
  std::shared_ptr<const BookPast> past;
  bool is_coming = false;
  bool is_lost = false;
};

/// A present book at the versions after `since`, up to `until`.
FoundPast find_past(Books& books, const HeadPtr& head, Version since, Version until);

}  // namespace comove::risk
