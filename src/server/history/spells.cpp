#include "history/spells.hpp"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <utility>

#include "comove/spells.pb.h"
#include "log/storage/blocks.hpp"

namespace comove::history {
namespace {

constexpr int kShards = 64;
constexpr std::size_t kMaxTableBytes = 8 << 10;

int shard_of(const std::string& symbol) {
  return static_cast<int>(XXH3_64bits(symbol.data(), symbol.size()) % kShards);
}

Shared find_spells(const Company& company, const std::vector<Version>& versions,
                   const auto& stays_of) {
  // By group and result: how many of the company have come, less those that have gone.
  std::map<std::pair<std::uint64_t, std::size_t>, int> changes;
  for (const std::string& symbol : company.symbols) {
    const std::vector<std::uint64_t> stays = stays_of(symbol);
    for (std::size_t i = 0; i + 2 < stays.size(); i += 3) {
      ++changes[{stays[i], stays[i + 1]}];
      --changes[{stays[i], stays[i + 2]}];
    }
  }
  if (versions.empty()) return {};
  Shared shared{versions.front(), versions.back()};
  for (int present = 0; const auto& [where, change] : changes) {
    const bool was_met = std::cmp_greater_equal(present, company.at_least);
    present += change;
    const bool is_met = std::cmp_greater_equal(present, company.at_least);
    if (is_met && !was_met) shared.spells.push_back({where.first, versions.at(where.second)});
    if (was_met && !is_met) shared.spells.back().to = versions.at(where.second - 1);
  }
  std::ranges::sort(shared.spells, {}, &Spell::from);
  return shared;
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
  return find_spells(company, versions_, [this](const std::string& symbol) {
    const auto found = stays_.find(symbol);
    return found != stays_.end() ? found->second : std::vector<std::uint64_t>{};
  });
}

std::string Period::encode(std::string_view seed) const {
  std::array<wire::SpellShard, kShards> shards;
  for (const auto& [name, stays] : stays_) {
    wire::SpellShard::Symbol& symbol = *shards.at(shard_of(name)).add_symbols();
    symbol.set_name(name);
    symbol.mutable_numbers()->Assign(stays.begin(), stays.end());
  }
  wire::SpellTable table;
  for (Version before{}; const Version version : versions_) {
    table.add_versions((version - std::exchange(before, version)).count());
  }
  std::string blocks;
  for (const wire::SpellShard& shard : shards) {
    log::put_block(blocks, shard, seed);
    table.add_shard_ends(blocks.size());
  }
  std::string head;
  log::put_block(head, table, seed);
  return head + blocks;
}

std::optional<Shared> find_in(File& file, std::string_view seed, const Company& company) {
  const std::string head = file.read(0, kMaxTableBytes);
  std::string_view rest = head;
  wire::SpellTable table;
  if (!log::take_block(rest, table, seed)) return {};
  std::vector<Version> versions;
  for (std::int64_t version = 0; const std::int64_t more : table.versions()) {
    version += more;
    versions.push_back(to_version(version));
  }
  bool is_sound = true;
  Shared shared = find_spells(company, versions, [&](const std::string& name) {
    const int place = shard_of(name);
    const std::uint64_t start = place == 0 ? 0 : table.shard_ends(place - 1);
    const std::string block =
        file.read(head.size() - rest.size() + start, table.shard_ends(place) - start);
    wire::SpellShard shard;
    if (std::string_view bytes = block; !log::take_block(bytes, shard, seed)) is_sound = false;
    const auto found = std::ranges::find(shard.symbols(), name, &wire::SpellShard::Symbol::name);
    if (found == shard.symbols().end()) return std::vector<std::uint64_t>{};
    return std::vector<std::uint64_t>(found->numbers().begin(), found->numbers().end());
  });
  return is_sound ? std::optional(std::move(shared)) : std::nullopt;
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
