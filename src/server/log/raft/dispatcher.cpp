#include "log/raft/dispatcher.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace comove::log {
namespace {

/// With the leader they are a majority of five.
constexpr std::size_t kCarriers = 2;

}  // namespace

void Dispatcher::pump(std::map<std::size_t, Shipper>& shippers, std::size_t bytes_per_s) {
  const bool is_busy = bytes_per_s >= config_.busy_bytes_per_s;
  // A carrier that has worked may only be late, and twice the sending would make all later still.
  const auto too_much = is_busy ? Shipper::Loss::kAll : Shipper::Loss::kSome;
  std::vector<Shipper*> level;
  for (auto& [peer, shipper] : shippers) {
    if (shipper.take_loss_by_carrier() >= too_much)
      rests_until_ = env_.now() + config_.carriers_rest;
    if (shipper.is_level()) level.push_back(&shipper);
  }
  if (level.size() <= kCarriers || env_.now() < rests_until_) return;
  std::ranges::sort(level, {}, [](const Shipper* it) {
    return std::pair{it->in_flight_bytes(), it->peer()};
  });
  if (!is_busy && level[0]->in_flight_bytes() < config_.queued_bytes) return;
  // The quicker carrier takes the quicker passenger, which may be needed for a majority. The
  // second quickest is a passenger only if no other is abreast.
  while (level.size() > 1) {
    Shipper& carrier = *level.front();
    level.erase(level.begin());
    const auto fits = [&](const Shipper* other) {
      return carrier.is_abreast_of(*other) && are_neighbours(carrier.peer(), other->peer());
    };
    auto passenger = std::find_if(level.begin() + 1, level.end(), fits);
    if (passenger == level.end() && fits(level.front())) passenger = level.begin();
    if (passenger == level.end()) continue;
    if (carrier.pump_for(**passenger)) env_.metrics().add("log_passed_on", 1);
    level.erase(passenger);
  }
}

bool Dispatcher::are_neighbours(std::size_t one, std::size_t other) const {
  const auto names = [this](std::size_t peer, std::size_t neighbour) {
    const wire::LogAnswer* answer = health_.recent(peer);
    return answer != nullptr && !answer->gated() && Voters(answer->neighbours())[neighbour];
  };
  return names(one, other) && names(other, one);
}

}  // namespace comove::log
