#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "comove/record.pb.h"
#include "log/replicated_log.hpp"
#include "roles/gateway/batch_quotes.hpp"
#include "roles/gateway/quote_lanes.hpp"
#include "roles/gateway/quote_load.hpp"
#include "roles/gateway/quote_packer.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Encodes one leadership's records and appends them. Under load, batches of quotes are packed on
/// several lanes, and the records after a batch wait for it. Only results overtake quotes.
class Appender {
 public:
  /// Beyond this many quotes that wait for their commit, further ones are unpacked again.
  static constexpr std::size_t kMaxKeptQuotes = 1 << 20;

  Appender(Env& env, log::ReplicatedLog& log) : log_(log), load_(env), lanes_(env, "pack") {}

  /// If the log does not take the record, this leadership is ending, and it takes no later one.
  /// The record must have its format.
  void append(const wire::Record& record, std::optional<log::Mark> mark);

  /// Gives a record of quotes its place, and leaves packing them to flush() or the next append.
  void enqueue(wire::Record record, const BatchQuotes& quotes);
  void flush();

  /// Appends a seal whose step is encoded already.
  void append_seal(std::string_view step, const wire::Trail& trail, log::Mark mark);

  /// Appends a record of about `bytes` that `complete` has yet to fill in, on another thread.
  void append_later(wire::Record record, log::Mark mark, std::size_t bytes,
                    std::function<void(wire::Record&)> complete);

  /// Bytes given to append() and not yet applied. The caller bounds this.
  std::size_t pending_bytes() const { return waiting_bytes_ + log_.pending_bytes(); }

  /// The quotes of the record at `index`, if they were kept unpacked.
  std::optional<BatchQuotes> release_quotes(log::Index index);

 private:
  struct Job;

  void add(const std::shared_ptr<Job>& job);
  void append_now(Job job);
  void finish(Job& job);
  void drain();

  log::ReplicatedLog& log_;
  std::deque<std::shared_ptr<Job>> waiting_;
  std::size_t waiting_bytes_ = 0;
  std::shared_ptr<Job> unflushed_;
  QuotePacker packer_;
  std::map<log::Index, BatchQuotes> unapplied_;
  std::size_t unapplied_quotes_ = 0;
  QuoteLoad load_;
  QuoteLanes lanes_;
};

}  // namespace comove
