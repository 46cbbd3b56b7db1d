#pragma once

#include <memory>

#include "http/api.hpp"
#include "http/message.hpp"
#include "http/peer.hpp"
#include "roles/publisher/publisher.hpp"

namespace comove::http {

/// Accepts the WebSocket that `request` asks for, and feeds it until it closes. Throws Error,
/// having sent nothing, if the publisher refuses the subscription.
void start_stream(std::shared_ptr<Peer> peer, const Request& request, Publisher& publisher,
                  const StreamRequest& wanted);

}  // namespace comove::http
