#include "log/raft/dispatcher.hpp"

#include <algorithm>
#include <array>
#include <utility>

namespace comove::log {

void Dispatcher::pump(std::map<std::size_t, Shipper>& shippers) {
  std::array<Shipper*, 4> level{};
  std::size_t count = 0;
  for (auto& [peer, shipper] : shippers) {
    if (shipper.take_loss_by_carrier()) rests_until_ = env_.now() + kRest;
    if (shipper.is_level() && count < level.size()) level.at(count++) = &shipper;
  }
  if (count < level.size() || env_.now() < rests_until_) return;
  std::ranges::sort(level, {}, [](const Shipper* it) {
    return std::pair{it->in_flight_bytes(), it->peer()};
  });
  if (level[0]->in_flight_bytes() < config_.queued_bytes) return;
  // The quicker carrier takes the quicker passenger, which may be needed for a majority.
  for (std::size_t carrier = 0; carrier < 2; ++carrier) {
    Shipper& passenger = *level.at(carrier + 2);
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
