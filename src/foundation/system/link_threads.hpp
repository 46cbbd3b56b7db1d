#pragma once

#include <utility>

#include <boost/asio/io_context.hpp>
#include <cstddef>
#include <list>
#include <memory>
#include <vector>

#include "runtime/env.hpp"
#include "system/threaded_link.hpp"

namespace comove {

/// Takes the sockets, TLS and parsing of links off a busy node's loop.
///
/// A thread costs each message two more wake-ups, so a link starts on the loop, and a quiet node
/// has no such threads. While the node's links together are busy they are all on the threads, and
/// the loop is paced. They come back once they are quiet.
class LinkThreads {
 public:
  /// The node is busy at `busy_bytes_per_s`, sent and received. With 0, every link moves.
  LinkThreads(Env& env, const Home& home, double busy_bytes_per_s);
  /// Every link must be gone by now.
  ~LinkThreads();

  std::unique_ptr<Link> watch(std::unique_ptr<MovableLink> link);

 private:
  class WatchedLink;
  class Thread;

  void review();
  /// Null stands for the node's loop.
  Thread* place_for(const WatchedLink& link);
  Thread& least_busy_thread();

  Env& env_;
  Home home_;
  double busy_bytes_per_s_;
  bool is_busy_ = false;
  std::list<WatchedLink*> links_;
  /// Empty until the first link moves.
  std::vector<std::unique_ptr<Thread>> threads_;
  Handle reviewer_;
};

}  // namespace comove
