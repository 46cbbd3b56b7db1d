#pragma once

#include <array>
#include <atomic>
#include <thread>

#include "base/histogram.hpp"
#include "generator/generator.hpp"
#include "notes.hpp"
#include "plan.hpp"
#include "system/system_env.hpp"

namespace comove::quorum {

struct Load {
  /// Each line is a market of its own, with an equal share of this one's instruments and quotes.
  generator::Profile profile;
  std::uint64_t seed = 1;
  std::chrono::seconds length{60};
  /// The first line holds its batches back around every other close, so that ballots are needed.
  bool stalls = false;
};

/// Feeds one line from a thread of its own. Each batch goes to every replica, and is acknowledged
/// once a majority has synced it.
class Producer {
 public:
  struct Record {
    /// Every batch that was made.
    std::vector<Note> batches;
    std::uint64_t quotes = 0;
    std::uint64_t acknowledged_quotes = 0;
    /// From the time of a batch's oldest quote, in milliseconds, with a sample for each quote.
    Histogram waits;
    /// The longest of them, for each second from the start.
    std::vector<double> worst_ms;
  };

  Producer(const Credentials& credentials, const Plan& plan, const Load& load, std::uint32_t group,
           std::uint32_t line);

  /// Stops the thread.
  Record finish();

 private:
  struct Replica {
    std::unique_ptr<Dialer> dialer;
    std::uint64_t sent = 0;
    std::uint64_t synced = 0;
  };

  void tick();
  void make_batch();
  void send();
  void acknowledge();

  SystemEnv env_;
  Version start_;
  Version end_;
  bool stalls_;
  std::string symbol_prefix_;
  generator::Generator generator_;
  std::size_t symbols_ = 0;
  UnixNanos generated_to_;
  UnixNanos batched_to_;
  std::vector<Quote> quotes_;
  std::vector<std::uint32_t> batch_sizes_;
  std::uint64_t acknowledged_ = 0;
  Record record_;
  std::array<Replica, kReplicas> replicas_;
  Handle timer_;
  std::jthread thread_;
};

}  // namespace comove::quorum
