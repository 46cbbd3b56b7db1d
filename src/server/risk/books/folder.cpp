#include "risk/books/folder.hpp"

#include <algorithm>
#include <set>
#include <utility>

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

}  // namespace

Folder::Folder(Env& env, CatalogClient& catalog, Books& books, const Checkers& checkers)
    : catalog_(catalog),
      books_(books),
      checkers_(checkers),
      timer_(env.every(kPeriod, [this] { work(); })) {}

void Folder::work() {
  const ShardSet share = checkers_.share();
  if (committing_ || share.none()) return;
  wire::CatalogChange change;
  std::set<HeadPtr> seen;
  std::vector<HeadPtr> due;
  const auto note = [&](const HeadPtr& head) {
    if (share[shard_of(head->id())] && seen.insert(head).second) due.push_back(head);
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
    for (const wire::Trades::OfBook& own : batch.trades->books()) {
      const HeadPtr head = books_.head_of(own.book());
      if (!head || head->revision >= revision) continue;
      is_folded = false;
      note(head);
    }
    if (is_folded && share[0]) add_write(change, batch.key, nullptr);
    looked_at += is_folded && !share[0] ? 0 : batch.trades->books_size();
    bytes -= batch.bytes;
    --batches;
  }

  bool has_more = looked_at >= kMostLookedAt;
  for (const HeadPtr& head : due) {
    // The rest are asked for all the same, so that they are read together.
    books_.fetch(head);
    has_more |= change.ByteSizeLong() >= kChangeBytes;
    if (change.ByteSizeLong() < kChangeBytes) add_fold(head, change);
  }
  if (change.writes().empty()) return;
  committing_ = catalog_.change(std::move(change), [this, has_more](const auto& outcome) {
    committing_.reset();
    if (has_more || outcome.verdict() == wire::CatalogOutcome::CONFLICT) work();
  });
}

void Folder::add_fold(const HeadPtr& head, wire::CatalogChange& change) {
  Trades trades = books_.trades_in(head->id());
  // One batch may have several for the book, and those go together.
  std::size_t size = 0;
  for (std::size_t bytes = 0; size < trades.size(); ++size) {
    if (bytes > Books::kBusyBytes && trades[size].revision != trades[size - 1].revision) break;
    bytes += bytes_of(*trades[size].positions);
  }
  trades = trades.first(size);
  const auto [after, is_coming] = books_.after(head, trades);
  if (is_coming) return;
  wire::CatalogChange own = fold(*head, trades, after.get(), books_.aliases());
  // What a restore holds of a book lapses unless it is written with it.
  if (const wire::CatalogEntry* held = catalog_.copy().held_of(head->entry.key())) {
    *own.add_writes() = *held;
  }
  if (own.ByteSizeLong() + change.ByteSizeLong() > Catalog::kMaxChangeBytes - kChangeBytes) return;
  change.MergeFrom(own);
}

}  // namespace comove::risk
