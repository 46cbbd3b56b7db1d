#include "roles/gateway/ingest/appender.hpp"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/error.hpp"
#include "market/prices.hpp"
#include "wire/long_columns.hpp"

namespace comove {

struct Appender::Job {
  /// These belong to a lane until `ready`.
  wire::Record record;
  QuoteBatch quotes;
  std::uint32_t max_spread_e4 = 0;
  std::size_t unusable = 0;
  QuotePacker::Task packing;
  std::function<void(wire::Record&)> complete;
  std::string payload;

  std::optional<log::Mark> mark;
  std::size_t bytes = 0;
  bool ready = false;
  std::unique_ptr<std::once_flag> encoded = std::make_unique<std::once_flag>();

  /// On any thread. If another is at it, this waits for that.
  void encode() { std::call_once(*encoded, &Job::encode_now, this); }

  void encode_now() {
    if (!quotes.empty()) {
      record.mutable_quotes()->set_packed(packing.pack(quotes.quotes()));
      unusable = std::ranges::count_if(
          quotes.quotes(),
          [limit = max_spread_e4](const Quote& quote) { return !is_usable(quote, limit); });
      // Quotes may be stored long before their seal, so retention must know how far they reach.
      const UnixNanos newest = quotes.times().newest;
      mark = {.key = count(Version{std::chrono::floor<std::chrono::seconds>(newest)})};
    }
    // A site's part counts for its version, however old its prices are, and even with none.
    if (const std::int64_t version = record.quotes().site().version(); version != 0) {
      mark = {.key = std::max(mark ? mark->key : 0, version - 1)};
    }
    if (complete) complete(record);
    payload = wire::serialize(record);
    if (!quotes.empty()) std::string().swap(*record.mutable_quotes()->mutable_packed());
  }
};

void Appender::append(wire::Record record, std::optional<log::Mark> mark) {
  const auto job = enqueue({.record = std::move(record), .mark = std::move(mark)});
  job->encode();
  job->bytes = job->payload.size();
  waiting_bytes_ += job->bytes;
  if (job->record.has_seal()) finish_batches();
  finish(*job);
}

void Appender::append_quotes(wire::Record record, QuoteBatch quotes, std::uint32_t max_spread_e4) {
  if (quotes.empty()) return append(std::move(record), {});
  const std::size_t bytes = record.ByteSizeLong() + quotes.size() * sizeof(Quote);
  const QuotePacker::Task packing = packer_.plan(record.quotes().line());
  const auto job = enqueue({.record = std::move(record),
                            .quotes = std::move(quotes),
                            .max_spread_e4 = max_spread_e4,
                            .packing = packing,
                            .bytes = bytes});
  if (const std::size_t size = packing.cost(job->quotes.size()); lanes_.wants(size)) {
    return lanes_.post(
        size, [job] { job->encode(); }, [this, job] { finish(*job); });
  }
  job->encode();
  finish(*job);
}

void Appender::append_later(wire::Record record, log::Mark mark, std::size_t bytes,
                            std::function<void(wire::Record&)> complete) {
  const auto job = enqueue({.record = std::move(record),
                            .complete = std::move(complete),
                            .mark = std::move(mark),
                            .bytes = bytes});
  lanes_.post(
      bytes / sizeof(Quote), [job] { job->encode(); }, [this, job] { finish(*job); });
}

std::shared_ptr<Appender::Job> Appender::enqueue(Job job) {
  job.record.set_format(format_);
  waiting_bytes_ += job.bytes;
  return waiting_.emplace_back(std::make_shared<Job>(std::move(job)));
}

/// The lanes have had as long as a seal takes, so they have nearly always done them. But their word
/// of that would come only after whatever else waits for the loop.
void Appender::finish_batches() {
  while (!waiting_.empty() && !waiting_.front()->quotes.empty()) {
    const std::shared_ptr<Job> job = waiting_.front();
    job->encode();
    finish(*job);
  }
}

void Appender::finish(Job& job) {
  if (std::exchange(job.ready, true)) return;
  if (job.record.has_quotes()) {
    metrics_.add("quotes", job.quotes.size());
    metrics_.add("unusable_quotes", job.unusable);
  }
  packer_.learn(job.packing);
  drain();
}

void Appender::drain() {
  for (; !waiting_.empty() && waiting_.front()->ready; waiting_.pop_front()) {
    Job& job = *waiting_.front();
    waiting_bytes_ -= job.bytes;
    const log::Index index = log_.append(std::move(job.payload), std::move(job.mark));
    invariant(index == 0 || !was_refused_, "the log has a leader's records without gaps");
    was_refused_ = index == 0;
    if (index != 0 && job.record.has_seal()) on_seal_(std::move(*job.record.mutable_seal()));
    if (index != 0 && !job.quotes.empty() && unapplied_quotes_ < kMaxKeptQuotes) {
      unapplied_quotes_ += job.quotes.size();
      unapplied_.emplace(index, UnpackedRecord{std::move(job.record), std::move(job.quotes)});
    }
  }
}

std::optional<UnpackedRecord> Appender::release_quotes(log::Index index) {
  auto kept = unapplied_.extract(index);
  if (!kept) return std::nullopt;
  unapplied_quotes_ -= kept.mapped().quotes.size();
  return std::move(kept.mapped());
}

}  // namespace comove
