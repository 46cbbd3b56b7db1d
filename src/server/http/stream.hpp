#pragma once

#include <memory>

#include "http/message.hpp"
#include "http/peer.hpp"
#include "roles/publisher/audience.hpp"

namespace comove::http {

/// Accepts the WebSocket that `request` asks for, and feeds it until it closes.
void start_stream(std::shared_ptr<Peer> peer, const Request& request, publisher::Audience& audience,
                  const publisher::Subscriptions& subscriptions);

}  // namespace comove::http
