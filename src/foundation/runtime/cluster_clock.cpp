#include "runtime/cluster_clock.hpp"

#include <algorithm>
#include <utility>

namespace comove {
namespace {

constexpr Duration kProbePeriod = 250ms;
// Two seconds' worth: enough to hold one quick round trip, too short for clocks to drift apart.
constexpr std::size_t kRecentAnswers = 8;
/// A clock that is borne out is this close to the cluster's. The protocol states it.
constexpr Duration kMaxBorneOutError = 5s;

wire::Hello for_clock(wire::Hello hello) {
  hello.set_purpose(wire::Hello::CLOCK);
  return hello;
}

}  // namespace

ClusterClock::ClusterClock(Env& env, const std::vector<Address>& gateways, const wire::Hello& hello,
                           Evidence evidence)
    : env_(env),
      evidence_(evidence),
      gateways_(env, gateways, for_clock(hello),
                [this](std::size_t rank) { return add_gateway(rank); }),
      timer_(env.every(kProbePeriod, [this] { ask(); })) {}

Dialer::Handlers ClusterClock::add_gateway(std::size_t rank) {
  answers_.emplace_back();
  const auto on_message = [this, rank](wire::Message& message) {
    if (message.has_clock_probe()) record(rank, message.clock_probe());
  };
  return {.on_open = [this, rank] { gateways_[rank].send(make_probe()); },
          .on_message = on_message};
}

std::optional<UnixNanos> ClusterClock::earliest() const {
  if (!median_) return std::nullopt;
  return UnixNanos{env_.now().time_since_epoch() + median_->low};
}

std::optional<UnixNanos> ClusterClock::latest() const {
  if (!median_) return std::nullopt;
  return UnixNanos{env_.now().time_since_epoch() + median_->high};
}

UnixNanos ClusterClock::likeliest() const {
  const UnixNanos own = env_.wall_clock();
  return std::max(earliest().value_or(own), std::min(own, latest().value_or(own)));
}

bool ClusterClock::bears_out(UnixNanos time) const {
  return median_ && *latest() - kMaxBorneOutError <= time &&
         time <= *earliest() + kMaxBorneOutError;
}

wire::Message ClusterClock::make_probe() {
  if (std::exchange(asked_lead_, WallLead(env_)).gained(env_) > 0s) {
    jumped_at_ = env_.now();
    answered_.clear();
  }
  wire::Message message;
  message.mutable_clock_probe()->set_sent_ns(env_.now().time_since_epoch().count());
  return message;
}

void ClusterClock::record(std::size_t gateway, const wire::ClockProbe& answer) {
  if (Instant{Duration{answer.sent_ns()}} >= jumped_at_) answered_.insert(gateway);
  std::deque<Offset>& recent = answers_[gateway];
  const Duration wall{answer.wall_ns()};
  recent.push_back({wall - env_.now().time_since_epoch(), wall - Duration{answer.sent_ns()},
                    answer.is_borne_out() && answer.seats() > 0 && answer.seats() >= seats_});
  if (recent.size() > kRecentAnswers) recent.pop_front();

  seats_ = std::max<std::size_t>(seats_, answer.seats());
  const std::size_t seated =
      seats_ == 0 ? gateways_.keepers() : std::min(seats_, gateways_.keepers());
  std::vector<Duration> lows;
  std::vector<Duration> highs;
  std::size_t counted = seated;
  for (std::size_t rank = 0; rank < seated; ++rank) {
    // A newcomer's clock helps to outvote a wrong one, but must not raise the majority.
    if (counted % 2 == 0 && !gateways_.may_vote(rank)) {
      --counted;
      continue;
    }
    const std::deque<Offset>& each = answers_[rank];
    if (each.empty()) continue;
    // Older answers narrow the newest, back to one that contradicts it: there the clock jumped.
    Offset offset = each.back();
    for (auto older = each.rbegin(); older != each.rend(); ++older) {
      if (older->low > offset.high || older->high < offset.low) break;
      offset = {std::max(offset.low, older->low), std::min(offset.high, older->high)};
    }
    lows.push_back(offset.low);
    highs.push_back(offset.high);
  }

  // Whatever the unheard clocks say, a majority is at or above one bound and at or below the other.
  const std::size_t majority = counted / 2 + 1;
  if (lows.size() < majority) return;
  std::ranges::sort(lows, std::greater{});
  std::ranges::sort(highs);
  median_ = Offset{lows[majority - 1], highs[majority - 1]};
  if (evidence_ == Evidence::kAlsoGatewaysWord) take_gateways_word();
  if (answered_.size() >= majority) answered_lead_ = asked_lead_;
}

void ClusterClock::take_gateways_word() {
  // If two contradict each other, either may be right.
  Offset said{Duration::max(), Duration::min()};
  for (const std::deque<Offset>& each : answers_) {
    if (each.empty() || !each.back().is_borne_out) continue;
    said = {std::min(said.low, each.back().low - kMaxBorneOutError),
            std::max(said.high, each.back().high + kMaxBorneOutError)};
  }
  const Offset both{std::max(median_->low, said.low), std::min(median_->high, said.high)};
  if (both.low <= both.high) median_ = both;
}

}  // namespace comove
