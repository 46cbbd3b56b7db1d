#include "http/risk/jobs.hpp"

#include <set>
#include <utility>

namespace comove::http {
namespace {

/// A read that failed is asked for again.
constexpr Duration kRetryPeriod = 200ms;

}  // namespace

void Jobs::start(Job job) {
  std::size_t all = 0;
  std::size_t own = 0;
  for (const Running& other : jobs_) {
    const std::size_t weight = 1 + other.body_bytes / kBodyBytes;
    all += weight;
    if (other.asker.who.name == job.asker.who.name) own += weight;
  }
  if (all >= kMostWaiting || own >= kMostWaitingOfOne) {
    return job.asker.respond(
        too_often("waiting_requests", "too many requests are waiting; send fewer at once"));
  }
  if (job.asker.who.is_in_doubt) return job.asker.respond(cut_off());
  const auto running = jobs_.insert(jobs_.end(), {std::move(job), env_.now() + kPatience});
  running->busy = catalog_.confirm([this, running](bool is_current) {
    running->busy.reset();
    if (!is_current) finish(running, cut_off());
    wake();
  });
}

void Jobs::wake() {
  if (!waking_ && !jobs_.empty()) waking_ = env_.after(0s, [this] { run_all(); });
}

void Jobs::run_all() {
  waking_.reset();
  std::set<std::string> taken;
  for (auto next = jobs_.begin(); next != jobs_.end();) {
    const auto job = next++;
    if ((job->key.empty() || taken.insert(job->key).second) && !job->busy) run(job);
  }
  retrying_ = env_.after(kRetryPeriod, [this] { wake(); });
}

void Jobs::run(Ref job) {
  if (env_.now() > job->deadline) {
    return finish(job, error_response(Status::service_unavailable,
                                      "the log could not be read in time; try again"));
  }
  try {
    Step step = job->attempt();
    if (auto* response = std::get_if<Response>(&step)) return finish(job, std::move(*response));
    if (auto* change = std::get_if<Commit>(&step)) return commit(job, std::move(*change));
    if (std::holds_alternative<HandedOn>(step)) jobs_.erase(job);
  } catch (const Error& error) {
    finish(job, error_response(Status::bad_request, error.what()));
  }
}

void Jobs::commit(Ref job, Commit commit) {
  using Outcome = wire::CatalogOutcome;
  wire::CatalogChange change = std::exchange(commit.change, {});
  registry_.audit_in(change, job->asker.who, users::Event::kChange, commit.what);
  if (change.ByteSizeLong() > Catalog::kMaxChangeBytes) {
    return finish(job, limit_response(Status::payload_too_large, "stored_bytes",
                                      "this is too long to store; use fewer or shorter symbols"));
  }
  job->busy = catalog_.change(std::move(change), [this, job, commit](const Outcome& outcome) {
    job->busy.reset();
    wake();
    if (outcome.verdict() == Outcome::CONFLICT) return;
    if (outcome.verdict() == Outcome::FULL) return finish(job, catalog_full());
    if (outcome.verdict() != Outcome::MADE) return finish(job, undecided());
    wire::CatalogEntry stamp;
    stamp.set_revision(outcome.revision());
    stamp.set_sealed(outcome.sealed());
    stamp.set_written_ns(outcome.time_ns());
    finish(job, commit.answer(stamp));
  });
}

void Jobs::finish(Ref job, Response response) {
  job->asker.respond(std::move(response));
  if (!job->key.empty()) wake();
  jobs_.erase(job);
}

}  // namespace comove::http
