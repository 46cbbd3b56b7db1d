#include "runtime/gateway_dialers.hpp"

#include <utility>

#include "base/error.hpp"
#include "wire/roster.hpp"

namespace comove {

GatewayDialers::GatewayDialers(Env& env, const std::vector<Address>& addresses, wire::Hello hello,
                               MakeHandlers make_handlers)
    : env_(env), hello_(std::move(hello)), make_handlers_(std::move(make_handlers)) {
  if (addresses.empty()) throw Error("the cluster file lists no gateway");
  for (const Address& address : addresses) add(address);
}

void GatewayDialers::send_to_all(const wire::Message& message) const {
  const wire::Frame frame = wire::encode(message);
  for (const Gateway& gateway : gateways_) gateway.dialer->send(frame);
}

void GatewayDialers::add(const Address& address) {
  Dialer::Handlers handlers = make_handlers_(size());
  handlers.on_roster = [this](const wire::Roster& roster) { follow(roster); };
  gateways_.push_back(
      {std::make_unique<Dialer>(env_, std::vector{address}, hello_, std::move(handlers))});
}

void GatewayDialers::follow(const wire::Roster& roster) {
  wire::validate(roster);
  std::size_t rank = 0;
  for (const wire::Seat& seat : roster.seats()) {
    if (rank == size()) add(address_of(seat));
    Gateway& gateway = gateways_[rank++];
    if (gateway.generation >= seat.generation()) continue;
    gateway.generation = seat.generation();
    gateway.dialer->move_to({address_of(seat)});
  }
}

}  // namespace comove
