#include "risk/checking/checkers.hpp"

#include <algorithm>
#include <tuple>
#include <utility>
#include <vector>

#include "base/random.hpp"
#include "catalog/list_view.hpp"

namespace comove::risk {
namespace {

/// How soon it begins once it is able.
constexpr Duration kIdlePeriod = 50ms;
/// An entry that is this old when we first see it is of no publisher that beats.
constexpr Duration kStaleAge = 3s;
constexpr Duration kEntryLife = 1h;

}  // namespace

ShardSet share_of(std::string_view name, std::span<const std::string> names) {
  // Each pair has a weight by chance, and the heaviest that still fit are matched.
  std::vector<std::tuple<std::uint64_t, std::size_t, std::size_t>> pairs;
  for (std::size_t at = 0; at < names.size(); ++at) {
    const std::uint64_t hash = lists::stable_hash(names[at]);
    for (std::size_t shard = 0; shard < kShards; ++shard) {
      pairs.emplace_back(mix(hash + mix(shard)), shard, at);
    }
  }
  std::ranges::sort(pairs, std::greater{});
  std::vector<std::size_t> counts(names.size());
  ShardSet given;
  ShardSet own;
  for (const std::size_t extra : {0, 1}) {
    for (const auto& [weight, shard, at] : pairs) {
      if (given[shard] || counts[at] >= kShards / names.size() + extra) continue;
      ++counts[at];
      given[shard] = true;
      own[shard] = names[at] == name;
    }
  }
  return own;
}

Checkers::Checkers(Env& env, CatalogClient& catalog, std::string name,
                   std::function<bool()> is_able, std::function<void()> on_beat)
    : env_(env),
      catalog_(catalog),
      name_(std::move(name)),
      is_able_(std::move(is_able)),
      on_beat_(std::move(on_beat)),
      next_(env.after(0s, [this] { beat(); })) {}

bool Checkers::is_there(const std::string& name) const {
  const auto found = peers_.find(name);
  return found != peers_.end() && found->second.missed < kMissedBeats;
}

void Checkers::beat() {
  if (!is_able_()) {
    peers_.clear();
    share_.reset();
    beats_ = 0;
    next_ = env_.after(kIdlePeriod, [this] { beat(); });
    return;
  }
  wire::CatalogChange change;
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(kCheckerPrefix + name_);
  if (beats_ > 0) entry.set_expires_ns(count(beaten_at_ + kEntryLife));
  const auto done = [this, sent_at = env_.now()](const wire::CatalogOutcome& outcome) {
    // The beats that an outage has held up must not follow each other closely.
    const Duration pause = kBeatPeriod - std::min(env_.now() - sent_at, kBeatPeriod / 4);
    next_ = env_.after(pause, [this] { beat(); });
    if (outcome.verdict() != wire::CatalogOutcome::MADE) {
      beats_ = std::min(beats_, 1);
      return;
    }
    // A log that is slow holds the others' beats up too. One slow beat may be a pause of ours.
    const Duration own = env_.now() - sent_at;
    const Duration usual = std::min(own, std::exchange(round_trip_, own));
    current_until_ = sent_at + (kMissedBeats - 1) * (kBeatPeriod + usual);
    take(outcome);
  };
  next_ = catalog_.change(std::move(change), done);
}

void Checkers::take(const wire::CatalogOutcome& outcome) {
  beaten_at_ = to_time(outcome.time_ns());
  beats_ = std::min(beats_ + 1, kSteadyBeats);
  std::map<std::string, Peer> peers;
  std::vector<std::string> names;
  for (const auto& [key, entry] : catalog_.copy().starting_with(kCheckerPrefix)) {
    const std::string name = key.substr(kCheckerPrefix.size());
    Peer& peer = peers[name] = {entry.revision()};
    if (const auto known = peers_.find(name); known == peers_.end()) {
      if (to_time(entry.written_ns()) < beaten_at_ - kStaleAge) peer.missed = kMissedBeats;
    } else if (known->second.revision == entry.revision() && name != name_) {
      peer.missed = std::min(known->second.missed + 1, kMissedBeats);
    }
    if (peer.missed < kMissedBeats) names.push_back(name);
  }
  peers_ = std::move(peers);
  share_ = share_of(name_, names);
  on_beat_();
}

}  // namespace comove::risk
