#include "risk/books/book.hpp"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "catalog/list_view.hpp"
#include "catalog/share.hpp"
#include "view/digest.hpp"

namespace comove::risk {
namespace {

Values values_of(const Positions& positions) {
  Values values;
  for (const Position& position : positions) values.emplace(position.symbol, position.value);
  return values;
}

/// The order of a Revision's positions.
constexpr auto kPlace = [](const Position& it) { return std::tie(it.key, it.symbol); };

auto appender_to(Positions& positions, const Aliases& aliases) {
  return [&positions, &aliases](std::string_view symbol, double value) {
    positions.push_back({aliases.key_of(symbol), value, symbol});
  };
}

std::uint64_t hash_of(std::string_view id, std::string_view attachment) {
  return lists::stable_hash(attachment, lists::stable_hash(id));
}

/// The bytes by which a wire::Trades names the book.
std::string mention_of(std::string_view id) {
  wire::Trades::OfBook named;
  named.set_book(std::string{id});
  return named.SerializeAsString();
}

/// What has changed since the head's attachment, once the trades and then `own` are made. `after`
/// is the book then, or null if its positions are lost.
wire::Positions changes_after(const BookHead& head, Trades trades, const wire::Positions& own,
                              const Revision* after, const Aliases& aliases, std::uint32_t format) {
  Values values;
  const auto set = [&](std::string_view name, double value) {
    values.insert_or_assign(std::string{name}, value);
  };
  for_each_spelling(head.book.changes(), aliases, set);
  for (const Trade& trade : trades) for_each_spelling(*trade.positions, aliases, set);
  for_each_spelling(own, aliases, set);
  if (after != nullptr) {
    // An alias may be newer than a change of its symbol, which then has not ended it.
    for (auto& [name, value] : values) {
      if (value != 0 || aliases.symbol_of(name) == name) continue;
      const auto held =
          std::ranges::equal_range(after->positions, aliases.key_of(name), {}, &Position::key);
      const auto own_spelling = std::ranges::find(held, name, &Position::symbol);
      if (own_spelling != held.end()) value = own_spelling->value;
    }
  }
  if (format < wire::kFormat8) {
    // There a symbol itself ends its aliases.
    std::erase_if(values, [&](const auto& each) {
      const std::string_view symbol = aliases.symbol_of(each.first);
      return each.second == 0 && symbol != each.first && values.contains(symbol);
    });
  }
  wire::Positions changes = pack(values);
  changes.set_is_by_spelling(format >= wire::kFormat8);
  return changes;
}

bool fit_an_entry(const wire::Positions& changes) {
  return std::cmp_less_equal(changes.values_size(), kMostChanges) &&
         changes.ByteSizeLong() <= kMostChangedBytes;
}

/// Gives the book these positions as a new attachment, which it returns.
wire::Positions attach(std::string_view id, Values values, wire::Book& book,
                       wire::CatalogEntry& entry) {
  std::erase_if(values, [](const auto& each) { return each.second == 0; });
  wire::Positions base = pack(values);
  entry.set_attachment(base.SerializeAsString());
  book.set_base(values.empty() ? 0 : hash_of(id, entry.attachment()));
  book.clear_changes();
  return base;
}

/// For a share that the book's next revision is to have. `fresh` is the date of a new one.
std::int64_t shared_after(const wire::Book& book, const std::string& share, std::int64_t fresh) {
  std::optional<std::int64_t> date;
  for (int at = 0; at < book.shares_size(); ++at) {
    if (whom_of(book.shares(at)) != whom_of(share)) continue;
    date = std::min(date.value_or(INT64_MAX), date_of_share(book, at));
  }
  return date.value_or(fresh);
}

/// Makes the change replace `former`, which is null for a new book, if that is still there.
void succeed(const BookHead* former, Trades trades, const std::string& key, wire::Book& book,
             wire::CatalogChange& change) {
  wire::CatalogChange::Condition& unchanged = *change.add_conditions();
  unchanged.set_key(key);
  if (former == nullptr) return;
  unchanged.set_revision(former->entry.revision());
  wire::FormerBook past;
  for (const Trade& trade : trades) {
    wire::FormerBook::Traded& traded = *past.add_trades();
    traded.set_revision(trade.revision);
    traded.set_sealed(trade.sealed);
    *traded.mutable_positions() = *trade.positions;
  }
  link_to(former->entry, book, change, std::move(past));
}

}  // namespace

Values by_symbol(const Values& given, const Aliases& aliases) {
  Values values;
  for (const auto& [name, value] : given) {
    const std::size_t size = values.size();
    values.emplace_hint(values.end(), aliases.symbol_of(name), value);
    if (values.size() == size) {
      throw Error("{} is given twice, under two names; give its net position once",
                  aliases.symbol_of(name));
    }
  }
  return values;
}

wire::Positions pack(const Values& values) {
  wire::Positions packed;
  for (const auto& [symbol, value] : values) {
    packed.mutable_symbols()->append(symbol).push_back('\n');
    packed.add_values(value);
  }
  return packed;
}

void spell_out(wire::Positions& trades, const Positions& held) {
  Values ended;
  for_each_position(trades, [&](std::string_view symbol, double /*value*/) {
    for (const auto& it : std::ranges::equal_range(held, symbol_key(symbol), {}, &Position::key)) {
      if (it.symbol != symbol) ended.emplace(it.symbol, 0);
    }
  });
  for (const auto& [spelling, value] : ended) {
    trades.mutable_symbols()->append(spelling).push_back('\n');
    trades.add_values(value);
  }
  trades.set_is_by_spelling(true);
}

void Aliases::add(std::string_view alias, std::string_view symbol) {
  std::string& meant = symbols_[symbol_key(alias)];
  if (!meant.empty()) std::erase(aliases_[symbol_key(meant)], alias);
  meant = symbol;
  if (alias != symbol) aliases_[symbol_key(symbol)].emplace_back(alias);
}

std::span<const std::string> Aliases::of(std::string_view symbol) const {
  const auto found = aliases_.empty() ? aliases_.end() : aliases_.find(symbol_key(symbol));
  return found != aliases_.end() ? found->second : std::span<const std::string>{};
}

std::string_view Aliases::symbol_of(std::string_view name) const {
  const auto found = symbols_.empty() ? symbols_.end() : symbols_.find(symbol_key(name));
  return found != symbols_.end() ? found->second : name;
}

std::uint64_t Aliases::key_of(std::string_view name) const { return symbol_key(symbol_of(name)); }

BookHead::BookHead(wire::CatalogEntry stored) : entry(std::move(stored)) {
  book.ParseFromString(entry.value());
  settle_shares(entry, book);
  revision = revision_of(entry, book);
  sealed = sealed_of(entry, book);
  thing_ = {users::Thing::Kind::kBook, book.owner(), {book.shares().begin(), book.shares().end()}};
}

bool BookHead::existed_at(Version version) const {
  if (book.made_at() != 0) return book.made_at() <= count(version);
  return (book.earlier().empty() ? entry.sealed() : book.earlier(0).sealed()) <= count(version);
}

Version BookHead::counts_after(const users::Caller& who) const {
  users::Thing only{users::Thing::Kind::kBook, book.owner()};
  std::int64_t shared = users::may(who, users::Action::kRead, only) ? 0 : INT64_MAX;
  for (int at = 0; at < book.shares_size(); ++at) {
    only.shares = {book.shares(at)};
    if (users::may(who, users::Action::kRead, only))
      shared = std::min(shared, date_of_share(book, at));
  }
  return to_version(std::max(shared, book.earlier().empty() ? sealed : book.earlier(0).sealed()));
}

BasePtr base_of(const BookHead& head, const std::string& attachment) {
  const auto base = std::make_shared<wire::Positions>();
  const bool fits = hash_of(head.id(), attachment) == head.book.base();
  return fits && base->ParseFromString(attachment) ? base : nullptr;
}

Revision::Revision(HeadPtr of, const wire::Positions& base, const Aliases& aliases)
    : head(std::move(of)) {
  Positions stored;
  Positions changes;
  stored.reserve(base.values_size());
  for_each_position(base, appender_to(stored, aliases));
  std::ranges::sort(stored, {}, kPlace);
  const wire::Positions& own = head->book.changes();
  for_each_position(own, appender_to(changes, aliases));
  set(stored, std::exchange(changes, {}));
  // If the entry counts every spelling, its changes are older than today's aliases.
  if (own.is_by_spelling() || own.values().empty() || positions.size() == head->book.size()) return;
  positions.clear();
  for_each_spelling(own, aliases, appender_to(changes, aliases));
  set(stored, std::move(changes));
}

Revision::Revision(HeadPtr of, const Revision& before, Trades trades, const Aliases& aliases)
    : head(std::move(of)) {
  Positions changes;
  for (const Trade& trade : trades) {
    for_each_spelling(*trade.positions, aliases, appender_to(changes, aliases));
  }
  set(before.positions, std::move(changes));
}

void Revision::set(const Positions& before, Positions changes) {
  std::ranges::stable_sort(changes, {}, kPlace);
  positions.reserve(before.size() + changes.size());
  auto old = before.begin();
  for (auto change = changes.begin(); change != changes.end(); ++change) {
    if (change + 1 != changes.end() && kPlace(change[1]) == kPlace(*change)) continue;
    for (; old != before.end() && kPlace(*old) < kPlace(*change); ++old) positions.push_back(*old);
    if (old != before.end() && kPlace(*old) == kPlace(*change)) ++old;
    if (change->value != 0) positions.push_back(*change);
  }
  positions.insert(positions.end(), old, before.end());

  std::size_t size = 0;
  for (const Position& position : positions) size += position.symbol.size();
  symbols_.resize(size);
  char* next = symbols_.data();
  for (Position& position : positions) {
    char* const start = std::exchange(next, std::ranges::copy(position.symbol, next).out);
    position.symbol = {start, next};
  }
}

void require_untraded(const BookHead& head, Trades trades, wire::CatalogChange& change) {
  wire::CatalogChange::Condition& untraded = *change.add_conditions();
  untraded.set_key(kTradesPrefix);
  untraded.set_is_prefix(true);
  untraded.set_revision(trades.empty() ? head.entry.revision() : trades.back().revision);
  untraded.add_mentions(mention_of(head.id()));
}

Draft draft_revision(std::string_view id, const users::Thing& thing, const BookHead* former,
                     const Revision* kept, const Values& given, const Aliases& aliases,
                     Version shown, Trades trades, std::uint32_t format) {
  Values values = by_symbol(given, aliases);
  Draft draft;
  wire::CatalogEntry entry;
  entry.set_key(kBookPrefix + std::string(id));
  wire::Book book;
  book.set_owner(thing.owner);
  book.set_made_at(count(shown));
  book.mutable_shares()->Add(thing.shares.begin(), thing.shares.end());
  const std::int64_t fresh = format >= wire::kFormat8 ? kWithThisEntry : count(shown);
  for (const std::string& share : thing.shares) {
    book.add_shared_after(former != nullptr ? shared_after(former->book, share, fresh) : 0);
  }
  succeed(former, trades, entry.key(), book, draft.change);
  book.clear_through();
  book.clear_sealed();
  if (former != nullptr) require_untraded(*former, trades, draft.change);

  std::shared_ptr<Revision> revision;
  wire::Positions changes;
  if (kept != nullptr) {
    const auto own = std::make_shared<wire::Positions>(pack(values));
    if (format >= wire::kFormat8) spell_out(*own, kept->positions);
    const Trade trade{.positions = own};
    revision = std::make_shared<Revision>(nullptr, *kept, Trades{&trade, 1}, aliases);
    changes = changes_after(*former, trades, *own, revision.get(), aliases, format);
  }
  if (kept != nullptr && fit_an_entry(changes)) {
    book.set_base(former->book.base());
    *book.mutable_changes() = std::move(changes);
  } else {
    if (kept != nullptr) values = values_of(revision->positions);
    revision = std::make_shared<Revision>(std::make_shared<BookHead>(wire::CatalogEntry{}),
                                          attach(id, std::move(values), book, entry), aliases);
  }
  book.set_size(revision->positions.size());
  entry.set_value(book.SerializeAsString());
  *draft.change.add_writes() = entry;
  entry.clear_attachment();
  revision->head = std::make_shared<BookHead>(std::move(entry));
  draft.revision = std::move(revision);
  return draft;
}

wire::CatalogChange fold(const BookHead& head, Trades trades, const Revision* after,
                         const Aliases& aliases, std::uint32_t format) {
  wire::CatalogChange change;
  wire::CatalogEntry entry;
  entry.set_key(head.entry.key());
  wire::Book book = head.book;
  succeed(&head, trades, entry.key(), book, change);
  *book.mutable_changes() = changes_after(head, trades, {}, after, aliases, format);
  book.set_size(after != nullptr
                    ? after->positions.size()
                    : std::max<std::size_t>(book.size(), book.changes().values_size()));
  if (after != nullptr && !fit_an_entry(book.changes())) {
    attach(head.id(), values_of(after->positions), book, entry);
  }
  entry.set_value(book.SerializeAsString());
  *change.add_writes() = std::move(entry);
  return change;
}

const wire::Book::Earlier* step_back(const BookHead& head, Version version) {
  const auto& earlier = head.book.earlier();
  if (head.sealed < count(version) || earlier.empty()) return nullptr;
  const auto too_late = [&](const auto& each) { return each.sealed() >= count(version); };
  return &*std::find_if(earlier.begin(), earlier.end() - 1, too_late);
}

}  // namespace comove::risk
