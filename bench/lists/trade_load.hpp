#pragma once

#include <fmt/format.h>

#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <random>
#include <set>
#include <string>
#include <vector>

#include "catalog/audit.hpp"
#include "catalog/book_entry.hpp"
#include "catalog/list_view.hpp"
#include "catalog/trades.hpp"
#include "client/catalog_client.hpp"

namespace comove {

/// Sends the gateways what one publisher does for its desks' trades, with filler for positions: a
/// pool of their batches every 20 ms, and the folds of those that have grown old.
class TradeLoad {
 public:
  struct Share {
    int books = 0;
    /// In a second, at all the publishers.
    int trades = 0;
    int rank = 0;
    int publishers = 0;
  };
  /// Is told of each batch, and when its pool was sent.
  using OnDone = std::function<void(Instant since, bool is_made)>;

  static wire::CatalogEntry book_entry(int number) {
    wire::Book book;
    book.set_owner(desk_of(number));
    wire::CatalogEntry entry;
    entry.set_key(risk::kBookPrefix + id_of(number));
    entry.set_value(book.SerializeAsString());
    entry.set_attachment(std::string(100, 'p'));
    return entry;
  }

  static wire::CatalogEntry rule_entry(int number) {
    wire::CatalogEntry entry;
    entry.set_key(fmt::format("{}rule-{}@{}", prefix_of(KeyKind::kRule), number, desk_of(number)));
    entry.set_value(std::string(200, 'r'));
    return entry;
  }

  TradeLoad(Env& env, const Cluster& cluster, Share share, OnDone on_done)
      : env_(env),
        share_(share),
        on_done_(std::move(on_done)),
        random_(share.rank),
        catalog_(env, cluster, "trader",
                 {risk::kBookPrefix, risk::kTradesPrefix, prefix_of(KeyKind::kTradeStream),
                  prefix_of(KeyKind::kFence), prefix_of(KeyKind::kRule), lists::kViewPrefix},
                 {}),
        due_at_(env.now()),
        trading_(env.every(20ms, [this] { trade(); })),
        folding_(env.every(230ms, [this] { fold(); })) {}

 private:
  static constexpr int kDesks = 50;
  /// As risk::Folder::kKeptBatches and kChangeBytes.
  static constexpr std::size_t kKeptPools = 4096;
  static constexpr std::size_t kFoldBytes = 64 << 10;

  struct Pool {
    std::string key;
    std::uint64_t revision = 0;
    std::set<int> books;
  };

  static std::string desk_of(int book) { return fmt::format("user:desk-{}", book % kDesks); }
  static std::string id_of(int book) { return fmt::format("book-{}@{}", book, desk_of(book)); }

  static wire::CatalogEntry& add(wire::CatalogChange& change, std::string key) {
    wire::CatalogEntry& entry = *change.add_writes();
    entry.set_key(std::move(key));
    return entry;
  }

