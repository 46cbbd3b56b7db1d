// A message to a screen as a WebSocket's frame (RFC 6455, section 5.2).
#pragma once

#include <boost/beast/websocket/rfc6455.hpp>
#include <memory>
#include <string>

#include "roles/publisher/channel.hpp"

namespace comove::http {

/// `front`, and then `back` if there is one, which screens share.
struct Frame {
  std::string front;
  std::shared_ptr<const std::string> back;
};

/// Whether this answer to an upgrade agrees to messages that are each compressed by themselves,
/// with the largest window (RFC 7692).
bool agrees_to_deflate(const boost::beast::websocket::response_type& answer);

/// RFC 7692, section 7.1.2.1, has the answer name a window that was offered. Beast leaves out 15.
void name_agreed_window(boost::beast::websocket::response_type& answer, std::string_view offers);

/// With `may_deflate`, a long body is compressed, once for all of the thread's screens.
Frame frame_of(publisher::Outgoing message, bool may_deflate);

}  // namespace comove::http
