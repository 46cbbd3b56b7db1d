#include "catalog/book_entry.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>

#include "wire/parts.hpp"

namespace comove::risk {

std::string replaced_key(std::string_view key) {
  return prefix_of(KeyKind::kReplacedBook).append(key);
}

void settle_shares(const wire::CatalogEntry& entry, wire::Book& book) {
  std::ranges::replace(*book.mutable_shared_after(), kWithThisEntry, entry.sealed());
}

std::size_t room_to_grow(const std::string& value) {
  // Each earlier revision stands for a bit of the entry's number, which no book takes past 2^32.
  constexpr std::size_t kEarlierBytes = 33 * std::size_t{22};
  constexpr std::size_t kNumbersBytes = 76;
  // Its heading, and the version after which it began.
  constexpr std::size_t kBytesBesideAShare = 7;
  std::size_t most = kMostChangedBytes + kEarlierBytes + kNumbersBytes +
                     wire::part_of(value, wire::Book::kOwnerFieldNumber).size();
  std::string_view rest = value;
  while (const auto share = wire::take_part(rest, wire::Book::kSharesFieldNumber)) {
    most += share->size() + kBytesBesideAShare;
  }
  return most - std::min(most, value.size());
}

void link_to(const wire::CatalogEntry& former, wire::Book& book, wire::CatalogChange& change,
             wire::FormerBook past) {
  wire::Book before;
  before.ParseFromString(former.value());
  const std::uint64_t last = before.number();
  book.set_number(last + 1);
  book.set_created_in(created_in(former, before));
  book.clear_earlier();
  for (wire::Book::Earlier& earlier : *before.mutable_earlier()) {
    const std::uint64_t number = earlier.number();
    if (number != 0 && (last ^ number) >> std::countr_zero(number) != 0) continue;
    if (earlier.replaced_in() == 0) earlier.set_replaced_in(former.revision());
    *book.add_earlier() = std::move(earlier);
  }
  wire::Book::Earlier& newest = *book.add_earlier();
  newest.set_number(last);
  newest.set_sealed(sealed_of(former, before));
  book.set_made_at(before.made_at());
  const auto& trades = past.trades();
  book.set_trades(trades.size());
  book.set_through(trades.empty() ? revision_of(former, before) : trades.rbegin()->revision());
  book.set_sealed(trades.empty() ? newest.sealed() : trades.rbegin()->sealed());

  wire::CatalogEntry& replaced = *change.add_writes();
  replaced.set_key(replaced_key(former.key()));
  replaced.set_removed(true);
  past.set_entry(former.SerializeAsString());
  replaced.set_attachment(past.SerializeAsString());
}

}  // namespace comove::risk
