#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "http/api.hpp"
#include "http/peer.hpp"
#include "http/screen_thread.hpp"

namespace comove::http {

/// What all of a server's exchanges share. It outlives their threads.
struct Service {
  /// Takes a request to the thread of the Api, on which `caller` is then called.
  std::function<void(Request request, Api::Caller caller)> ask;
  /// A connection is closed if a request or an answer takes longer.
  Duration patience{};
  /// While answers that are still being written hold more than the first, long ones are refused.
  std::size_t max_unread_bytes = 0;
  std::atomic<std::size_t> unread_bytes = 0;
  /// What is set aside for long bodies of requests that have yet to be answered.
  std::atomic<std::size_t> body_bytes = 0;
};

/// A longer request head is answered with 431.
inline constexpr std::size_t kMaxHeaderBytes = 16 << 10;
/// A longer body is answered with 413. A book of the most positions has to fit.
inline constexpr std::size_t kMaxBodyBytes = 3 << 20;
/// Of all that are held at once. Beyond it, one that is longer than a head may be gets 429.
inline constexpr std::size_t kMaxBodiesBytes = 128 << 20;

/// Reads the connection's requests and answers them in turn. Call it on the
/// thread that owns the connection.
void start_exchange(std::shared_ptr<Peer> peer, ScreenThread& thread, Service& service);

}  // namespace comove::http
