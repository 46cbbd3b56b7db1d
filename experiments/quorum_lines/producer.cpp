#include "producer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "market/quote_codec.hpp"

namespace comove::quorum {
namespace {

/// As in the product's clients.
constexpr Duration kLinger = 2ms;
constexpr std::size_t kMaxBacklogBytes = 1 << 20;
constexpr Duration kStallBefore = 30ms;
constexpr Duration kStallLength = 300ms;

generator::Options market_of(const Plan& plan, const Load& load, std::uint32_t number) {
  const std::uint32_t instruments = load.profile.instruments / (plan.groups() * plan.lines);
  return {.profile = generator::scaled(load.profile, instruments),
          .seed = load.seed + number,
          .start = plan.start,
          .history = 0s};
}

}  // namespace

Producer::Producer(const Credentials& credentials, const Plan& plan, const Load& load,
                   std::uint32_t group, std::uint32_t line)
    : env_(credentials),
      start_(plan.start),
      end_(plan.start + load.length),
      stalls_(load.stalls && line == 0),
      symbol_prefix_(fmt::format("{}.", group * plan.lines + line)),
      generator_(market_of(plan, load, group * plan.lines + line)),
      generated_to_(start_),
      batched_to_(start_),
      record_{.worst_ms = std::vector<double>(load.length.count())} {
  for (std::uint32_t rank = 0; rank < kReplicas; ++rank) {
    Replica& replica = replicas_[rank];
    const auto on_note = [this, &replica](Note& note) {
      replica.synced = std::max(replica.synced, note.synced());
      acknowledge();
    };
    replica.dialer = dial(env_, plan.keeper(group, rank, line), wire::Hello::FEED, on_note,
                          [this, &replica] { replica.sent = acknowledged_; });
  }
  tick();
  thread_ = std::jthread([this] { env_.run(); });
}

Producer::Record Producer::finish() {
  env_.stop();
  thread_.join();
  return std::move(record_);
}

void Producer::tick() {
  const UnixNanos now = env_.wall_clock();
  if (batched_to_ < end_ && batched_to_ + kLinger <= now) make_batch();
  if (!stalls_ || (now + kStallBefore - start_) % 2s > kStallLength) send();
  const Duration wait = batched_to_ < end_ ? batched_to_ + kLinger - env_.wall_clock() : kLinger;
  timer_ = env_.after(wait, [this] { tick(); });
}

void Producer::make_batch() {
  batched_to_ += kLinger;
  quotes_.clear();
  while (generated_to_ < batched_to_) {
    const std::span<const Quote> block = generator_.next();
    quotes_.insert(quotes_.end(), block.begin(), block.end());
    generated_to_ = std::chrono::floor<std::chrono::milliseconds>(block.back().time) + 1ms;
  }
  Batch& batch = *record_.batches.emplace_back().mutable_batch();
  batch.set_number(record_.batches.size());
  batch.set_reached_ns(count(batched_to_));
  batch.set_packed(pack_quotes(quotes_));
  for (; symbols_ < generator_.symbols().size(); ++symbols_) {
    batch.add_new_symbols(symbol_prefix_ + generator_.symbols()[symbols_]);
  }
  batch_sizes_.push_back(quotes_.size());
  record_.quotes += quotes_.size();
}

void Producer::send() {
  for (Replica& replica : replicas_) {
    // A replica that is far behind is left to fetch what the others have acknowledged.
    if (replica.dialer->backlog_bytes() >= kMaxBacklogBytes) {
      replica.sent = std::max(replica.sent, acknowledged_);
    }
    while (replica.dialer->is_open() && replica.sent < record_.batches.size() &&
           replica.dialer->backlog_bytes() < kMaxBacklogBytes) {
      replica.dialer->send(wrap(record_.batches[replica.sent++]));
    }
  }
}

void Producer::acknowledge() {
  std::array<std::uint64_t, kReplicas> synced{};
  std::ranges::transform(replicas_, synced.begin(), &Replica::synced);
  std::ranges::sort(synced, std::greater{});
  for (; acknowledged_ < synced[kMajority - 1]; ++acknowledged_) {
    const Duration oldest = static_cast<std::int64_t>(acknowledged_) * kLinger;
    const double wait_ms = to_millis(env_.wall_clock() - (start_ + oldest));
    record_.waits.add(wait_ms, batch_sizes_[acknowledged_]);
    record_.acknowledged_quotes += batch_sizes_[acknowledged_];
    double& worst = record_.worst_ms[oldest / 1s];
    worst = std::max(worst, wait_ms);
  }
}

}  // namespace comove::quorum
