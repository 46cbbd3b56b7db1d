#include "risk/checking/shard_rules.hpp"

#include <vector>

#include "exposure/rule_checker.hpp"

namespace comove::risk {
namespace {

/// Parts follow the books this often, and their owners' rights this often.
constexpr Duration kBooksPeriod = 500ms;
constexpr Duration kRightsPeriod = 5s;
constexpr Duration kSlice = 1ms;

}  // namespace

void ShardRules::list(ShardSet shards, UnixNanos now) {
  now_ = now;
  const ShardSet added = shards & ~listed_;
  if (std::exchange(listed_, shards) == shards) return;
  has_news_ = true;
  std::erase_if(places_, [&](const auto& each) { return !shards[each.second.first]; });
  for (std::size_t shard = 0; shard < kShards; ++shard) {
    if (!shards[shard]) shards_.at(shard).clear();
  }
  if (added.none()) return;
  for (const auto& [view, rules] : rules_.by_view()) {
    for (const auto& [id, rule] : rules) {
      if (const std::size_t shard = shard_of(id, rule.terms); added[shard]) add(id, shard, rule);
    }
  }
  for (const std::string& id : covering_) expand(id, {});
}

void ShardRules::add(const std::string& id, std::size_t shard, const Rule& rule) {
  const auto [view, is_new] = shards_.at(shard).try_emplace(rule.terms.view());
  has_news_ |= is_new;
  view->second.emplace(id, rule);
  places_[id] = {shard, view->first};
}

void ShardRules::remove(const std::string& id) {
  const auto place = places_.extract(id);
  if (!place) return;
  ByView& views = shards_.at(place.mapped().first);
  const auto view = views.find(place.mapped().second);
  view->second.erase(id);
  if (!view->second.empty()) return;
  views.erase(view);
  has_news_ = true;
}

void ShardRules::take(const std::string& id) {
  remove(id);
  has_news_ |= event_views_.erase(id) > 0;
  const bool had_parts = covering_.erase(id) > 0;
  if (const Rule* rule = rules_.find(id)) {
    if (const std::size_t shard = shard_of(id, rule->terms); listed_[shard]) add(id, shard, *rule);
    if (covers_each_book(rule->terms)) covering_.insert(id);
    if (rule->terms.is_of_list() && rule->terms.when() == wire::Rule::EVENT) {
      event_views_[id] = rule->terms.view();
      has_news_ = true;
    }
  }
  if (had_parts || covering_.contains(id)) expand(id, {});
}

void ShardRules::expand(const std::string& id, Version after) {
  std::set<std::string> wanted;
  if (covering_.contains(id) && listed_.any()) {
    const Rule& rule = *rules_.find(id);
    const users::Caller* credential = rules_.credential_of(rule, catalog_, now_);
    const users::Caller& reader = credential != nullptr ? *credential : rule.bare_maker;
    for (const HeadPtr& head : books_.readable(reader)) {
      const std::size_t shard = shard_of(head->id());
      if (!listed_[shard]) continue;
      const std::string& own = *wanted.insert(part_id(id, head->id())).first;
      const std::uint64_t created = created_in(head->entry, head->book);
      if (const auto place = places_.find(own); place != places_.end()) {
        const Rule& known = shards_.at(shard).at(place->second.second).at(own);
        if (known.revision == rule.revision && known.terms.book_created_in() == created) continue;
        remove(own);
      }
      Rule part = rule;
      part.terms.set_book(std::string{head->id()});
      part.terms.set_book_created_in(created);
      part.after = std::max({rule.after, after, head->counts_after(reader)});
      add(own, shard, part);
    }
  }
  for (auto part = places_.upper_bound(id); part != places_.end() && rule_in(part->first) == id;) {
    const std::string own = part++->first;
    if (!wanted.contains(own)) remove(own);
  }
}

void ShardRules::review(UnixNanos now, Version sealed) {
  now_ = now;
  const Instant start = env_.now();
  const bool has_new_books = access_changes_ != books_.access_changes();
  if (unreviewed_.empty() &&
      start >= reviewed_at_ + (has_new_books ? kBooksPeriod : kRightsPeriod)) {
    unreviewed_.assign(covering_.begin(), covering_.end());
    access_changes_ = books_.access_changes();
    reviewed_at_ = start;
  }
  for (; !unreviewed_.empty() && env_.now() < start + kSlice; unreviewed_.pop_front()) {
    expand(unreviewed_.front(), sealed);
  }
}

std::set<std::string> ShardRules::list_views() const {
  std::set<std::string> views;
  for (const auto& [id, view] : event_views_) views.insert(view);
  for (const ByView& shard : shards_) {
    for (const auto& [view, rules] : shard) {
      if (rules.begin()->second.terms.is_of_list()) views.insert(view);
    }
  }
  return views;
}

}  // namespace comove::risk
