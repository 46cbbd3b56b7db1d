#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <cstddef>
#include <list>
#include <memory>
#include <vector>

#include "runtime/env.hpp"
#include "system/tcp_link.hpp"

namespace comove {

/// Takes the sockets, TLS and parsing of busy links off a node's loop.
///
/// A thread costs each message two more wake-ups, so a link starts on the loop, and a quiet node
/// has no such threads. Once the node's links together are busy, those that carry a fair share of
/// the bytes move to the threads, and they stay there until they close.
class LinkThreads {
 public:
  /// The node is busy at `busy_bytes_per_s`, sent and received. With 0, every link moves.
  LinkThreads(Env& env, boost::asio::io_context& home, double busy_bytes_per_s);
  /// Every link must be gone by now.
  ~LinkThreads();

  std::unique_ptr<Link> watch(std::unique_ptr<MovableLink> link);

 private:
  class WatchedLink;
  class Thread;

  void review();
  Thread& least_busy_thread();

  Env& env_;
  boost::asio::io_context& home_;
  double busy_bytes_per_s_;
  std::list<WatchedLink*> links_;
  /// Empty until the first link moves.
  std::vector<std::unique_ptr<Thread>> threads_;
  Handle reviewer_;
};

}  // namespace comove
