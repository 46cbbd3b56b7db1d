#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "catalog/catalog.hpp"
#include "client/attachments.hpp"
#include "risk/books/book.hpp"

namespace comove::risk {

/// A publisher's copy of the books. It has each one's entry and the trades since. It reads
/// positions from the log as they are asked for, and keeps them while they are in use.
///
/// A call that takes a head is about that book as it is now, even if the head is an older one.
class Books {
 public:
  using Heads = std::map<std::string, HeadPtr, std::less<>>;

  static constexpr std::size_t kBusyBytes = 128 << 10;

  struct Found {
    /// Null while it is being read, and if the log no longer has it.
    RevisionPtr revision;
    bool is_coming = false;
  };

  /// A position's new value, which counts for the versions after `after`.
  struct Change {
    Version after;
    std::uint64_t key = 0;
    std::string symbol;
    double value = 0;
  };
  struct Changes {
    /// In order. They are whole only if none of the rest is set.
    std::vector<Change> changes;
    bool is_coming = false;
    bool is_lost = false;
  };

  /// As of the books' entries.
  struct Count {
    std::size_t books = 0;
    std::size_t positions = 0;
    /// As Catalog::charge_of().
    std::size_t charge = 0;
  };

  /// An entry of the catalog that holds trades.
  struct Batch {
    std::string key;
    std::size_t bytes = 0;
    UnixNanos written_at;
    std::shared_ptr<const wire::Trades> trades;
  };

  /// `on_read` is called when something that was coming may have come.
  Books(Env& env, Attachments& attachments, const Aliases& aliases, std::function<void()> on_read);

  /// Takes the books and trades among the keys that one update has changed.
  void take(const Catalog& catalog, const std::vector<std::string>& keys);
  /// The log may have lost its end, and give revisions again.
  void forget_positions();

  const Aliases& aliases() const { return aliases_; }
  /// By id.
  const Heads& heads() const { return heads_; }
  /// Null if there is none.
  HeadPtr head_of(std::string_view id) const;
  /// Null unless there is such a book, and the caller may read it.
  HeadPtr find(const users::Caller& who, std::string_view id) const;
  /// All such, in the order of their ids.
  std::vector<HeadPtr> readable(const users::Caller& who) const;
  std::size_t count_readable(const users::Caller& who) const;
  /// It rises whenever a book is made, deleted or shared otherwise.
  std::uint64_t access_changes() const { return access_changes_; }
  Count count_of_all() const { return all_; }
  Count count_of(const std::string& owner) const;

  /// Those that the present entry has not taken in. They are valid until the catalog changes.
  Trades trades_in(std::string_view id) const;
  /// Those of them that are later than that revision.
  Trades trades_after(std::string_view id, std::uint64_t revision) const;
  /// Of all trades_in(), as bytes_of().
  std::size_t traded_bytes(std::string_view id) const;
  /// The ids of the books for which that may be over kBusyBytes.
  const std::set<std::string>& busy() const { return busy_; }
  /// The book's present revision, with those trades.
  std::uint64_t revision_of(const BookHead& head) const;
  /// By revision.
  const std::map<std::uint64_t, Batch>& batches() const { return batches_; }
  std::size_t batches_bytes() const { return batches_bytes_; }

  /// The revision of a present book that applied at `version`.
  Found at(const HeadPtr& head, Version version = Version::max());
  /// Starts to read what at() needs, and builds nothing. Returns whether nothing is left to read.
  bool fetch(const HeadPtr& head, Version version = Version::max());
  /// What one who may read the book now has a right to: the versions after this one, which is
  /// `from` or later. Empty while that is being read. Whatever tells a user of the past asks this.
  std::optional<Version> readable_after(const users::Caller& who, const HeadPtr& head,
                                        Version from);
  /// As at(), but the present revision stands in for what the caller has no right to.
  Found shown_to(const users::Caller& who, const HeadPtr& head, Version version);
  /// The present entry's positions after these, which are the first of trades_in().
  Found after(const HeadPtr& head, Trades trades);
  /// What counts at `to`, and did not yet at `from`.
  Changes changes(const HeadPtr& head, Version from, Version to);

