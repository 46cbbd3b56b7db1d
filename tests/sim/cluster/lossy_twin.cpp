#include "sim/cluster/lossy_twin.hpp"

#include <algorithm>

#include "sim/cluster/twin_audit.hpp"

namespace comove::sim {
namespace {

constexpr std::size_t kMostAtOnce = 200;

/// Receipts that are this close together come from one leader.
constexpr Duration kTogether = 30ms;

std::uint64_t number_of(const Source& source, std::size_t place) {
  return 5000 + (source.stride != 0 ? source.stride * place : 3 * place + mix(place) % 3);
}

}  // namespace

LossyTwin::LossyTwin(World& world, Machine& machine, const Cluster& cluster, History& history,
                     const std::string& name, const LossyTwins& plan, bool is_slow)
    : world_(world),
      source_(history.sources.at(name)),
      plan_(plan),
      run_(history.twin_runs.emplace_back(TwinRun{.line = name, .is_slow = is_slow})),
      next_(first_place(history)),
      client_(
          machine, cluster, {.line = name, .twin = "source"},
          {.on_acked = [this, &history](std::uint64_t through) { note_acked(history, through); },
           .on_refused = [this](const auto& quotes) { run_.refusals.push_back(quotes); },
           .on_end =
               [&](const std::optional<std::string>& error) {
                 run_.error = error.value_or("");
                 world.after(0s, [&machine] { machine.kill(); });
               }}),
      ticker_(machine.every(5ms, [this] { tick(); })) {}

std::size_t LossyTwin::first_place(const History& history) const {
  if (run_.is_slow) {
    const std::size_t acked = acknowledged_until(history, run_.line, true);
    return acked - std::min<std::size_t>(acked, world_.random().below(100));
  }
  if (world_.random().chance(0.2)) return 0;
  return std::ranges::upper_bound(source_.arrivals, world_.true_time(), {}, &Source::Arrival::at) -
         source_.arrivals.begin();
}

void LossyTwin::note_acked(History& history, std::uint64_t through) {
  if (through == run_.acked) return;
  const UnixNanos now = world_.true_time();
  const auto is_beside = [&](const TwinRun& other) {
    return other.line == run_.line && other.is_slow != run_.is_slow &&
           now - other.acked_at < kTogether;
  };
  const std::size_t until = std::max(acknowledged_until(history, run_.line, false),
                                     acknowledged_until(history, run_.line, true));
  if (run_.acked > 0 && run_.places[through - 1] >= until &&
      std::ranges::any_of(history.twin_runs, is_beside)) {
    UnixNanos& paired_at = history.sources.at(run_.line).paired_at;
    paired_at = std::min(paired_at, now);
  }
  run_.acked = through;
  run_.acked_at = now;
}

bool LossyTwin::has_arrived(std::size_t place) const {
  const UnixNanos now = world_.true_time();
  const Duration lag = run_.is_slow && now < plan_.catches_up ? plan_.lag : 0s;
  return place < source_.arrivals.size() && source_.arrivals[place].at + lag <= now;
}

void LossyTwin::tick() {
  for (const std::size_t end = next_ + kMostAtOnce; next_ < end && has_arrived(next_); ++next_) {
    const auto& [at, sent, losses] = source_.arrivals[next_];
    const Loss loss = losses.at(run_.is_slow ? 1 : 0);
    if (loss == Loss::kNoticed) client_.note_gap();
    if (loss != Loss::kNone) continue;
    const Quote quote{to_time(sent.time_ns), client_.symbol(sent.symbol), {sent.bid}, {sent.ask}};
    const std::uint64_t number = number_of(source_, next_);
    run_.places.push_back(next_);
    client_.send_numbered({&quote, 1}, {&number, 1});
  }
}

}  // namespace comove::sim
