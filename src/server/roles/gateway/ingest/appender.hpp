#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "comove/record.pb.h"
#include "log/replicated_log.hpp"
#include "roles/gateway/ingest/quote_lanes.hpp"
#include "roles/gateway/ingest/quote_packer.hpp"
#include "roles/gateway/state/quote_batch.hpp"
#include "runtime/env.hpp"

namespace comove {

/// Encodes one leadership's records and appends them, in order. Under load, batches of quotes are
/// decoded and packed on several lanes, and the records after a batch wait for it.
class Appender {
 public:
  /// Beyond this many quotes that wait for their commit, further ones are unpacked again.
  static constexpr std::size_t kMaxKeptQuotes = 2 << 20;

  /// `on_seal` is given the step of each seal, as soon as the log has taken that.
  Appender(Env& env, log::ReplicatedLog& log, std::uint32_t format,
           std::function<void(wire::Step)> on_seal)
      : metrics_(env.metrics()),
        log_(log),
        format_(format),
        on_seal_(std::move(on_seal)),
        lanes_(env, "pack") {}

  /// The format of the records that it is given from now on.
  std::uint32_t format() const { return format_; }
  void set_format(std::uint32_t format) { format_ = format; }

  /// If the log does not take the record, this leadership is ending, and it takes no later one
  /// either.
  void append(wire::Record record, std::optional<log::Mark> mark);

  /// The same for a record that `quotes` go into. They are counted, as usable or not by that
  /// spread.
  void append_quotes(wire::Record record, QuoteBatch quotes, std::uint32_t max_spread_e4);

  /// The same for a record of about `bytes` that `complete` has yet to fill in, on another thread.
  void append_later(wire::Record record, log::Mark mark, std::size_t bytes,
                    std::function<void(wire::Record&)> complete);

  /// A record is coming that should not wait for the batches before it.
  void hurry() { lanes_.flush(); }

  /// Bytes given to append() and not yet applied. The caller bounds this.
  std::size_t pending_bytes() const { return waiting_bytes_ + log_.pending_bytes(); }

  /// The record at `index`, if it has quotes and they were kept unpacked.
  std::optional<UnpackedRecord> release_quotes(log::Index index);

 private:
  struct Job;

  std::shared_ptr<Job> enqueue(Job job);
  void finish_batches();
  void finish(Job& job);
  void drain();

  Metrics& metrics_;
  log::ReplicatedLog& log_;
  std::uint32_t format_;
  std::function<void(wire::Step)> on_seal_;
  std::deque<std::shared_ptr<Job>> waiting_;
  std::size_t waiting_bytes_ = 0;
  bool was_refused_ = false;
  std::map<log::Index, UnpackedRecord> unapplied_;
  std::size_t unapplied_quotes_ = 0;
  QuotePacker packer_;
  QuoteLanes lanes_;
};

}  // namespace comove
