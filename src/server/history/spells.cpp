#include "history/spells.hpp"

#include <xxhash.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/error.hpp"
#include "log/storage/blocks.hpp"

namespace comove::history {
namespace {

/// A search reads one shard for each symbol. It holds about this many numbers.
constexpr std::size_t kShardNumbers = 1024;
constexpr std::size_t kMaxShards = 64;
/// Enough for the table, unless the period has many gaps.
constexpr std::size_t kUsualTableBytes = 512;

std::size_t shard_of(const std::string& symbol, std::size_t shards) {
  return XXH3_64bits(symbol.data(), symbol.size()) % shards;
}

bool is_wanted(const std::string& symbol, Period::Symbols symbols) {
  return symbols.empty() || std::ranges::count(symbols, symbol) > 0;
}

void add_stays(wire::SpellShard& shard, const std::string& name,
               const std::vector<std::uint64_t>& stays) {
  wire::SpellShard::Symbol& symbol = *shard.add_symbols();
  symbol.set_name(name);
  symbol.mutable_numbers()->Assign(stays.begin(), stays.end());
}

}  // namespace

void Period::add(const wire::Result& result) {
  const std::uint64_t place = versions_.size();
  for (const wire::Group& group : result.groups()) {
    for (const std::string& member : group.members()) {
      std::vector<std::uint64_t>& stays = stays_[member];
      if (stays.empty() || stays.back() != place || stays[stays.size() - 3] != group.id()) {
        stays.insert(stays.end(), {group.id(), place, place});
      }
      ++stays.back();
    }
  }
  versions_.push_back(to_version(result.version()));
}

Shared Period::find(const Company& company) const {
  if (versions_.empty()) return {};
  // By group and result: how many of the company have come, less those that have gone.
  std::map<std::pair<std::uint64_t, std::size_t>, int> changes;
  for (const std::string& symbol : company.symbols) {
    const auto found = stays_.find(symbol);
    if (found == stays_.end()) continue;
    const std::vector<std::uint64_t>& stays = found->second;
    for (std::size_t i = 0; i < stays.size(); i += 3) {
      ++changes[{stays[i], stays[i + 1]}];
      --changes[{stays[i], stays[i + 2]}];
    }
  }
  Shared shared{versions_.front(), versions_.back()};
  for (int present = 0; const auto& [where, change] : changes) {
    const bool was_met = std::cmp_greater_equal(present, company.at_least);
    present += change;
    const bool is_met = std::cmp_greater_equal(present, company.at_least);
    if (is_met && !was_met) shared.spells.push_back({where.first, versions_.at(where.second)});
    if (was_met && !is_met) shared.spells.back().to = versions_.at(where.second - 1);
  }
  std::ranges::sort(shared.spells, {}, &Spell::from);
  return shared;
}

void Period::add_runs(std::vector<Run>& runs, std::chrono::seconds step) const {
  for (const Version version : std::views::reverse(versions_)) {
    if (runs.empty() || runs.back().from != version + step) runs.push_back({version, version});
    runs.back().from = version;
  }
}

void Period::put_strides(Strides& strides) const {
  for (Version before{}; const Version version : versions_) {
    const std::int64_t stride = (version - std::exchange(before, version)).count();
    if (strides.empty() || strides[strides.size() - 2] != stride) {
      strides.Add(stride);
      strides.Add(0);
    }
    ++*strides.rbegin();
  }
}

void Period::take_strides(const Strides& strides) {
  constexpr std::int64_t kLongestStride = std::int64_t{1} << 40;
  Version version{};
  for (int i = 0; i + 1 < strides.size(); i += 2) {
    if (strides[i] <= 0 || strides[i] > kLongestStride ||
        strides[i + 1] > kPeriodSteps - std::ssize(versions_)) {
      throw Error("a period of the index has impossible versions");
    }
    for (int more = 0; more < strides[i + 1]; ++more) {
      versions_.push_back(version += std::chrono::seconds{strides[i]});
    }
  }
}

void Period::take_stays(const wire::SpellShard& shard, Symbols symbols) {
  for (const wire::SpellShard::Symbol& symbol : shard.symbols()) {
    if (!is_wanted(symbol.name(), symbols)) continue;
    const auto& numbers = symbol.numbers();
    for (int i = 0; i < numbers.size(); i += 3) {
      if (i + 2 >= numbers.size() || numbers[i + 1] >= numbers[i + 2] ||
          numbers[i + 2] > versions_.size()) {
        throw Error("a period of the index has an impossible stay");
      }
    }
    stays_[symbol.name()].assign(numbers.begin(), numbers.end());
  }
}

std::string Period::encode(std::string_view seed) const {
  std::size_t numbers = 0;
  for (const auto& [name, stays] : stays_) numbers += stays.size();
  std::vector<wire::SpellShard> shards(std::min(numbers / kShardNumbers + 1, kMaxShards));
  for (const auto& [name, stays] : stays_) {
    add_stays(shards[shard_of(name, shards.size())], name, stays);
  }
  wire::SpellTable table;
  put_strides(*table.mutable_strides());
  std::string blocks;
  for (const wire::SpellShard& shard : shards) {
    log::put_block(blocks, shard, seed);
    table.add_shard_ends(blocks.size());
  }
  std::string head;
  log::put_block(head, table, seed);
  return head + blocks;
}

std::optional<Period> Period::read(const Volumes::Reader& read, std::string_view seed,
                                   Symbols symbols) {
  std::string head = read(0, kUsualTableBytes);
  const std::size_t head_bytes = log::stated_block_bytes(head);
  if (head_bytes > head.size()) head = read(0, head_bytes);
  wire::SpellTable table;
  if (std::string_view bytes = head; !log::take_block(bytes, table, seed)) return {};
  Period period;
  period.take_strides(table.strides());
  const auto& ends = table.shard_ends();
  std::vector<bool> is_needed(ends.size(), symbols.empty());
  for (const std::string& symbol : symbols) is_needed[shard_of(symbol, ends.size())] = true;
  wire::SpellShard shard;
  for (int place = 0; place < ends.size(); ++place) {
    if (!is_needed[place]) continue;
    const std::uint64_t start = place == 0 ? 0 : ends[place - 1];
    const std::string block = read(head_bytes + start, ends[place] - start);
    if (std::string_view bytes = block; !log::take_block(bytes, shard, seed)) return {};
    period.take_stays(shard, symbols);
  }
  return period;
}

void Period::describe(wire::SpellPeriod& sent, Symbols symbols) const {
  put_strides(*sent.mutable_strides());
  for (const auto& [name, stays] : stays_) {
    if (is_wanted(name, symbols)) add_stays(*sent.mutable_stays(), name, stays);
  }
}

Period Period::of(const wire::SpellPeriod& sent) {
  Period period;
  period.take_strides(sent.strides());
  period.take_stays(sent.stays(), {});
  return period;
}

void SpellList::add_earlier(const Shared& period, Version from, Version to) {
  for (const Spell& whole : std::views::reverse(period.spells)) {
    const Spell spell{whole.group, std::max(whole.from, from), std::min(whole.to, to)};
    if (spell.from > spell.to) continue;
    if (!spells_.empty() && spells_.back().from == oldest_result_ && spell.to == period.last &&
        spells_.back().group == spell.group) {
      spells_.back().from = spell.from;
    } else {
      spells_.push_back(spell);
    }
  }
  if (period.first != Version{}) oldest_result_ = period.first;
}

}  // namespace comove::history
