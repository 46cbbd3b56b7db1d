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
  std::vector<Shipper*> level;
  for (auto& [peer, shipper] : shippers) {
    if (shipper.take_loss_by_carrier()) rests_until_ = env_.now() + config_.carriers_rest;
    if (shipper.is_level()) level.push_back(&shipper);
  }
  if (level.size() <= kCarriers || env_.now() < rests_until_) return;
  std::ranges::sort(level, {}, [](const Shipper* it) {
    return std::pair{it->in_flight_bytes(), it->peer()};
  });
  const std::size_t busy =
      getenv("BUSY") ? atol(getenv("BUSY")) : config_.busy_bytes_per_s;  // TRIAL
  if (bytes_per_s < busy && level[0]->in_flight_bytes() < config_.queued_bytes) return;
  // The quicker carrier takes the quicker passenger, which may be needed for a majority.
  for (std::size_t carrier = 0; carrier + kCarriers < level.size(); ++carrier) {
    Shipper& passenger = *level.at(carrier + kCarriers);
    if (!are_neighbours(level.at(carrier)->peer(), passenger.peer())) continue;
    if (level.at(carrier)->pump_for(passenger)) env_.metrics().add("log_passed_on", 1);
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