  void add_position(wire::Positions& positions) {
    positions.mutable_symbols()->append(fmt::format("S{:05}\n", random_() % 100'000));
    positions.add_values(1);
  }

  /// The books' shares follow Zipf's law. A desk keeps to one publisher.
  Pool draw_pool() {
    Pool pool{fmt::format("{}{:016x}", risk::kTradesPrefix, env_.entropy())};
    for (; due_at_ < env_.now();
         due_at_ +=
         std::llround(1e9 * std::exponential_distribution(1.0 * share_.trades)(random_)) * 1ns) {
      const double drawn = std::pow(share_.books, std::uniform_real_distribution()(random_));
      const int book = static_cast<int>(drawn) - 1;
      if (book % kDesks % share_.publishers == share_.rank) pool.books.insert(book);
    }
    return pool;
  }

  void trade() {
    if (!catalog_.has_copy()) due_at_ = env_.now();
    if (pooling_ || share_.trades == 0) return;
    Pool pool = draw_pool();
    if (pool.books.empty()) return;
    wire::CatalogChange change;
    wire::Trades trades;
    std::set<std::string> desks;
    for (const int book : pool.books) {
      wire::Trades::OfBook& own = *trades.add_books();
      own.set_book(id_of(book));
      own.set_room(100'000);
      add_position(*own.mutable_positions());
      desks.insert(desk_of(book));
    }
    add(change, pool.key).set_value(trades.SerializeAsString());
    catalog_.copy().require_unchanged(change, std::string(Catalog::kRestoredKey));
    for (const std::string& desk : desks) add_stream(desk, change);
    auto done = [this, pool = std::move(pool), batches = desks.size(),
                 since = env_.now()](const wire::CatalogOutcome& outcome) mutable {
      const bool is_made = outcome.verdict() == wire::CatalogOutcome::MADE;
      for (std::size_t batch = 0; batch < batches; ++batch) on_done_(since, is_made);
      pool.revision = outcome.revision();
      if (is_made) pools_.push_back(std::move(pool));
      pooling_.reset();
    };
    pooling_ = catalog_.change(std::move(change), std::move(done));
  }

  void add_stream(const std::string& desk, wire::CatalogChange& change) {
    const std::string key = fmt::format("{}trades@{}", prefix_of(KeyKind::kTradeStream), desk);
    catalog_.copy().require_unchanged(change, key);
    catalog_.copy().require_unchanged(
        change, fmt::format("{}{}", prefix_of(KeyKind::kFence), lists::stable_hash(key) % 4096));
    wire::CatalogEntry& stream = add(change, key);
    stream.set_value(std::string(12, 's'));
    stream.set_expires_ns(count(env_.wall_clock() + 24h));
    wire::CatalogEntry& audit = add(change, fmt::format("{}{:016x}", kAuditPrefix, env_.entropy()));
    audit.set_removed(true);
    audit.set_value(std::string(220, 'a'));
  }

  /// A short run starts with no old pools. So these are folded sooner, and no more often.
  void fold() {
    if (folded_) return;
    wire::CatalogChange change;
    const std::size_t kept = kKeptPools / share_.publishers;
    for (; pools_.size() > kept / 4 && change.ByteSizeLong() < kFoldBytes; pools_.pop_front()) {
      add(change, pools_.front().key).set_removed(true);
      ++removed_;
      for (const int book : pools_.front().books) {
        std::size_t& due = folds_due_[book];
        if (due > removed_) continue;
        due = removed_ + kept;
        add_fold(book, change);
      }
    }
    if (change.writes().empty()) return;
    folded_ = catalog_.change(std::move(change), [this](const auto&) { folded_.reset(); });
  }

  /// One in eight has its positions attached anew.
  void add_fold(int number, wire::CatalogChange& change) {
    const wire::CatalogEntry& former = *catalog_.copy().find(risk::kBookPrefix + id_of(number));
    catalog_.copy().require_unchanged(change, former.key());
    wire::Book book;
    book.set_owner(desk_of(number));
    wire::FormerBook past;
    wire::FormerBook::Traded& traded = *past.add_trades();
    traded.set_revision(pools_.front().revision);
    add_position(*traded.mutable_positions());
    risk::link_to(former, book, change, std::move(past));
    for (auto left = random_() % risk::kMostChanges; left > 0; --left) {
      add_position(*book.mutable_changes());
    }
    wire::CatalogEntry& entry = add(change, former.key());
    entry.set_value(book.SerializeAsString());
    if (random_() % 8 == 0) entry.set_attachment(std::string(7500, 'p'));
  }

  Env& env_;
  Share share_;
  OnDone on_done_;
  std::mt19937_64 random_;
  CatalogClient catalog_;
  Instant due_at_;
  std::deque<Pool> pools_;
  std::size_t removed_ = 0;
  /// By book, how many pools are removed before it is folded again.
  std::map<int, std::size_t> folds_due_;
  Handle pooling_;
  Handle folded_;
  Handle trading_;
  Handle folding_;
};

}  // namespace comove
