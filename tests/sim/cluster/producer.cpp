#include "sim/cluster/producer.hpp"

#include <fmt/format.h>

#include "sim/cluster/market.hpp"

namespace comove::sim {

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
  const SentQuote& sent = run_.quotes.emplace_back(
      draw_quote(world_.random(), instrument, fmt::format("S{}", instrument), time));
  const Quote quote{time, client_.symbol(sent.symbol), {sent.bid}, {sent.ask}};
  client_.send({&quote, 1});
}

}  // namespace comove::sim
