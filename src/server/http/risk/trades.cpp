// The part of RiskApi that takes batches of trades.
#include <algorithm>
#include <boost/json/parse.hpp>
#include <memory>
#include <utility>

#include "http/access.hpp"
#include "http/risk/book_limits.hpp"
#include "http/risk/risk_api.hpp"
#include "screen/json.hpp"

namespace comove::http {
namespace {

constexpr std::size_t kMostInABatch = 10'000;
constexpr std::size_t kMostBatchBytes = 256 << 10;
/// Trades wait while more than this have yet to be folded, in all or in their book.
constexpr std::size_t kMostUnfoldedBytes = 4 * risk::Folder::kKeptBytes;
constexpr std::size_t kMostUnfoldedBatches = 4 * risk::Folder::kKeptBatches;
constexpr std::size_t kMostUnfoldedOfOne = 2 * risk::Books::kBusyBytes;
/// Of a caller's streams, so many that were last used are remembered, for so long.
constexpr std::size_t kStreamsOfOne = 256;
constexpr Duration kStreamLife = 24h;

/// Forgets the caller's oldest stream, if a new one would be too many.
void make_room_for_stream(const Catalog& catalog, const Call& call, wire::CatalogChange& change) {
  std::vector<const wire::CatalogEntry*> own;
  for (const auto& [key, entry] : catalog.starting_with(prefix_of(KeyKind::kTradeStream))) {
    if (owner_in(key) == owner_in(call.key)) own.push_back(&entry);
  }
  std::ranges::sort(own, std::greater{}, &wire::CatalogEntry::revision);
  for (std::size_t at = kStreamsOfOne - 1; at < own.size(); ++at) {
    risk::add_write(change, own[at]->key(), nullptr);
  }
}

/// So that a client can send the other books' trades again without it.
Response naming(const std::string& book, Response refusal) {
  boost::json::object fields = boost::json::parse(refusal.body()).as_object();
  fields["book"] = book;
  return json_response(screen::compact(fields), refusal.result());
}

Response answer_of(const wire::CatalogEntry& stamp, std::chrono::seconds step) {
  const std::int64_t first = stamp.sealed() != 0 ? stamp.sealed() + step.count() : 0;
  return json_response(screen::compact(
      boost::json::object{{"revision", stamp.revision()}, {"first_version", first}}));
}

}  // namespace

void RiskApi::handle_trades(const Request& request, const Asker& asker) {
  require(asker.who, users::Action::kCreate);
  const auto body = std::make_shared<const risk::TradesBody>(
      risk::parse_trades(request.body(), service_.books().aliases()));
  if (body->positions > kMostInABatch || body->bytes > kMostBatchBytes) {
    return asker.respond(
        limit_response(Status::payload_too_large, "trades",
                       fmt::format("a batch has at most {} positions, and {} bytes with 9 for each "
                                   "value; send several",
                                   kMostInABatch, kMostBatchBytes)));
  }
  const Call call{request, asker.who, KeyKind::kTradeStream, body->stream};
  if (!call.is_own()) throw Error("stream is a name of your own, with no owner in it");
  jobs_.pool(asker, call, when_ready([=, this] { return trade(call, *body); }),
             body->sequence != 0);
}

Jobs::Step RiskApi::trade(const Call& call, const risk::TradesBody& body) {
  const std::chrono::seconds step = service_.market().step();
  const wire::CatalogEntry* entry = catalog().find(call.key);
  auto stream = risk::value_in<wire::TradeStream>(entry);
  if (body.sequence != 0 && body.sequence <= stream.sequence()) {
    if (body.sequence == stream.sequence() && body.hash == stream.hash()) {
      return Jobs::as_it_is(answer_of(*entry, step));
    }
    return error_response(Status::precondition_failed,
                          fmt::format("stream {} has had another batch with sequence {}; go on "
                                      "from the next, or take a new stream",
                                      call.name, stream.sequence()),
                          "overtaken");
  }

  risk::Books& books = service_.books();
  if (books.batches_bytes() > kMostUnfoldedBytes || books.batches().size() > kMostUnfoldedBatches) {
    return Jobs::Wait{};
  }
  Jobs::Commit commit{.what = "traded in",
                      .answer = [step](const auto& stamp) { return answer_of(stamp, step); }};
  wire::Trades trades;
  std::optional<Step> wait;
  for (const wire::Trades::OfBook& given : body.trades.books()) {
    const std::string id = id_meant(call.who, given.book());
    const risk::HeadPtr head = books.find(call.who, id);
    std::optional<Step> obstacle = !head ? no_such("book", given.book())
                                   : !users::may(call.who, users::Action::kManage, head->thing())
                                       ? only_readable("book", given.book())
                                       : make_sure_of_room(head, given.positions());
    if (auto* refusal = obstacle ? std::get_if<Response>(&*obstacle) : nullptr) {
      return naming(given.book(), std::move(*refusal));
    }
    if (obstacle) wait = std::move(obstacle);
    (*trades.add_books() = given).set_book(id);
    commit.things.push_back(id);
  }
  if (wait) return std::move(*wait);
  std::ranges::sort(commit.things);
  if (const auto twice = std::ranges::adjacent_find(commit.things); twice != commit.things.end()) {
    throw Error("book {} is given twice, by its name and by its id", *twice);
  }

  catalog().require_unchanged(commit.change, risk::kBookAccessKey);
  catalog().require_unchanged(commit.change, std::string{Catalog::kRestoredKey});
  risk::add_write(commit.change, risk::kTradesPrefix, &trades);
  if (entry == nullptr) make_room_for_stream(catalog(), call, commit.change);
  stream.set_sequence(body.sequence);
  stream.set_hash(body.hash);
  risk::add_write(commit.change, call.key, &stream)
      .set_expires_ns(count(registry_.now() + kStreamLife));
  return commit;
}

std::optional<Jobs::Step> RiskApi::make_sure_of_room(const risk::HeadPtr& head,
                                                     const wire::Positions& given) {
  risk::Books& books = service_.books();
  const std::size_t traded = books.traded_bytes(head->id());
  if (traded > kMostUnfoldedOfOne) return Jobs::Wait{};
  // Most books are so far from any limit that their positions need not be read.
  const std::size_t added = traded + risk::bytes_of(given);
  const std::size_t stored = head->entry.attached_bytes() + head->entry.value().size();
  const std::string& owner = head->book.owner();
  if (!refuse_growth(books, owner, head.get(), head->book.size() + added / sizeof(double),
                     (stored + added) * 9 / 8, nullptr)) {
    return std::nullopt;
  }
  const auto [present, is_coming] = books.at(head);
  if (is_coming) return Jobs::Wait{};
  if (!present) return lost(head->id(), Version::max());
  const risk::Trade own{.positions = std::make_shared<const wire::Positions>(given)};
  const risk::Revision next(head, *present, {&own, 1}, books.aliases());
  return refuse_growth(books, owner, head.get(), next.positions.size(), next.bytes(),
                       present.get());
}

}  // namespace comove::http
