#include "risk/books/book_past.hpp"

#include <algorithm>
#include <utility>

namespace comove::risk {

FoundPast find_past(Books& books, const HeadPtr& head, Version since, Version until) {
  const Version first = std::min(since + 1s, until);
  const Books::Changes found = books.changes(head, first, until);
  if (found.changes.empty() || found.is_coming || found.is_lost) {
    return {.is_coming = found.is_coming, .is_lost = found.is_lost};
  }
  const auto [revision, is_coming] = books.at(head, first);
  if (!revision) return {.is_coming = is_coming, .is_lost = !is_coming};
  auto past = std::make_shared<BookPast>(BookPast{{revision, &revision->positions}});
  for (const Books::Change& it : found.changes)
    past->trades.push_back({it.after, it.key, it.value});
  return {std::move(past)};
}

}  // namespace comove::risk
