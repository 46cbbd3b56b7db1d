#include "roles/gateway/state/unpacker.hpp"

#include <atomic>
#include <utility>

#include "base/error.hpp"
#include "comove/record.pb.h"
#include "market/quote_codec.hpp"

namespace comove {

struct Unpacker::Job {
  /// The lane moves it from kWaiting to kReady, and the loop from either to kPassed.
  enum class State { kWaiting, kReady, kPassed };

  void unpack() try {
    if (state != State::kWaiting) return;
    quotes = QuoteBatch::unpack(record.quotes().packed());
    State expected = State::kWaiting;
    state.compare_exchange_strong(expected, State::kReady);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the loop meets the same error.
  }

  /// Holding it keeps its address from any entry that a later leader puts at the same index.
  std::shared_ptr<const std::string> payload;
  wire::Record record;
  std::size_t most_quotes = 0;
  QuoteBatch quotes;
  std::atomic<State> state = State::kWaiting;
};

bool Unpacker::preview(log::Index index, std::shared_ptr<const std::string> payload) {
  if (quotes_ >= kMaxQuotes) return false;
  auto job = std::make_shared<Job>();
  if (!job->record.ParseFromString(*payload)) return true;
  job->most_quotes = most_quotes_in(job->record.quotes().packed());
  if (!lanes_.wants(job->most_quotes)) return true;
  job->payload = std::move(payload);
  quotes_ += job->most_quotes;
  jobs_.emplace(index, job);
  lanes_.post(job->most_quotes, [job] { job->unpack(); }, {});
  return true;
}

std::optional<QuoteBatch> Unpacker::take(log::Index index, std::string_view payload) {
  std::optional<QuoteBatch> quotes;
  while (!jobs_.empty() && jobs_.begin()->first <= index) {
    const std::shared_ptr<Job> job = std::move(jobs_.extract(jobs_.begin()).mapped());
    quotes_ -= job->most_quotes;
    const bool is_ready = job->state.exchange(Job::State::kPassed) == Job::State::kReady;
    if (is_ready && job->payload->data() == payload.data()) quotes = std::move(job->quotes);
  }
  return quotes;
}

}  // namespace comove
