#include "roles/gateway/appender.hpp"

#include <algorithm>
#include <utility>

#include "roles/gateway/ledger.hpp"
#include "wire/varints.hpp"

namespace comove {

struct Appender::Job {
  enum class Kind { kQuotes, kSeal, kResult, kOther };

  /// These belong to a lane until `ready`.
  wire::Record record;
  BatchQuotes quotes;
  QuotePacker::Task packing;
  std::function<void(wire::Record&)> complete;
  std::string payload;

  std::optional<log::Mark> mark;
  std::size_t bytes = 0;
  Kind kind = Kind::kOther;
  bool ready = false;

  void encode() {
    record.set_format(kRecordFormat);
    if (!quotes.empty()) record.mutable_quotes()->set_packed(packing.pack(quotes.quotes()));
    if (complete) complete(record);
    payload = record.SerializeAsString();
  }
};

void Appender::append(const wire::Record& record, std::optional<log::Mark> mark) {
  const bool is_result = record.has_result() || record.has_early_result();
  append_now({.payload = record.SerializeAsString(),
              .mark = std::move(mark),
              .kind = is_result ? Job::Kind::kResult : Job::Kind::kOther});
}

void Appender::append_seal(std::string_view step, const wire::Trail& trail, log::Mark mark) {
  Job job{.mark = std::move(mark), .kind = Job::Kind::kSeal};
  const std::string trail_bytes = trail.SerializeAsString();
  constexpr std::size_t kHeaderBytes = 16;
  job.encode();
  job.payload.reserve(step.size() + trail_bytes.size() + kHeaderBytes);
  wire::append_field(wire::Record::kSealFieldNumber, step, job.payload);
  wire::append_field(wire::Record::kTrailFieldNumber, trail_bytes, job.payload);
  append_now(std::move(job));
}

void Appender::append_now(Job job) {
  flush();
  job.bytes = job.payload.size();
  job.ready = true;
  add(std::make_shared<Job>(std::move(job)));
  drain();
}

void Appender::enqueue(wire::Record record, const BatchQuotes& quotes) {
  flush();
  const std::size_t bytes = record.ByteSizeLong() + quotes.size() * sizeof(Quote);
  unflushed_ = std::make_shared<Job>(Job{.record = std::move(record),
                                         .quotes = quotes.held(),
                                         .bytes = bytes,
                                         .kind = Job::Kind::kQuotes});
  add(unflushed_);
}

void Appender::flush() {
  const std::shared_ptr<Job> job = std::exchange(unflushed_, nullptr);
  if (!job) return;
  if (!job->quotes.empty()) job->packing = packer_.plan(job->record.quotes().line());
  if (const std::size_t cost = job->packing.cost(job->quotes.size()); load_.wants_a_lane(cost)) {
    return lanes_.post(
        cost, [job] { job->encode(); }, [this, job] { finish(*job); });
  }
  job->encode();
  finish(*job);
}

void Appender::append_later(wire::Record record, log::Mark mark, std::size_t bytes,
                            std::function<void(wire::Record&)> complete) {
  flush();
  const auto job = std::make_shared<Job>(Job{.record = std::move(record),
                                             .complete = std::move(complete),
                                             .mark = std::move(mark),
                                             .bytes = bytes});
  add(job);
  lanes_.post(
      bytes / sizeof(Quote), [job] { job->encode(); }, [this, job] { finish(*job); });
}

/// A result depends on no quote after its seal, so it goes ahead of those that still wait.
void Appender::add(const std::shared_ptr<Job>& job) {
  auto place = waiting_.end();
  if (job->kind == Job::Kind::kResult) {
    place = std::find_if(waiting_.rbegin(), waiting_.rend(), [](const auto& other) {
              return other->kind != Job::Kind::kQuotes;
            }).base();
  }
  waiting_.insert(place, job);
  waiting_bytes_ += job->bytes;
}

void Appender::finish(Job& job) {
  job.ready = true;
  packer_.learn(job.packing);
  drain();
}

void Appender::drain() {
  for (; !waiting_.empty() && waiting_.front()->ready; waiting_.pop_front()) {
    Job& job = *waiting_.front();
    waiting_bytes_ -= job.bytes;
    // Screens wait for these.
    const bool is_urgent = job.kind == Job::Kind::kSeal || job.kind == Job::Kind::kResult;
    const log::Index index = log_.append(std::move(job.payload), std::move(job.mark),
                                         is_urgent ? log::Haste::kUrgent : log::Haste::kUsual);
    if (index != 0 && !job.quotes.empty() && unapplied_quotes_ < kMaxKeptQuotes) {
      unapplied_quotes_ += job.quotes.size();
      unapplied_.emplace(index, std::move(job.quotes));
    }
  }
}

std::optional<BatchQuotes> Appender::release_quotes(log::Index index) {
  auto kept = unapplied_.extract(index);
  if (!kept) return std::nullopt;
  unapplied_quotes_ -= kept.mapped().size();
  return std::move(kept.mapped());
}

}  // namespace comove
