#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <functional>
#include <memory>

#include "runtime/link.hpp"
#include "runtime/metrics.hpp"
#include "system/tcp_link.hpp"

namespace comove {

/// The node's end of a link that another thread serves. That thread reads, decrypts and parses
/// ahead, by a bounded amount, and it encrypts and writes. Handlers are called on the node's loop.
class ThreadedLink : public Link {
 public:
  using OnReturned = std::function<void(std::unique_ptr<MovableLink>)>;

  /// Soon calls `on_returned`, unless the link closes first. The link that it is given runs on the
  /// node's loop and goes on just where this one stops, with the same handlers.
  virtual void bring_home(OnReturned on_returned) = 0;
};

/// For a link that has just moved from the loop `home` to `away`. `metrics` are used only at home.
std::unique_ptr<ThreadedLink> make_threaded_link(std::unique_ptr<MovableLink> moved,
                                                 boost::asio::io_context& home,
                                                 boost::asio::io_context& away, Metrics& metrics);

}  // namespace comove
