#pragma once

#include <array>
#include <cstdint>
#include <deque>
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

  /// Brings some rules' parts up to date with the books that they may read. Call it often. New
  /// parts apply after `sealed`.
  void review(UnixNanos now, Version sealed);

  /// The list views that these shards need. A rule on events needs a long past, so every
  /// publisher follows its view.
  std::set<std::string> list_views() const;
  /// Whether that may have changed since the last call.
  bool take_news() { return std::exchange(has_news_, false); }

 private:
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
  /// The shard and view of each that is listed.
  std::map<std::string, std::pair<std::size_t, std::string>> places_;
  /// Of all shards: the rules that cover each book, and the views of those on lists' events.
  std::set<std::string> covering_;
  std::map<std::string, std::string> event_views_;
  bool has_news_ = false;
  /// The rules whose parts are due, and what the books were at when they became so.
  std::deque<std::string> unreviewed_;
  std::uint64_t access_changes_ = 0;
  Instant reviewed_at_;
};

}  // namespace comove::risk
