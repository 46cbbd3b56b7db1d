#pragma once

#include <functional>
#include <list>
#include <memory>

#include "quorum.pb.h"
#include "runtime/dialer.hpp"

/// Carries this experiment's notes over the product's links.
namespace comove::quorum {

wire::Frame wrap(const Note& note);
Note unwrap(const wire::Message& message);

std::unique_ptr<Dialer> dial(Env& env, const Address& address, wire::Hello::Purpose purpose,
                             std::function<void(Note&)> on_note,
                             std::function<void()> on_open = {});

/// Admits every caller, and keeps their links alive.
class Callers {
 public:
  Callers(Env& env, const Address& address, std::function<void(Link&, Note&)> on_note);

  void send_to_all(wire::Hello::Purpose purpose, const wire::Frame& frame);

 private:
  struct Caller {
    std::unique_ptr<Link> link;
    wire::Hello::Purpose purpose = wire::Hello::PURPOSE_UNSPECIFIED;
  };

  void admit(std::unique_ptr<Link> link);

  std::function<void(Link&, Note&)> on_note_;
  wire::Message keepalive_;
  std::list<Caller> callers_;
  Handle listener_;
  Handle timer_;
};

}  // namespace comove::quorum
