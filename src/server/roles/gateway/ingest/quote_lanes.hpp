#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "runtime/env.hpp"

namespace comove {

/// A few lanes that share out work on batches of quotes. Jobs start in order, and end in any.
///
/// Passing work to a thread costs as much as packing 3,000 quotes. So a lane takes the jobs of a
/// whole turn of the loop together, and a quiet gateway starts no lane at all.
class QuoteLanes {
 public:
  /// A smaller batch is not worth passing on, unless the loop is busy with many such.
  static constexpr std::size_t kLargeBatch = 8192;

  QuoteLanes(Env& env, std::string name);

  /// Has all lanes of this process take every batch, as they do in a busy gateway.
  static void assume_busy();

  /// Whether to post the work on a batch of this size. Ask once for every batch.
  bool wants(std::size_t quotes);

  /// As Lane::post. `done` may be empty, and must not destroy this.
  void post(std::size_t quotes, std::function<void()> work, std::function<void()> done);

  /// Starts the jobs that are waiting for the end of the turn.
  void flush();

 private:
  struct Job {
    std::size_t quotes = 0;
    std::function<void()> work;
    std::function<void()> done;
  };
  struct Worker {
    /// What the lane is doing. Empty if it is free.
    std::vector<Job> jobs;
    std::unique_ptr<Lane> lane;
  };

  void start(Worker& worker);
  void finish(Worker& worker);

  Env& env_;
  std::string name_;
  /// Quotes that were asked about in the spell that began at `spell_from_`, and in the one before.
  Instant spell_from_;
  std::size_t spell_quotes_ = 0;
  std::size_t last_spell_quotes_ = 0;
  std::deque<Job> waiting_;
  std::size_t waiting_quotes_ = 0;
  Handle flushing_;
  std::vector<Worker> workers_;
};

}  // namespace comove
