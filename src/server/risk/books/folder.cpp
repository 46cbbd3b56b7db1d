#include "risk/books/folder.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <utility>

#include "catalog/active_format.hpp"
#include "risk/checking/rules.hpp"

namespace comove::risk {
namespace {

/// It is no whole part of a second, so as to meet few closes.
constexpr Duration kPeriod = 230ms;
/// A gateway parses the whole change for a reader of any one book in it.
constexpr std::size_t kChangeBytes = 64 << 10;
/// Bounds on the work of one look.
constexpr std::size_t kMostBooks = 256;
constexpr std::size_t kMostLookedAt = 4096;
constexpr Duration kLongestPause = 5min;

/// Keeps a quarter of their room free for new ones. Those that were last used stay.
void forget_old_streams(const Catalog& catalog, wire::CatalogChange& change) {
  constexpr std::size_t kMostAtOnce = 2048;
  if (catalog.charged_to(Room::kStreams) <= budget_of(Room::kStreams) / 4 * 3) return;
  std::vector<const wire::CatalogEntry*> all;
  for (const auto& [key, entry] : catalog.starting_with(prefix_of(KeyKind::kTradeStream))) {
    all.push_back(&entry);
  }
  std::ranges::sort(all, {}, &wire::CatalogEntry::revision);
  all.resize(std::min(all.size(), kMostAtOnce));
  for (const wire::CatalogEntry* entry : all) {
    catalog.require_unchanged(change, entry->key());
    add_write(change, entry->key(), nullptr);
  }
}

}  // namespace

Folder::Folder(Env& env, CatalogClient& catalog, Books& books, const Checkers& checkers)
    : env_(env),
      catalog_(catalog),
      books_(books),
      checkers_(checkers),
      timer_(env.every(kPeriod, [this] { work(); })) {}

void Folder::work() {
  if (committing_ || checkers_.share().none()) return;
  std::erase_if(misfits_, [this](const auto& it) { return books_.trades_in(it.first).empty(); });
  // What did not fit in an earlier format may now.
  const std::uint32_t format = active_format(catalog_.copy());
  if (std::exchange(format_, format) != format) misfits_.clear();
  wire::CatalogChange change;
  bool has_more = false;
  std::vector<std::string> ids;
  for (const HeadPtr& head : find_due(change, has_more)) {
    // The rest are asked for all the same, so that they are read together.
    books_.fetch(head);
    has_more |= change.ByteSizeLong() >= kChangeBytes;
    if (change.ByteSizeLong() < kChangeBytes && add_fold(head, change))
      ids.emplace_back(head->id());
  }
  if (checkers_.share()[0]) forget_old_streams(catalog_.copy(), change);
  if (!change.writes().empty()) return commit(std::move(change), std::move(ids), has_more);
  fold_a_misfit();
}

void Folder::fold_a_misfit() {
  for (const auto& [id, misfit] : misfits_) {
    wire::CatalogChange change;
    if (env_.now() < misfit.due_at || books_.trades_in(id).empty()) continue;
    if (add_fold(books_.head_of(id), change)) return commit(std::move(change), {id}, false);
  }
}

std::vector<HeadPtr> Folder::find_due(wire::CatalogChange& change, bool& has_more) {
  const ShardSet share = checkers_.share();
  std::set<HeadPtr> seen;
  std::vector<HeadPtr> due;
  const auto note = [&](const HeadPtr& head) {
    if (misfits_.contains(head->id())) return false;
    if (share[shard_of(head->id())] && seen.insert(head).second) due.push_back(head);
    return true;
  };
  for (const std::string& id : books_.busy()) {
    if (books_.traded_bytes(id) > Books::kBusyBytes) note(books_.head_of(id));
  }
  std::size_t bytes = books_.batches_bytes();
  std::size_t batches = books_.batches().size();
  std::size_t looked_at = 0;
  for (const auto& [revision, batch] : books_.batches()) {
    const bool is_kept = bytes <= kKeptBytes && batches <= kKeptBatches &&
                         checkers_.now() < batch.written_at + kKeptTime;
    if (is_kept || due.size() >= kMostBooks || looked_at >= kMostLookedAt) break;
    bool is_folded = true;
    bool has_work = false;
    for (const wire::Trades::OfBook& own : batch.trades->books()) {
      const HeadPtr head = books_.head_of(own.book());
      if (!head || head->revision >= revision) continue;
      is_folded = false;
      has_work |= note(head);
    }
    if (is_folded && share[0]) add_write(change, batch.key, nullptr);
    if (has_work || (is_folded && share[0])) looked_at += batch.trades->books_size();
    bytes -= batch.bytes;
    --batches;
  }
  has_more = looked_at >= kMostLookedAt;
  return due;
}

void Folder::commit(wire::CatalogChange change, std::vector<std::string> ids, bool has_more) {
  using Outcome = wire::CatalogOutcome;
  auto done = [this, ids = std::move(ids), has_more](const Outcome& outcome) {
    committing_.reset();
    const Outcome::Verdict verdict = outcome.verdict();
    const bool was_alone = ids.size() == 1 && misfits_.contains(ids.front());
    for (const std::string& id : ids) {
      if (verdict == Outcome::MADE) misfits_.erase(id);
      if (verdict != Outcome::FULL && verdict != Outcome::TOO_LARGE) continue;
      Misfit& misfit = misfits_[id];
      if (was_alone && misfit.pause == kPeriod) {
        spdlog::warn("a book's trades cannot be folded: {}",
                     active_format(catalog_.copy()) < wire::kFormat8
                         ? "run `comove upgrade finish`"
                         : "its positions are lost, and books have no room left");
      }
      misfit.pause = std::clamp(2 * misfit.pause, kPeriod, kLongestPause);
      misfit.due_at = env_.now() + misfit.pause;
    }
    // Only the first repeat is at once.
    const bool was_void = std::exchange(was_void_, verdict == Outcome::CONFLICT);
    if (was_void_ ? !was_void : has_more && verdict == Outcome::MADE) return work();
    if (!was_alone) fold_a_misfit();
  };
  committing_ = catalog_.change(std::move(change), std::move(done));
}

bool Folder::add_fold(const HeadPtr& head, wire::CatalogChange& change) {
  Trades trades = books_.trades_in(head->id());
  // One batch may have several for the book, and those go together.
  std::size_t size = 0;
  for (std::size_t bytes = 0; size < trades.size(); ++size) {
    if (bytes > Books::kBusyBytes && trades[size].revision != trades[size - 1].revision) break;
    bytes += bytes_of(*trades[size].positions);
  }
  trades = trades.first(size);
  const auto [after, is_coming] = books_.after(head, trades);
  if (is_coming) return false;
  change.MergeFrom(
      fold(*head, trades, after.get(), books_.aliases(), active_format(catalog_.copy())));
  // What a restore holds of a book lapses unless it is written with it.
  if (const wire::CatalogEntry* held = catalog_.copy().held_of(head->entry.key())) {
    *change.add_writes() = *held;
  }
  return true;
}

}  // namespace comove::risk
