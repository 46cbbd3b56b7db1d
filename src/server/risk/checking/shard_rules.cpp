#include "risk/checking/shard_rules.hpp"

#include <numeric>
#include <vector>

#include "exposure/rule_checker.hpp"

namespace comove::risk {
namespace {

/// Parts follow their owners' rights this often.
constexpr Duration kRightsPeriod = 500ms;
constexpr Duration kSlice = 2ms;

bool read_alike(const users::Caller& one, const users::Caller& other) {
  return one.teams == other.teams && one.rights == other.rights && one.is_former == other.is_former;
}

}  // namespace

void ShardRules::list(ShardSet shards, UnixNanos now) {
  now_ = now;
  const ShardSet added = shards & ~listed_;
  if (std::exchange(listed_, shards) == shards) return;
  has_news_ = true;
  std::erase_if(places_, [&](const auto& each) { return !shards[each.second.first]; });
  for (std::size_t shard = 0; shard < kShards; ++shard) {
    if (shards[shard]) continue;
    shards_.at(shard).clear();
    parts_.at(shard) = 0;
  }
  if (added.none()) return;
  for (const auto& [view, rules] : rules_.by_view()) {
    for (const auto& [id, rule] : rules) {
      if (const std::size_t shard = shard_of(id, rule.terms); added[shard]) add(id, shard, rule);
    }
  }
  for (const auto& [id, covering] : covering_) expand(id, {});
}

void ShardRules::add(const std::string& id, std::size_t shard, const Rule& rule) {
  const auto [view, is_new] = shards_.at(shard).try_emplace(rule.terms.view());
  has_news_ |= is_new;
  view->second.emplace(id, rule);
  places_[id] = {shard, view->first};
  if (is_part(id)) ++parts_.at(shard);
}

void ShardRules::remove(const std::string& id) {
  const auto place = places_.extract(id);
  if (!place) return;
  if (is_part(id)) --parts_.at(place.mapped().first);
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
    if (covers_each_book(rule->terms)) covering_.try_emplace(id);
    if (rule->terms.is_of_list() && rule->terms.when() == wire::Rule::EVENT) {
      event_views_[id] = rule->terms.view();
      has_news_ = true;
    }
  }
  if (had_parts || covering_.contains(id)) expand(id, {});
}

std::string ShardRules::add_part(const std::string& id, Covering& covering, const BookHead& head,
                                 Version after) {
  const Rule& rule = *rules_.find(id);
  const std::size_t shard = shard_of(head.id());
  const std::uint64_t created = created_in(head.entry, head.book);
  std::string own = part_id(id, head.id());
  if (const auto place = places_.find(own); place != places_.end()) {
    Rule& known = shards_.at(shard).at(place->second.second).at(own);
    if (known.revision == rule.revision && known.terms.book_created_in() == created) {
      known.is_surplus &= parts_.at(shard) > kMostPartsInShard;
      if (known.is_surplus) covering.full[shard] = true;
      return own;
    }
    remove(own);
  }
  const bool is_surplus = parts_.at(shard) >= kMostPartsInShard;
  if (is_surplus && covering.full[shard]) return own;
  if (is_surplus) covering.full[shard] = true;
  Rule part = rule;
  part.terms.clear_grant();
  part.terms.set_book(std::string{head.id()});
  part.terms.set_book_created_in(created);
  part.after = std::max({rule.after, after, head.counts_after(covering.reader)});
  part.is_surplus = is_surplus;
  add(own, shard, part);
  return own;
}

void ShardRules::take_book(const std::string& id) {
  const std::size_t shard = shard_of(id);
  if (!listed_[shard] || covering_.empty()) return;
  const HeadPtr head = books_.head_of(id);
  const users::Thing thing = head ? head->thing() : users::Thing{};
  for (auto& [rule, covering] : covering_) {
    if (head && users::may(covering.reader, users::Action::kRead, thing)) {
      add_part(rule, covering, *head, {});
      continue;
    }
    remove(part_id(rule, id));
    // That may have been the one that stood for the others.
    if (covering.full[shard]) unreviewed_.insert(rule);
  }
}

void ShardRules::expand(const std::string& id, Version after) {
  std::set<std::string> wanted;
  if (const auto found = covering_.find(id); found != covering_.end()) {
    Covering& covering = found->second = {rules_.reader_of(*rules_.find(id), catalog_, now_)};
    if (listed_.none()) return;
    for (const HeadPtr& head : books_.readable(covering.reader)) {
      if (listed_[shard_of(head->id())]) wanted.insert(add_part(id, covering, *head, after));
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
  if (start >= reviewed_at_ + kRightsPeriod) {
    reviewed_at_ = start;
    ShardSet with_room;
    for (std::size_t at = 0; at < kShards; ++at) {
      with_room[at] = listed_[at] && parts_.at(at) < kMostPartsInShard;
    }
    for (const auto& [id, covering] : covering_) {
      if (!read_alike(covering.reader, rules_.reader_of(*rules_.find(id), catalog_, now_)) ||
          (covering.full & with_room).any()) {
        unreviewed_.insert(id);
      }
    }
  }
  while (!unreviewed_.empty() && env_.now() < start + kSlice) {
    expand(unreviewed_.extract(unreviewed_.begin()).value(), sealed);
  }
}

std::size_t ShardRules::all_parts() const {
  return std::reduce(parts_.begin(), parts_.end()) * kShards /
         std::max<std::size_t>(listed_.count(), 1);
}

std::set<std::string> ShardRules::covered_views() const {
  std::set<std::string> views;
  for (const auto& [id, covering] : covering_) views.insert(rules_.find(id)->terms.view());
  return views;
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
