#include "roles/gateway/ingest/quote_lanes.hpp"

#include <algorithm>
#include <utility>

namespace comove {
namespace {

/// The loop is busy at this many quotes in a spell, which is a million a second.
constexpr Duration kSpell = 20ms;
constexpr std::size_t kBusyQuotes = 20'000;
/// A lane takes no further job once it has this many quotes, since a seal may wait for them.
constexpr std::size_t kQuotesAtOnce = 16'384;

bool is_always_busy = false;

}  // namespace

// Never fewer than two, so that the simulator too sees jobs overtake each other.
QuoteLanes::QuoteLanes(Env& env, std::string name)
    : env_(env), name_(std::move(name)), workers_(std::clamp(env.cores() / 2, 2U, 4U)) {}

void QuoteLanes::assume_busy() { is_always_busy = true; }

bool QuoteLanes::wants(std::size_t quotes) {
  if (const Instant now = env_.now(); now >= spell_from_ + kSpell) {
    last_spell_quotes_ = now < spell_from_ + 2 * kSpell ? spell_quotes_ : 0;
    spell_quotes_ = 0;
    spell_from_ = now;
  }
  spell_quotes_ += quotes;
  const bool is_busy = is_always_busy || std::max(spell_quotes_, last_spell_quotes_) >= kBusyQuotes;
  return quotes >= kLargeBatch || (quotes > 0 && is_busy);
}

void QuoteLanes::post(std::size_t quotes, std::function<void()> work, std::function<void()> done) {
  waiting_.push_back({quotes, std::move(work), std::move(done)});
  waiting_quotes_ += quotes;
  if (waiting_quotes_ >= kQuotesAtOnce) return flush();
  if (!flushing_) flushing_ = env_.after(0s, [this] { flush(); });
}

void QuoteLanes::flush() {
  flushing_.reset();
  for (Worker& worker : workers_) {
    if (worker.jobs.empty() && !waiting_.empty()) start(worker);
  }
}

void QuoteLanes::start(Worker& worker) {
  std::size_t quotes = 0;
  for (; !waiting_.empty() && quotes < kQuotesAtOnce; waiting_.pop_front()) {
    quotes += worker.jobs.emplace_back(std::move(waiting_.front())).quotes;
  }
  waiting_quotes_ -= quotes;
  if (!worker.lane) worker.lane = env_.make_lane(name_);
  worker.lane->post(
      [&worker] {
        for (const Job& job : worker.jobs) job.work();
      },
      [this, &worker] { finish(worker); });
}

void QuoteLanes::finish(Worker& worker) {
  const std::vector<Job> finished = std::exchange(worker.jobs, {});
  if (!waiting_.empty() && !flushing_) start(worker);
  for (const Job& job : finished) {
    if (job.done) job.done();
  }
}

}  // namespace comove
