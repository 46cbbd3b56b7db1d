#include "http/risk/book_limits.hpp"

#include <fmt/format.h>

namespace comove::http {

std::optional<Response> refuse_growth(const risk::Books& books, const std::string& owner,
                                      const risk::BookHead* former, std::size_t positions,
                                      std::size_t bytes, const risk::Revision* present) {
  const std::size_t counted = former != nullptr ? former->book.size() : 0;
  const std::size_t held = present != nullptr ? present->positions.size() : counted;
  if (positions > std::max(kMostPositionsOfOne, held)) {
    return limit_response(Status::payload_too_large, "positions",
                          fmt::format("a book has at most {} positions", kMostPositionsOfOne));
  }
  if (bytes > std::max(kMostBookBytes, present != nullptr ? present->bytes() : 0)) {
    return limit_response(Status::payload_too_large, "stored_bytes",
                          "this is too long to store; use fewer or shorter symbols");
  }
  if (former != nullptr && positions <= held) return std::nullopt;
  for (const bool of_owner : {true, false}) {
    const risk::Books::Count count = of_owner ? books.count_of(owner) : books.count_of_all();
    const std::size_t parts = of_owner ? 2 : 1;
    const auto refuse = [&](std::string_view what, std::size_t most) {
      return limit_response(
          Status::too_many_requests, fmt::format("{}_{}", of_owner ? "owner" : "all", what),
          fmt::format("{} may have {} {}; delete some books",
                      of_owner ? "one owner" : "the cluster", most / parts, what));
    };
    if (former == nullptr && count.books >= kMostBooks / parts) return refuse("books", kMostBooks);
    if (count.positions - counted + positions > kMostPositions / parts) {
      return refuse("positions", kMostPositions);
    }
  }
  return std::nullopt;
}

std::optional<Response> refuse_shares(const risk::Books& books, const risk::BookHead* former,
                                      const risk::BookHead& wanted) {
  const std::size_t freed = former != nullptr ? Catalog::charge_of(former->entry) : 0;
  const std::size_t taken = Catalog::charge_of(wanted.entry);
  const std::size_t held = books.count_of(wanted.book.owner()).charge;
  if (taken <= freed || held - freed + taken <= budget_of(Room::kBooks) / 2) return std::nullopt;
  return limit_response(Status::too_many_requests, "owner_books",
                        "this owner's books have too many shares in all; share them with teams");
}

Response lost(std::string_view id, Version version) {
  if (version == Version::max()) {
    return error_response(
        Status::service_unavailable,
        fmt::format(
            "no gateway has the positions of book {}; try again, or put it anew, or drop it", id));
  }
  return error_response(
      Status::not_found,
      fmt::format("the log no longer has book {} as it was at version {}", id, count(version)),
      "deleted");
}

}  // namespace comove::http
