// The part of Books that follows the catalog.
#include "risk/books/books.hpp"

#include <algorithm>

namespace comove::risk {
namespace {

constexpr Duration kTidyPeriod = 1s;

}  // namespace

Books::Books(Env& env, Attachments& attachments, const Aliases& aliases,
             std::function<void()> on_read)
    : env_(env),
      attachments_(attachments),
      aliases_(aliases),
      on_read_(std::move(on_read)),
      timer_(env.every(kTidyPeriod, [this] { tidy_up(); })) {}

void Books::take(const Catalog& catalog, const std::vector<std::string>& keys) {
  // An entry that takes trades in is matched against them, so they come first and go last.
  for (const std::string& key : keys) {
    const wire::CatalogEntry* entry = key.starts_with(kTradesPrefix) ? catalog.find(key) : nullptr;
    if (entry != nullptr) add_batch(*entry);
  }
  for (const std::string& key : keys) {
    if (key.starts_with(kBookPrefix)) take_head(key.substr(kBookPrefix.size()), catalog.find(key));
  }
  for (const std::string& key : keys) {
    if (key.starts_with(kTradesPrefix) && catalog.find(key) == nullptr) remove_batch(key);
  }
}

void Books::add_batch(const wire::CatalogEntry& entry) {
  remove_batch(entry.key());
  // A restored log may give a revision again.
  if (const auto other = batches_.find(entry.revision()); other != batches_.end()) {
    remove_batch(std::string{other->second.key});
  }
  const auto trades = std::make_shared<wire::Trades>();
  trades->ParseFromString(entry.value());
  for (const wire::Trades::OfBook& own : trades->books()) {
    Book& book = books_[own.book()];
    book.trades.insert(
        std::ranges::upper_bound(book.trades, entry.revision(), {}, &Trade::revision),
        {entry.revision(), entry.sealed(), BasePtr{trades, &own.positions()}});
    book.traded_bytes += bytes_of(own.positions());
    if (book.traded_bytes > kBusyBytes) busy_.insert(own.book());
  }
  batches_[entry.revision()] = {entry.key(), entry.value().size(), to_time(entry.written_ns()),
                                trades};
  batch_revisions_[entry.key()] = entry.revision();
  batches_bytes_ += entry.value().size();
}

void Books::remove_batch(const std::string& key) {
  const auto revision = batch_revisions_.extract(key);
  if (!revision) return;
  const Batch batch = std::move(batches_.extract(revision.mapped()).mapped());
  batches_bytes_ -= batch.bytes;
  for (const wire::Trades::OfBook& own : batch.trades->books()) {
    const auto found = books_.find(own.book());
    Book& book = found->second;
    book.trades.erase(
        std::ranges::lower_bound(book.trades, revision.mapped(), {}, &Trade::revision));
    book.traded_bytes -= bytes_of(own.positions());
    if (book.traded_bytes <= kBusyBytes) busy_.erase(own.book());
    if (!book.head && book.trades.empty()) books_.erase(found);
  }
}

void Books::take_head(const std::string& id, const wire::CatalogEntry* entry) {
  Book& book = books_[id];
  const HeadPtr head = entry != nullptr ? std::make_shared<const BookHead>(*entry) : nullptr;
  const HeadPtr former = book.head;
  const bool is_same = former && head && head->is_same_book(*former);
  if (is_same) keep_former(book, head);
  if (!is_same) book.built.clear();
  book.head = head;

  const auto circle = [](const BookHead& of) { return Circle{of.book.owner(), of.thing().shares}; };
  const bool has_moved = !is_same || circle(*former) != circle(*head);
  access_changes_ += has_moved ? 1 : 0;
  if (has_moved) book.shared_after.clear();
  if (former) tally(*former, false);
  if (former && has_moved) {
    const auto own = circles_.find(circle(*former));
    own->second.erase(id);
    if (own->second.empty()) circles_.erase(own);
  }
  if (!head) {
    heads_.erase(id);
    if (book.trades.empty()) books_.erase(id);
    return;
  }
  heads_[id] = head;
  tally(*head, true);
  if (has_moved) circles_[circle(*head)].insert(id);
  const auto expected = expected_.extract(id);
  if (expected && expected.mapped().value->head->entry.value() == entry->value()) {
    keep(book, std::make_shared<Revision>(head, *expected.mapped().value, Trades{}, aliases_));
  }
}

/// Rules are about to ask for it, and we have all that the log would give.
void Books::keep_former(Book& book, const HeadPtr& next) {
  const auto& earlier = next->book.earlier();
  if (earlier.empty() || earlier.rbegin()->number() != book.head->book.number()) return;
  const Trades since = present(book).trades;
  const Trades taken{since.begin(),
                     std::ranges::upper_bound(since, next->revision, {}, &Trade::revision)};
  if (taken.size() != next->book.trades()) return;
  formers_[{next->entry.key(), next->entry.revision(), book.head->sealed}] = {
      {book.head, {taken.begin(), taken.end()}}, env_.now()};

  // An entry that has only taken in trades needs no reading either.
  if (next->book.through() == 0 || book.built.empty()) return;
  const Kept<RevisionPtr> newest = book.built.back();
  const std::uint64_t known = newest.value->head->revision;
  if (known < book.head->revision || known >= next->revision) return;
  const Trades rest{std::ranges::upper_bound(taken, known, {}, &Trade::revision), taken.end()};
  book.built.push_back(
      {std::make_shared<Revision>(next, *newest.value, rest, aliases_), newest.used_at});
}

void Books::tally(const BookHead& head, bool is_added) {
  Count& own = owners_[head.book.owner()];
  const std::size_t charge = Catalog::charge_of(head.entry);
  for (Count* each : {&all_, &own}) {
    each->charge = is_added ? each->charge + charge : each->charge - charge;
    each->books = is_added ? each->books + 1 : each->books - 1;
    each->positions =
        is_added ? each->positions + head.book.size() : each->positions - head.book.size();
  }
  if (own.books == 0) owners_.erase(head.book.owner());
}

Books::Count Books::count_of(const std::string& owner) const {
  const auto found = owners_.find(owner);
  return found != owners_.end() ? found->second : Count{};
}

const Books::Book* Books::book_named(std::string_view id) const {
  const auto found = books_.find(absl::string_view{id.data(), id.size()});
  return found != books_.end() && found->second.head ? &found->second : nullptr;
}

HeadPtr Books::head_of(std::string_view id) const {
  const Book* book = book_named(id);
  return book != nullptr ? book->head : nullptr;
}

HeadPtr Books::find(const users::Caller& who, std::string_view id) const {
  HeadPtr head = head_of(id);
  return head && users::may(who, users::Action::kRead, head->thing()) ? head : nullptr;
}

std::vector<HeadPtr> Books::readable(const users::Caller& who) const {
  std::vector<const std::set<std::string>*> open;
  for (const auto& [circle, ids] : circles_) {
    const users::Thing thing{users::Thing::Kind::kBook, circle.first, circle.second};
    if (users::may(who, users::Action::kRead, thing)) open.push_back(&ids);
  }
  std::vector<HeadPtr> heads;
  if (open.size() == circles_.size()) {
    for (const auto& [id, head] : heads_) heads.push_back(head);
    return heads;
  }
  for (const std::set<std::string>* ids : open) {
    for (const std::string& id : *ids) heads.push_back(books_.at(id).head);
  }
  std::ranges::sort(heads, {}, &BookHead::id);
  return heads;
}

std::size_t Books::count_readable(const users::Caller& who) const {
  std::size_t books = 0;
  for (const auto& [circle, ids] : circles_) {
    const users::Thing thing{users::Thing::Kind::kBook, circle.first, circle.second};
    if (users::may(who, users::Action::kRead, thing)) books += ids.size();
  }
  return books;
}

Books::Stretch Books::present(const Book& book) {
  return {book.head,
          {std::ranges::upper_bound(book.trades, book.head->revision, {}, &Trade::revision),
           book.trades.end()}};
}

Trades Books::trades_in(std::string_view id) const {
  const Book* book = book_named(id);
  return book != nullptr ? present(*book).trades : Trades{};
}

Trades Books::trades_after(std::string_view id, std::uint64_t revision) const {
  const Trades trades = trades_in(id);
  return {std::ranges::upper_bound(trades, revision, {}, &Trade::revision), trades.end()};
}

std::size_t Books::traded_bytes(std::string_view id) const {
  const Book* book = book_named(id);
  if (book == nullptr) return 0;
  std::size_t bytes = book->traded_bytes;
  for (const Trade& trade : book->trades) {
    if (trade.revision > book->head->revision) break;
    bytes -= bytes_of(*trade.positions);
  }
  return bytes;
}

std::uint64_t Books::revision_of(const BookHead& head) const {
  const Trades trades = trades_in(head.id());
  return trades.empty() ? head.revision : trades.back().revision;
}

}  // namespace comove::risk
