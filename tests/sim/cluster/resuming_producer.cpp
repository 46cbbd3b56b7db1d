#include "sim/cluster/resuming_producer.hpp"

#include <utility>
#include <vector>

namespace comove::sim {

ResumingProducer::ResumingProducer(World& world, Machine& machine, const Cluster& cluster,
                                   History& history, const std::string& name, const RoughLine& line)
    : world_(world),
      history_(history),
      source_(history.sources.at(name)),
      losses_(history.logs.size()),
      most_at_once_(line.every_version ? 500 : 20),
      is_twin_(line.has_twins),
      awaits_operator_(losses_ > 0 && cluster.with_role(RoleKind::kGateway).size() == 1),
      live_(!line.history),
      client_(machine, cluster,
              {.line = name,
               .history = line.history,
               .every_version = line.every_version,
               .twin = is_twin_ ? "source" : "",
               .if_void =
                   awaits_operator_ ? FeedOptions::IfVoid::kAdmit : FeedOptions::IfVoid::kRefuse},
              {.on_acked = [this](std::uint64_t through) { on_acked(through); },
               .on_end =
                   [&](const std::optional<std::string>& error) {
                     if (error) world.after(0s, [&machine] { machine.kill(); });
                   }}),
      ticker_(machine.every(5ms, [this] { tick(); })) {}

void ResumingProducer::on_acked(std::uint64_t through) {
  if (!first_) {
    const std::string cursor = client_.stored_cursor().value();
    first_ = cursor.empty() ? 0 : std::stoul(cursor);
    if (!cursor.empty()) awaits_operator_ = false;
    if (is_twin_) *first_ -= std::min<std::size_t>(*first_, 1 + world_.random().below(100));
  }
  if (losses_ == history_.logs.size()) source_.acked = std::max(source_.acked, *first_ + through);
}

void ResumingProducer::tick() {
  if (!first_ || (awaits_operator_ && !source_.resumes_at)) return;
  if (std::exchange(awaits_operator_, false)) first_ = source_.resumes_at;
  const auto& arrivals = source_.arrivals;
  std::size_t next = *first_ + client_.sent();
  if (next == arrivals.size()) {
    ticker_.reset();
    return client_.end();
  }
  const std::size_t end = std::min(next + most_at_once_, arrivals.size());
  std::vector<Quote> quotes;
  std::vector<std::uint64_t> numbers;
  for (; next < end && arrivals[next].at <= world_.true_time(); ++next) {
    const SentQuote& quote = arrivals[next].quote;
    quotes.push_back(
        {to_time(quote.time_ns), client_.symbol(quote.symbol), {quote.bid}, {quote.ask}});
    if (is_twin_) numbers.push_back(2 * next + 1);
  }
  if (!quotes.empty()) client_.send_numbered(quotes, numbers, std::to_string(next));
  if (next < end && !std::exchange(live_, true)) client_.go_live();
}

}  // namespace comove::sim
