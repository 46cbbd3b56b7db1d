#include "generator/courier.hpp"

#include <algorithm>

#include "generator/draws.hpp"

namespace comove::generator {
namespace {

using std::chrono::milliseconds;

/// How long one draw of the jitter lasts. Were each quote to draw its own, a busy line would always
/// be queueing behind the worst draw, and its lag would not vary at all.
constexpr Duration kJitterSpell = 100ms;
constexpr double kDisorderedShare = 0.1;

Duration lag_of(const Options& options) {
  const Delivery& delivery = options.profile.delivery;
  const auto& lags = delivery.lags;
  return delivery.delay + (lags.empty() ? 0s : lags[options.part % lags.size()]);
}

}  // namespace

Courier::Courier(const Options& options)
    : source_(options),
      delivery_(options.profile.delivery),
      lag_(lag_of(options)),
      live_from_(options.start),
      random_(mix(mix(options.seed) ^ mix(options.part + 1))) {}

std::optional<Courier::Packet> Courier::next() {
  while ((on_the_way_.empty() || on_the_way_.begin()->first >= in_order_) && dispatch()) {
  }
  if (on_the_way_.empty()) return std::nullopt;
  auto first = on_the_way_.extract(on_the_way_.begin());
  return Packet{first.key(), std::move(first.mapped())};
}

bool Courier::dispatch() {
  const std::span<const Quote> quotes = source_.next();
  if (quotes.empty()) return false;
  const UnixNanos newest = quotes.back().time;
  if (newest >= jitter_until_) {
    jitter_ = up_to(random_, delivery_.jitter);
    jitter_until_ = newest + kJitterSpell;
  }
  const auto next_millisecond = [](UnixNanos time) -> UnixNanos {
    return std::chrono::floor<milliseconds>(time) + 1ms;
  };
  in_order_ = std::max(in_order_, next_millisecond(newest + lag_ + jitter_));

  std::vector<Quote>& packet = on_the_way_[in_order_];
  const bool may_stray = delivery_.disorder > 0s && newest >= live_from_;
  for (const Quote& quote : quotes) {
    if (may_stray && random_.chance(kDisorderedShare)) {
      on_the_way_[next_millisecond(in_order_ + up_to(random_, delivery_.disorder - 1ns))].push_back(
          quote);
    } else {
      packet.push_back(quote);
    }
  }
  if (packet.empty()) on_the_way_.erase(in_order_);
  return true;
}

}  // namespace comove::generator
