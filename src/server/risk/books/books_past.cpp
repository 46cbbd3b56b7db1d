// The part of Books that finds the positions of any time.
#include <algorithm>

#include "catalog/share.hpp"
#include "risk/books/books.hpp"

namespace comove::risk {
namespace {

/// How long these stay unused: what has been read, a book's newest positions, and its others.
constexpr Duration kReadKeepTime = 20s;
constexpr Duration kNewestKeepTime = 5min;
constexpr Duration kBuiltKeepTime = 2s;
/// Longer than a rule can be behind, with steps of a second.
constexpr Duration kAheadKeepTime = 90s;
constexpr std::size_t kMostBuilt = 4;

constexpr auto kIsHeld = [](const auto& kept) { return kept.value.use_count() > 1; };

/// Those that count at that version.
Trades counting_at(Trades trades, Version version) {
  return {trades.begin(), std::ranges::lower_bound(trades, count(version), {}, &Trade::sealed)};
}

/// Adds what turns `from` into `to`.
void add_difference(const Positions& from, const Positions& to, Version after,
                    std::vector<Books::Change>& changes) {
  const auto value_in = [](const Positions& positions, std::uint64_t key) {
    double sum = 0;
    for (const Position& it : std::ranges::equal_range(positions, key, {}, &Position::key)) {
      sum += it.value;
    }
    return sum;
  };
  Positions all;
  std::ranges::set_union(to, from, std::back_inserter(all), {}, &Position::key, &Position::key);
  for (const Position& position : all) {
    const double value = value_in(to, position.key);
    if (value == value_in(from, position.key)) continue;
    changes.push_back({after, position.key, std::string{position.symbol}, value});
  }
}

bool may_leave_other_spellings(Trades trades, const Aliases& aliases) {
  bool may = false;
  for (const Trade& trade : trades) {
    for_each_position(*trade.positions, [&](std::string_view name, double /*value*/) {
      may |= trade.positions->is_by_spelling() ? aliases.has_synonym(name)
                                               : aliases.symbol_of(name) != name;
    });
  }
  return may;
}

/// Adds what each trade makes of its instruments. `before` is the book before the first. It is null
/// if no other spelling of them can be left.
void add_trades(Trades trades, const Revision* before, const Aliases& aliases,
                std::vector<Books::Change>& changes) {
  std::map<std::uint64_t, std::map<std::string_view, double>> spellings;
  const auto set = [&](std::string_view name, double value) {
    if (!aliases.has_synonym(name)) return;
    const auto [own, is_new] = spellings.try_emplace(aliases.key_of(name));
    if (is_new) {
      const Positions& held = before->positions;
      for (const Position& it : std::ranges::equal_range(held, own->first, {}, &Position::key)) {
        own->second[it.symbol] = it.value;
      }
    }
    own->second[name] = value;
  };
  for (const Trade& trade : trades) {
    if (before != nullptr) for_each_spelling(*trade.positions, aliases, set);
    for_each_position(*trade.positions, [&](std::string_view name, double value) {
      const std::uint64_t key = aliases.key_of(name);
      if (const auto own = spellings.find(key); own != spellings.end()) {
        value = 0;
        for (const auto& [spelling, part] : own->second) value += part;
      }
      changes.push_back(
          {to_version(trade.sealed), key, std::string{aliases.symbol_of(name)}, value});
    });
  }
}

}  // namespace

Books::Book* Books::book_of(const BookHead& head) {
  const std::string_view id = head.id();
  const auto found = books_.find(absl::string_view{id.data(), id.size()});
  if (found == books_.end() || !found->second.head) return nullptr;
  return found->second.head->is_same_book(head) ? &found->second : nullptr;
}

Books::Stretch Books::former(const BookHead& head, const wire::Book::Earlier& earlier) {
  const std::uint64_t revision =
      earlier.replaced_in() != 0 ? earlier.replaced_in() : head.entry.revision();
  const std::tuple key{head.entry.key(), revision, earlier.sealed()};
  if (const auto found = formers_.find(key); found != formers_.end()) {
    if (found->second.value.head) found->second.used_at = env_.now();
    return {found->second.value.head, found->second.value.trades};
  }
  const auto take = [this, key](const std::optional<std::string>& bytes) {
    const auto past = std::make_shared<wire::FormerBook>();
    wire::CatalogEntry entry;
    Former read;
    if (bytes && past->ParseFromString(*bytes) && entry.ParseFromString(past->entry()) &&
        entry.key() == std::get<0>(key)) {
      read.head = std::make_shared<BookHead>(std::move(entry));
      for (const wire::FormerBook::Traded& it : past->trades()) {
        read.trades.push_back({it.revision(), it.sealed(), BasePtr{past, &it.positions()}});
      }
    }
    formers_[key] = {std::move(read), env_.now()};
    on_read_();
  };
  attachments_.read(revision, replaced_key(head.entry.key()), take);
  return {.is_coming = true};
}

Books::Stretch Books::stretch_at(const Book& book, Version version) {
  Stretch stretch = present(book);
  while (const auto* earlier = stretch.head ? step_back(*stretch.head, version) : nullptr) {
    const Version until = to_version(stretch.head->sealed);
    stretch = former(*stretch.head, *earlier);
    stretch.until = until;
  }
  return stretch;
}

Books::Found Books::at(const HeadPtr& head, Version version) {
  Book* book = book_of(*head);
  const Stretch stretch = book != nullptr ? stretch_at(*book, version) : Stretch{};
  if (!stretch.head) return {.is_coming = stretch.is_coming};
  return build(*book, stretch.head, counting_at(stretch.trades, version));
}

std::optional<Version> Books::shared_after(Book& book, int place, Version from) {
  const HeadPtr head = book.head;
  const std::string& share = head->book.shares(place);
  const std::int64_t date = date_of_share(head->book, place);
  const auto has_share = [&](const wire::Book& then) {
    for (int at = 0; at < then.shares_size(); ++at) {
      if (whom_of(then.shares(at)) == whom_of(share) && date_of_share(then, at) == date)
        return true;
    }
    return false;
  };
  Version& known = book.shared_after.try_emplace({share, date}, Version::max()).first->second;
  const Version after = std::max(from, to_version(date));
  // Before format 8 an earlier share can have the same date, so no entry may be passed over.
  while (after < known) {
    const Stretch stretch = stretch_at(book, known);
    if (stretch.is_coming) return std::nullopt;
    if (!stretch.head) {
      const Stretch first = stretch_at(book, after + 1s);
      if (first.is_coming) return std::nullopt;
      // What is lost shows nothing, and whoever reads it says so.
      return !first.head || has_share(first.head->book) ? after : known;
    }
    if (!has_share(stretch.head->book)) return known;
    const Version begins = to_version(stretch.head->sealed);
    known = begins < known ? begins : after;
  }
  return after;
}

std::optional<Version> Books::readable_after(const users::Caller& who, const HeadPtr& head,
                                             Version from) {
  Book* book = book_of(*head);
  if (book == nullptr) return Version::max();
  const HeadPtr present = book->head;
  users::Thing only{users::Thing::Kind::kBook, present->book.owner()};
  if (users::may(who, users::Action::kRead, only)) return from;
  Version earliest = Version::max();
  for (int place = 0; place < present->book.shares_size(); ++place) {
    only.shares = {present->book.shares(place)};
    if (!users::may(who, users::Action::kRead, only)) continue;
    const std::optional<Version> after = shared_after(*book, place, from);
    if (!after) return std::nullopt;
    earliest = std::min(earliest, *after);
  }
  return earliest;
}

Books::Found Books::shown_to(const users::Caller& who, const HeadPtr& head, Version version) {
  if (version == Version::max()) return at(head);
  const std::optional<Version> after = readable_after(who, head, version - 1s);
  if (!after) return {.is_coming = true};
  return *after < version ? at(head, version) : at(head);
}

Books::Found Books::after(const HeadPtr& head, Trades trades) {
  Book* book = book_of(*head);
  return book != nullptr ? build(*book, book->head, trades) : Found{};
}

void Books::collect(const Stretch& stretch, std::uint64_t floor, Version from, Version to,
                    std::vector<Stretch>& stretches) {
  stretches.push_back(stretch);
  if (!stretch.head) return;
  const auto& earlier = stretch.head->book.earlier();
  // Each leads to the entries between the one before it and itself.
  for (int at = earlier.size() - 1; at >= 0 && earlier[at].number() >= floor; --at) {
    const HeadPtr oldest = stretches.back().head;
    const bool may_be_enough = !oldest || oldest->sealed < count(from);
    if (may_be_enough && earlier[at].sealed() < count(from)) return;
    if (at > 0 && earlier[at - 1].sealed() >= count(to)) continue;
    const std::uint64_t next_floor = at > 0 ? earlier[at - 1].number() + 1 : 0;
    collect(former(*stretch.head, earlier[at]), std::max(floor, next_floor), from, to, stretches);
  }
}

Books::Changes Books::changes(const HeadPtr& head, Version from, Version to) {
  Book* book = book_of(*head);
  if (book == nullptr) return {.is_lost = true};
  std::vector<Stretch> stretches;
  collect(present(*book), 0, from, to, stretches);
  std::ranges::reverse(stretches);
  Changes found;
  for (const Stretch& stretch : stretches) {
    found.is_coming |= stretch.is_coming;
    found.is_lost |= !stretch.head && !stretch.is_coming;
  }
  if (found.is_coming || found.is_lost) return found;

  const auto is_before = [&](const Stretch& it) { return it.head->sealed < count(from); };
  auto stretch = std::ranges::partition_point(stretches, is_before);
  if (stretch != stretches.begin()) --stretch;
  for (const auto first = stretch; stretch != stretches.end(); ++stretch) {
    const BookHead& own = *stretch->head;
    if (stretch != first && own.sealed >= count(to)) break;
    if (stretch != first && own.book.through() == 0) {
      const Found before = build(*book, stretch[-1].head, stretch[-1].trades);
      const Found next = build(*book, stretch->head, {});
      for (const Found* each : {&before, &next}) {
        found.is_coming |= each->is_coming;
        found.is_lost |= !each->revision && !each->is_coming;
      }
      if (!before.revision || !next.revision) continue;
      add_difference(before.revision->positions, next.revision->positions, to_version(own.sealed),
                     found.changes);
    }
    const Trades trades = counting_at(stretch->trades, to);
    const Trades earlier = counting_at(trades, from);
    const Trades later = trades.subspan(earlier.size());
    Found before;
    if (may_leave_other_spellings(later, aliases_)) {
      before = build(*book, stretch->head, earlier);
      found.is_coming |= before.is_coming;
      found.is_lost |= !before.revision && !before.is_coming;
    }
    add_trades(later, before.revision.get(), aliases_, found.changes);
  }
  return found;
}

const BasePtr* Books::base(const HeadPtr& head) {
  static const BasePtr kEmpty = std::make_shared<wire::Positions>();
  if (head->book.base() == 0) return &kEmpty;
  const std::pair key{head->entry.key(), head->book.base()};
  if (const auto found = bases_.find(key); found != bases_.end()) {
    if (found->second.value) found->second.used_at = env_.now();
    return &found->second.value;
  }
  const auto take = [this, key, head](const std::optional<std::string>& bytes) {
    bases_[key] = {bytes ? base_of(*head, *bytes) : nullptr, env_.now()};
    on_read_();
  };
  attachments_.read(head->entry.attached_in(), head->entry.key(), take);
  return nullptr;
}

bool Books::fetch(const HeadPtr& head, Version version) {
  const Book* book = book_of(*head);
  const Stretch stretch = book != nullptr ? stretch_at(*book, version) : Stretch{};
  if (!stretch.head) return !stretch.is_coming;
  const Trades trades = counting_at(stretch.trades, version);
  const auto leads_there = [&](const Kept<RevisionPtr>& kept) {
    const std::uint64_t known = kept.value->head->revision;
    return known == stretch.head->revision ||
           (known > stretch.head->revision && !trades.empty() && known <= trades.back().revision);
  };
  return std::ranges::any_of(book->built, leads_there) || base(stretch.head) != nullptr;
}

Books::Found Books::build(Book& book, const HeadPtr& head, Trades trades) {
  const std::uint64_t wanted = trades.empty() ? head->revision : trades.back().revision;
  const auto later = std::ranges::upper_bound(
      book.built, wanted, {}, [](const auto& kept) { return kept.value->head->revision; });
  RevisionPtr start;
  if (later != book.built.begin() && later[-1].value->head->revision >= head->revision) {
    later[-1].used_at = env_.now();
    start = later[-1].value;
  } else {
    const BasePtr* stored = base(head);
    if (stored == nullptr || !*stored) return {.is_coming = stored == nullptr};
    start = std::make_shared<Revision>(head, **stored, aliases_);
    if (trades.empty()) keep(book, start);
  }
  const BookHead& known = *start->head;
  // After a restore, entries with other shares stand for the same revision.
  if (known.revision == wanted && known.book.number() == head->book.number()) return {start};

  const auto own = std::make_shared<BookHead>(*head);
  own->revision = wanted;
  if (!trades.empty()) own->sealed = trades.back().sealed;
  const Trades rest{std::ranges::upper_bound(trades, known.revision, {}, &Trade::revision),
                    trades.end()};
  RevisionPtr revision = std::make_shared<Revision>(own, *start, rest, aliases_);
  keep(book, revision);
  return {revision};
}

void Books::keep(Book& book, RevisionPtr revision) {
  auto& built = book.built;
  if (built.empty()) loaded_.emplace(revision->head->id());
  if (built.size() >= kMostBuilt) {
    built.erase(std::ranges::min_element(built.begin(), built.end() - 1, {}, [](const auto& it) {
      return std::pair{kIsHeld(it), it.used_at};
    }));
  }
  const auto place = std::ranges::upper_bound(
      built, revision->head->revision, {}, [](const auto& it) { return it.value->head->revision; });
  built.insert(place, {std::move(revision), env_.now()});
}

void Books::expect(const RevisionPtr& revision) {
  expected_[std::string{revision->head->id()}] = {revision, env_.now()};
}

void Books::forget_positions() {
  for (auto& [id, book] : books_) book.built.clear();
  bases_.clear();
  formers_.clear();
}

/// Such a rule is behind, and would fall further behind if it had to wait for the log.
bool Books::lies_ahead_of_a_rule(const std::string& key, std::uint64_t replaced_in,
                                 const Former& former) const {
  const Book* book = book_named(std::string_view(key).substr(kBookPrefix.size()));
  if (book == nullptr || !former.head) return false;
  const auto held = std::ranges::find_if(book->built, kIsHeld);
  const std::uint64_t last = former.trades.empty() ? replaced_in : former.trades.back().revision;
  return held != book->built.end() && held->value->head->revision < last;
}

void Books::tidy_up() {
  const Instant now = env_.now();
  std::erase_if(loaded_, [&](const std::string& id) {
    const auto book = books_.find(id);
    if (book == books_.end() || book->second.built.empty()) return true;
    auto& built = book->second.built;
    const auto is_unused = [&](const auto& kept) {
      return now - kept.used_at > (&kept == &built.back() ? kNewestKeepTime : kBuiltKeepTime);
    };
    // A rule that has fallen behind goes on from the one that it holds.
    const auto held = std::ranges::find_if(built, kIsHeld);
    built.erase(std::remove_if(built.begin(), held, is_unused), held);
    return built.empty();
  });
  const auto is_unused = [&](const auto& each) {
    return now - each.second.used_at > kReadKeepTime;
  };
  absl::erase_if(bases_, is_unused);
  absl::erase_if(formers_, [&](const auto& each) {
    const auto& [key, replaced_in, sealed] = each.first;
    return is_unused(each) && (now - each.second.used_at > kAheadKeepTime ||
                               !lies_ahead_of_a_rule(key, replaced_in, each.second.value));
  });
  absl::erase_if(expected_, is_unused);
}

}  // namespace comove::risk
