#include "roles/gateway/former_seats.hpp"

#include <vector>

#include "wire/roster.hpp"

namespace comove {

void FormerSeats::poll() {
  if (roster_ == log_.changed_roster()) return;
  roster_ = log_.changed_roster();
  dialers_.clear();
  if (!roster_ || !log_.status().seated) return;
  for (const wire::Seat& former : wire::former_holders(*roster_)) {
    const auto tell = [this, address = address_of(former)] {
      wire::Message message;
      *message.mutable_seat_request()->mutable_stand_in() = *roster_;
      dialers_.at(address)->send(message);
    };
    dialers_[address_of(former)] = std::make_unique<Dialer>(
        env_, std::vector{address_of(former)}, hello_, Dialer::Handlers{.on_open = tell});
  }
}

}  // namespace comove
