// The part of RiskApi that takes batches of trades.
#include <algorithm>
#include <memory>
#include <set>
#include <utility>

#include "http/access.hpp"
#include "http/risk/book_limits.hpp"
#include "http/risk/risk_api.hpp"
#include "risk/books/holds.hpp"
#include "screen/json.hpp"

namespace comove::http {
namespace {

constexpr std::size_t kMostInABatch = 10'000;
constexpr std::size_t kMostBatchBytes = 256 << 10;
/// Trades wait while more than this have yet to be folded, in all or in their book.
constexpr std::size_t kMostUnfoldedBytes = 4 * risk::Folder::kKeptBytes;
constexpr std::size_t kMostUnfoldedBatches = 4 * risk::Folder::kKeptBatches;
constexpr std::size_t kMostUnfoldedOfOne = 2 * risk::Books::kBusyBytes;
/// A book's positions are counted unless so many bytes are sure to fit beside a batch.
constexpr std::size_t kAmpleRoom = 8 << 10;
/// Books, for one batch.
constexpr int kMostHeld = 1000;
/// A batch of more books has its audit lines name them as it does, which may leave out their owner.
constexpr int kMostAuditedById = 2000;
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

/// How many more bytes of trades are sure to fit in a book that has so many positions and bytes.
std::uint32_t room_beyond(std::size_t positions, std::size_t bytes) {
  return std::min((kMostPositionsOfOne - std::min(positions, kMostPositionsOfOne)) * sizeof(double),
                  kMostBookBytes - std::min(bytes, kMostBookBytes));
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
  if (pool_number_ != jobs_.pool_number()) pooled_.clear();
  pool_number_ = jobs_.pool_number();
  Jobs::Commit commit{.what = "traded in",
                      .answer = [step](const auto& stamp) { return answer_of(stamp, step); }};
  const auto trades = std::make_shared<wire::Trades>();
  std::set<std::string_view> ids;
  std::optional<Step> wait;
  for (const wire::Trades::OfBook& given : body.trades.books()) {
    wire::Trades::OfBook& own = *trades->add_books() = given;
    own.set_book(id_meant(call.who, given.book()));
    const risk::HeadPtr head = books.find(call.who, own.book());
    std::optional<Step> obstacle = !head ? no_such("book", given.book())
                                   : !users::may(call.who, users::Action::kManage, head->thing())
                                       ? only_readable("book", given.book())
                                       : prepare(call, head, own);
    if (auto* refusal = obstacle ? std::get_if<Response>(&*obstacle) : nullptr) {
      // So that a client can send the other books' trades again without it.
      return adding("book", boost::json::string(given.book()), *refusal);
    }
    if (obstacle) wait = std::move(obstacle);
    if (!ids.insert(own.book()).second) {
      throw Error("book {} is given twice, by its name and by its id", own.book());
    }
    commit.things.push_back((body.trades.books_size() > kMostAuditedById ? given : own).book());
  }
  const risk::Holds holds(catalog(), registry_.now(), call.key, *trades);
  const auto is_held = [&](const auto& own) { return holds.must_wait_for(own.book()); };
  if (std::ranges::any_of(trades->books(), is_held)) return Jobs::Wait{};
  if (wait) return std::move(*wait);

  for (wire::Trades::OfBook& own : *trades->mutable_books()) {
    pooled_[own.book()].add(own.positions());
    holds.release(own.book(), commit.change);
    if (format() < wire::kFormat8) own.clear_room();
  }
  risk::release_claim(call.key, catalog(), commit.change);
  if (format() < wire::kFormat8) catalog().require_unchanged(commit.change, risk::kBookAccessKey);
  catalog().require_unchanged(commit.change, std::string{Catalog::kRestoredKey});
  risk::add_write(commit.change, risk::kTradesPrefix, trades.get());
  if (body.sequence != 0 || format() < wire::kFormat8) {
    if (entry == nullptr) make_room_for_stream(catalog(), call, commit.change);
    stream.set_sequence(body.sequence);
    stream.set_hash(body.hash);
    risk::add_write(commit.change, call.key, &stream)
        .set_expires_ns(count(registry_.now() + kStreamLife));
  }
  order_among_others(call, trades, commit);
  return commit;
}

void RiskApi::order_among_others(const Call& call,
                                 const std::shared_ptr<const wire::Trades>& trades,
                                 Jobs::Commit& commit) {
  commit.undoes = [this, trades](std::uint64_t revision) {
    return std::ranges::any_of(trades->books(), [&](auto& it) { return undoes(it, revision); });
  };
  commit.clashes = [this, trades](std::uint64_t revision) {
    return std::ranges::any_of(trades->books(), [&](auto& it) { return clashes(it, revision); });
  };
  commit.hold = [this, trades, key = call.key](std::uint64_t revision) {
    const risk::Holds holds(catalog(), registry_.now(), key, *trades);
    wire::CatalogChange change;
    bool is_restated = false;
    for (const wire::Trades::OfBook& own : trades->books()) {
      is_restated |= risk::is_restated_after(catalog(), own.book(), revision);
      if (change.writes_size() < kMostHeld && is_traded_after(own.book(), revision) &&
          clashes(own, revision)) {
        holds.take(own.book(), change);
      }
    }
    if (is_restated) risk::claim_books(key, *trades, catalog(), registry_.now(), change);
    return change;
  };
}

bool RiskApi::undoes(const wire::Trades::OfBook& trades, std::uint64_t revision) {
  if (risk::is_restated_after(catalog(), trades.book(), revision)) return true;
  const risk::Trades later = service_.books().trades_after(trades.book(), revision);
  if (later.empty()) return false;
  risk::Traded own;
  own.add(trades.positions());
  return std::ranges::any_of(later, [&](const auto& it) { return own.has_any_of(*it.positions); });
}

bool RiskApi::clashes(const wire::Trades::OfBook& trades, std::uint64_t revision) {
  const wire::CatalogEntry* hold = catalog().find(risk::kHoldPrefix + trades.book());
  std::size_t bytes = 0;
  for (const risk::Trade& trade : service_.books().trades_after(trades.book(), revision)) {
    bytes += risk::bytes_of(*trade.positions);
  }
  return (hold != nullptr && hold->revision() > revision) ||
         (trades.has_room() && bytes > trades.room()) || undoes(trades, revision);
}

std::optional<Jobs::Step> RiskApi::prepare(const Call& call, const risk::HeadPtr& head,
                                           wire::Trades::OfBook& trades) {
  risk::Books& books = service_.books();
  if (books.traded_bytes(head->id()) > kMostUnfoldedOfOne) return Jobs::Wait{};
  if (format() >= wire::kFormat8) {
    bool has_synonyms = false;
    risk::for_each_position(trades.positions(), [&](std::string_view symbol, double /*value*/) {
      has_synonyms |= books.aliases().has_synonym(symbol);
    });
    const auto [present, is_coming] = has_synonyms ? books.at(head) : risk::Books::Found{};
    if (is_coming) return Jobs::Wait{};
    // Where positions are lost, a symbol ends whatever its aliases may have.
    if (present) risk::spell_out(*trades.mutable_positions(), present->positions);
    if (!has_synonyms) trades.mutable_positions()->set_is_by_spelling(true);
  }
  if (auto obstacle = make_sure_of_room(head, trades)) return obstacle;

  const auto found = pooled_.find(trades.book());
  if (found == pooled_.end()) return std::nullopt;
  // It goes in the next pool unless it fits beside this one's, and need not be ordered among them.
  const risk::Traded& beside = found->second;
  const bool must_be_ordered = call.preconditions.seen() || !trades.has_room();
  if (beside.bytes() > risk::Books::kBusyBytes ||
      (trades.has_room() && beside.bytes() > trades.room()) ||
      (must_be_ordered && beside.has_any_of(trades.positions()))) {
    return Jobs::Wait{.is_pause = true};
  }
  if (trades.has_room()) trades.set_room(trades.room() - beside.bytes());
  return std::nullopt;
}

std::optional<Jobs::Step> RiskApi::make_sure_of_room(const risk::HeadPtr& head,
                                                     wire::Trades::OfBook& trades) {
  risk::Books& books = service_.books();
  // Most books are so far from any limit that their positions need not be read.
  const std::size_t added = books.traded_bytes(head->id()) + risk::bytes_of(trades.positions());
  const std::size_t most_positions = head->book.size() + added / sizeof(double);
  const std::size_t most_bytes =
      (head->entry.attached_bytes() + head->entry.value().size() + added) * 9 / 8;
  const std::string& owner = head->book.owner();
  trades.set_room(room_beyond(most_positions, most_bytes));
  if (trades.room() >= kAmpleRoom &&
      !refuse_growth(books, owner, head.get(), most_positions, most_bytes, nullptr)) {
    return std::nullopt;
  }
  const auto [present, is_coming] = books.at(head);
  if (is_coming) return Jobs::Wait{};
  if (!present) return lost(head->id(), Version::max());
  const risk::Trade own{.positions = std::make_shared<const wire::Positions>(trades.positions())};
  const risk::Revision next(head, *present, {&own, 1}, books.aliases());
  trades.set_room(room_beyond(next.positions.size(), next.bytes()));
  if (next.positions.size() <= present->positions.size() && next.bytes() <= present->bytes()) {
    trades.clear_room();
  }
  return refuse_growth(books, owner, head.get(), next.positions.size(), next.bytes(),
                       present.get());
}

}  // namespace comove::http
