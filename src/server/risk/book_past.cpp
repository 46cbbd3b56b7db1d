#include "risk/book_past.hpp"

#include <algorithm>
#include <utility>

namespace comove::risk {

FoundPast find_past(Books& books, const HeadPtr& head, Version since, Version until) {
  if (head->entry.sealed() <= count(since)) return {};
  std::vector<RevisionPtr> revisions;
  for (Version version = until; version > since;) {
    const auto [revision, is_coming] = books.at(head, version);
    if (!revision) return {.is_coming = is_coming, .is_lost = !is_coming};
    revisions.push_back(revision);
    if (revision->head->entry.sealed() >= count(version)) break;
    version = to_version(revision->head->entry.sealed());
  }
  if (revisions.empty()) return {};
  auto past = std::make_shared<BookPast>(BookPast{{revisions.back(), &revisions.back()->positions}});
  for (std::size_t at = revisions.size() - 1; at > 0; --at) {
    const Revision& next = *revisions[at - 1];
    for (const Position& change : difference(revisions[at]->positions, next.positions)) {
      double value = 0;
      for (const Position& each : std::ranges::equal_range(next.positions, change.key, {}, &Position::key)) {
        value += each.value;
      }
      past->trades.push_back({to_version(next.head->entry.sealed()), change.key, value});
    }
  }
  return {std::move(past)};
}

Version counts_after(const BookHead& head, const users::Caller& who) {
  const bool needs_share = !users::may(who, users::Action::kRead, {users::Thing::Kind::kBook, head.book.owner()});
  if (needs_share || head.book.earlier().empty()) return to_version(head.entry.sealed());
  return to_version(head.book.earlier(0).sealed());
}

}  // namespace comove::risk
