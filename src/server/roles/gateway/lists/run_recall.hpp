#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

#include "log/replicated_log.hpp"
#include "roles/gateway/lists/name_map.hpp"

namespace comove {

/// Reads back the last run of results of every list view, for a gateway that starts from a
/// checkpoint. If all gateways have just started, each judge and publisher would otherwise query
/// the log for each of its views (journal/after-an-outage.md).
class RunRecall {
 public:
  /// A view's results from its last whole one on, as encoded ListMessages.
  struct Run {
    std::string bytes;
    /// The rest is about the last of them.
    std::size_t last_at = 0;
    std::int64_t version = 0;
    std::uint64_t definition = 0;
    std::int64_t decided_at_ns = 0;
    std::int64_t key = 0;
  };
  using Done = std::function<void(NameMap<Run>)>;

  /// It looks at the records up to `last_key`, and leaves out what it cannot read. `done` may
  /// destroy it.
  RunRecall(log::ReplicatedLog& log, std::int64_t last_key, Done done);

 private:
  void start_stream();
  void read_from(std::int64_t key);
  void take(const log::ReadResult& read);

  log::ReplicatedLog& log_;
  std::int64_t last_key_;
  Done done_;
  std::size_t stream_ = 0;
  NameMap<Run> runs_;
  Handle reading_;
};

}  // namespace comove