  /// While this stays the same, what is coming only waits for its turn or its answer.
  std::uint64_t failed_reads() const { return attachments_.failures(); }

  /// Saves reading the attachment of a revision that we are about to make.
  void expect(const RevisionPtr& revision);

 private:
  /// A null value says that the log no longer has it.
  template <typename Value>
  struct Kept {
    Value value;
    Instant used_at;
  };
  /// An entry, and the trades from there to the next.
  struct Former {
    HeadPtr head;
    std::vector<Trade> trades;
  };
  /// The same, borrowed. The head is null if that is coming or lost.
  struct Stretch {
    HeadPtr head;
    Trades trades;
    bool is_coming = false;
    /// The last version that it counts for, if stretch_at() has found it for one of its own.
    Version until = Version::max();
  };
  struct Book {
    /// Null if only trades are left of it.
    HeadPtr head;
    /// Of every batch that names it.
    std::vector<Trade> trades;
    std::size_t traded_bytes = 0;
    /// In rising order of revision.
    std::vector<Kept<RevisionPtr>> built;
    /// By a present share and its date: it is known to hold for the versions after this one.
    std::map<std::pair<std::string, std::int64_t>, Version> shared_after;
  };
  /// The books that have the same owner and shares.
  using Circle = std::pair<std::string, std::vector<std::string>>;

  void add_batch(const wire::CatalogEntry& entry);
  void remove_batch(const std::string& key);
  void take_head(const std::string& id, const wire::CatalogEntry* entry);
  void keep_former(Book& book, const HeadPtr& next);
  void tally(const BookHead& head, bool is_added);

  /// Null if the book has been deleted.
  Book* book_of(const BookHead& head);
  const Book* book_named(std::string_view id) const;
  static Stretch present(const Book& book);
  Stretch stretch_at(const Book& book, Version version);
  /// As readable_after(), for the present share in that place.
  std::optional<Version> shared_after(Book& book, int place, Version from);
  Stretch former(const BookHead& head, const wire::Book::Earlier& earlier);
  /// Adds this stretch, and then those back to number `floor` that may bear on the versions.
  void collect(const Stretch& stretch, std::uint64_t floor, Version from, Version to,
               std::vector<Stretch>& stretches);
  /// Null while it is being read.
  const BasePtr* base(const HeadPtr& head);
  Found build(Book& book, const HeadPtr& head, Trades trades);
  void keep(Book& book, RevisionPtr revision);
  bool lies_ahead_of_a_rule(const std::string& key, std::uint64_t replaced_in,
                            const Former& former) const;
  void tidy_up();

  Env& env_;
  Attachments& attachments_;
  const Aliases& aliases_;
  std::function<void()> on_read_;
  Heads heads_;
  absl::node_hash_map<std::string, Book> books_;
  std::map<Circle, std::set<std::string>> circles_;
  std::uint64_t access_changes_ = 0;
  Count all_;
  absl::flat_hash_map<std::string, Count> owners_;
  std::map<std::uint64_t, Batch> batches_;
  absl::flat_hash_map<std::string, std::uint64_t> batch_revisions_;
  std::size_t batches_bytes_ = 0;
  std::set<std::string> busy_;
  /// The ids of those that have positions in memory.
  std::set<std::string> loaded_;
  /// By the book's key and the attachment's hash.
  absl::flat_hash_map<std::pair<std::string, std::uint64_t>, Kept<BasePtr>> bases_;
  /// By the book's key, the revision that replaced it, and its own `sealed`.
  absl::node_hash_map<std::tuple<std::string, std::uint64_t, std::int64_t>, Kept<Former>> formers_;
  /// By the book's id.
  absl::flat_hash_map<std::string, Kept<RevisionPtr>> expected_;
  Handle timer_;
};

}  // namespace comove::risk
