#include "sim/cluster/producer.hpp"

#include <fmt/format.h>

namespace comove::sim {
namespace {

constexpr std::int64_t kCent = Price::kOne / 100;

/// The same for every producer, so that instruments on different lines move together.
std::int64_t level(std::uint64_t factor, UnixNanos time, std::int64_t cents) {
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  return static_cast<std::int64_t>(mix(mix(factor) + count(second)) % cents) * kCent;
}

}  // namespace

Producer::Producer(World& world, Env& env, const Cluster& cluster, History& history, int line,
                   int lines)
    : world_(world),
      env_(env),
      run_(history.runs[history.runs.size()]),
      line_(line),
      lines_(lines),
      client_(env, cluster, {.line = fmt::format("line-{}", line), .clock_stamped = true},
              {.on_acked = [this](std::uint64_t through) { run_.acked = through; },
               .on_refused = [this](const auto& quotes) { run_.refusals.push_back(quotes); }}),
      ticker_(env.every(world.between(40ms, 90ms), [this] { tick(); })) {
  run_.line = fmt::format("line-{}", line);
}

void Producer::tick() {
  Random& random = world_.random();
  // Instruments join one by one, so that the graph grows while nodes fail.
  const auto listed = std::min<std::int64_t>(kInstruments, 30 + world_.elapsed() / 2s);
  for (int instrument = line_; instrument < listed; instrument += lines_) {
    if (!random.chance(0.2)) continue;
    UnixNanos time = env_.wall_clock();
    if (random.chance(0.02)) time -= world_.between(0s, 3s);
    if (random.chance(0.002)) time += 1h;
    send(instrument, time);
    if (random.chance(0.05)) send(instrument, time);
  }
}

void Producer::send(int instrument, UnixNanos time) {
  Random& random = world_.random();
  const std::string symbol = fmt::format("S{}", instrument);
  // The last digits are the quote's own, so that the checker can tell any two apart.
  const auto serial = static_cast<std::int64_t>(random.below(kCent));
  const std::int64_t bid = 100 * Price::kOne + level(99, time, 10) +
                           level(instrument % 4, time, 20) +
                           static_cast<std::int64_t>(random.below(12)) * kCent + serial;
  const std::int64_t spread = random.chance(0.97) ? kCent : random.chance(0.5) ? -kCent : bid;
  run_.quotes.push_back({count(time), symbol, bid, bid + spread});
  const Quote quote{time, client_.symbol(symbol), {bid}, {bid + spread}};
  client_.send({&quote, 1});
}

}  // namespace comove::sim
