#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <utility>

#include "risk/books/books.hpp"
#include "risk/checking/rules.hpp"
#include "risk/checking/shard_of.hpp"

namespace comove::risk {

/// The rules and parts of some shards. A part is a copy of its rule that names one book.
class ShardRules {
 public:
  /// By the id of their view. None is empty.
  using ByView = std::map<std::string, Rules::OfView>;

  /// The cluster takes no further rule on every book that would make more parts than this.
  static constexpr std::size_t kMostParts = 500'000;
  /// New books and shares make parts too, and a shard has no more than these.
  static constexpr std::size_t kMostPartsInShard = kMostParts / kShards * 5 / 4;

  /// The references outlive this.
  ShardRules(Env& env, const Catalog& catalog, const Rules& rules, const Books& books)
      : env_(env), catalog_(catalog), rules_(rules), books_(books) {}

  /// From now on it lists these shards, and no others. `now` is the cluster's time.
  void list(ShardSet shards, UnixNanos now);
  ShardSet listed() const { return listed_; }
  const ByView& of(std::size_t shard) const { return shards_.at(shard); }
  /// Of a rule or a part.
  bool has(const std::string& id) const { return places_.contains(id); }

  /// Call it once Rules has taken a change of that rule.
  void take(const std::string& id);

  /// Call it once Books has taken a change that may have made, deleted or shared that book.
  void take_book(const std::string& id);

  /// Brings some rules' parts up to date with their owners' rights. Call it often. New parts apply
  /// after `sealed`.
  void review(UnixNanos now, Version sealed);

  /// About how many parts all shards have.
  std::size_t all_parts() const;
  /// Those that a rule on every book watches, so that any shard may need them.
  std::set<std::string> covered_views() const;

  /// The list views that these shards need. A rule on events needs a long past, so every
  /// publisher follows its view.
  std::set<std::string> list_views() const;
  /// Whether that may have changed since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

 private:
  /// A rule that covers each book.
  struct Covering {
    /// Its parts are of the books that this caller may read.
    users::Caller reader;
    /// Those that have no room for all of them.
    ShardSet full;
  };

  /// Returns the part's id.
  std::string add_part(const std::string& id, Covering& covering, const BookHead& head,
                       Version after);
  void add(const std::string& id, std::size_t shard, const Rule& rule);
  void remove(const std::string& id);
  void expand(const std::string& id, Version after);

  Env& env_;
  const Catalog& catalog_;
  const Rules& rules_;
  const Books& books_;
  UnixNanos now_;
  ShardSet listed_;
  std::array<ByView, kShards> shards_;
  std::array<std::size_t, kShards> parts_{};
  /// The shard and view of each that is listed.
  std::map<std::string, std::pair<std::size_t, std::string>> places_;
  /// Of all shards: the rules that cover each book, and the views of those on lists' events.
  std::map<std::string, Covering> covering_;
  std::map<std::string, std::string> event_views_;
  bool has_news_ = false;
  /// The rules whose parts are due.
  std::set<std::string> unreviewed_;
  Instant reviewed_at_;
};

}  // namespace comove::risk
