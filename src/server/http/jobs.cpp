#include "http/jobs.hpp"

#include <algorithm>
#include <utility>

#include "admission/list_admission.hpp"

namespace comove::http {
namespace {

/// Long enough for an election, and shorter than a client waits for a stream.
constexpr Duration kConfirmPatience = 2s;
/// A read that failed is asked for again.
constexpr Duration kRetryPeriod = 200ms;
/// Names share this many entries, so that a name that is dropped leaves none of its own behind.
constexpr std::uint64_t kFences = 4096;

}  // namespace

Jobs::Commit Jobs::as_it_is(Response response) {
  return {.answer = [response = std::move(response)](const auto&) { return response; }};
}

void Jobs::when_current(std::function<void(bool)> next) {
  unconfirmed_.push_back(std::move(next));
  if (!confirming_) confirm();
}

void Jobs::confirm() {
  const auto waiting = std::make_shared<decltype(unconfirmed_)>(std::exchange(unconfirmed_, {}));
  const auto settle = [this, waiting](bool is_current) {
    const auto all = std::move(*waiting);
    confirming_.reset();
    patience_.reset();
    if (!unconfirmed_.empty()) confirm();
    for (const auto& next : all) next(is_current);
  };
  confirming_ = catalog_.confirm(settle);
  const bool may_come = publisher_.has_quorum() || env_.now() < starting_until_;
  patience_ = env_.after(may_come ? kConfirmPatience : 0s, [=] { settle(false); });
}

void Jobs::read(Asker asker, Attempt attempt) { start({std::move(asker), std::move(attempt)}); }

void Jobs::change(Asker asker, Call call, Attempt attempt) {
  const std::size_t weight =
      call.kind == KeyKind::kView ? kViewWeight : 1 + call.body_bytes / kBodyBytes;
  start({std::move(asker), std::move(attempt), std::move(call), weight});
}

void Jobs::start(Job job) {
  const auto own = weights_.find(job.asker.who.name);
  if (weight_ >= kMostWaiting || (own != weights_.end() && own->second >= kMostWaitingOfOne)) {
    const char* const what = job.call ? "changes" : "requests";
    return job.asker.respond(
        too_often(fmt::format("waiting_{}", what),
                  fmt::format("too many {} are waiting; send fewer at once", what)));
  }
  weight_ += job.weight;
  weights_[job.asker.who.name] += job.weight;
  job.deadline = env_.now() + kPatience;
  when_current([this, ref = jobs_.insert(jobs_.end(), std::move(job))](bool is_current) {
    is_current ? line_up(ref) : finish(ref, cut_off());
  });
}

void Jobs::line_up(Ref job) {
  if (job->call) {
    job->turn = job->call->key;
    std::deque<Ref>& line = turns_[job->turn];
    line.push_back(job);
    if (line.size() > 1) return;
  }
  make_ready(job);
}

void Jobs::make_ready(Ref job) {
  ready_.push_back(job);
  if (running_) return;
  running_ = env_.after(0s, [this] {
    const Handle own = std::move(running_);
    for (const Ref each : std::exchange(ready_, {})) run(each);
  });
}

void Jobs::wake() {
  retrying_.reset();
  for (const Ref job : std::exchange(waiting_, {})) make_ready(job);
}

void Jobs::run(Ref job) {
  try {
    if (std::optional<Response> obstacle = obstacle_to(*job)) return finish(job, obstacle);
    Step step = job->attempt();
    if (auto* response = std::get_if<Response>(&step)) return finish(job, std::move(*response));
    if (auto* change = std::get_if<Commit>(&step)) return commit(job, std::move(*change));
    if (std::holds_alternative<HandedOn>(step)) return finish(job, std::nullopt);
    waiting_.push_back(job);
    if (!retrying_) retrying_ = env_.after(kRetryPeriod, [this] { wake(); });
  } catch (const Error& error) {
    finish(job, error_response(Status::bad_request, error.what()));
  }
}

std::optional<Response> Jobs::obstacle_to(const Job& job) const {
  // A caller that has hung up may have gone on to other changes, at another publisher.
  if (env_.now() > job.deadline || (job.call && !job.asker.is_waiting())) {
    return job.call ? undecided()
                    : error_response(Status::service_unavailable,
                                     "the log could not be read in time; try again");
  }
  if (!still_holds(registry_, job.asker.who)) return cut_off();
  if (!job.call) return std::nullopt;
  if (job.call->kind == KeyKind::kView && publisher_.settings() == nullptr) return cut_off();
  return job.call->refusal_by(catalog_.copy());
}

bool Jobs::fence(const Call& call, Commit& commit) const {
  const Catalog& catalog = catalog_.copy();
  wire::CatalogChange& change = commit.change;
  const int first = change.conditions_size();
  catalog.require_unchanged(change, call.key);
  if (call.kind == KeyKind::kView) {
    lists::fence(change, call.id, catalog, *publisher_.settings());
  } else {
    const std::string key =
        fmt::format("{}{}", prefix_of(KeyKind::kFence), lists::stable_hash(call.key) % kFences);
    catalog.require_unchanged(change, key);
    // An entry that is written is its own fence, so trades in different books never conflict.
    if (commit.what.empty() || call.is_delete) change.add_writes()->set_key(key);
  }
  const std::optional<std::uint64_t> seen = call.preconditions.seen();
  return seen && std::any_of(change.conditions().begin() + first, change.conditions().end(),
                             [&](const auto& condition) { return condition.revision() > *seen; });
}

void Jobs::commit(Ref job, Commit commit) {
  using Outcome = wire::CatalogOutcome;
  const bool is_overtaken = fence(job->call.value(), commit);
  if (!commit.what.empty()) {
    if (is_overtaken) return finish(job, overtaken());
    registry_.audit_in(commit.change, job->asker.who, users::Event::kChange, commit.what);
  }
  if (commit.change.ByteSizeLong() > Catalog::kMaxChangeBytes) {
    return finish(job, limit_response(Status::payload_too_large, "stored_bytes",
                                      "this is too long to store; use fewer or shorter symbols"));
  }
  auto done = [this, job, answer = std::move(commit.answer)](const Outcome& outcome) {
    job->committing.reset();
    if (outcome.verdict() == Outcome::CONFLICT) return make_ready(job);
    if (outcome.verdict() == Outcome::FULL) return finish(job, catalog_full(job->call->noun()));
    if (outcome.verdict() != Outcome::MADE) return finish(job, undecided());
    wire::CatalogEntry stamp;
    stamp.set_revision(outcome.revision());
    stamp.set_sealed(outcome.sealed());
    stamp.set_written_ns(outcome.time_ns());
    finish(job, answer(stamp));
  };
  job->committing = catalog_.change(std::move(commit.change), std::move(done));
}

void Jobs::finish(Ref job, std::optional<Response> response) {
  const Job over = std::move(*job);
  jobs_.erase(job);
  weight_ -= over.weight;
  const auto own = weights_.find(over.asker.who.name);
  own->second -= over.weight;
  if (own->second == 0) weights_.erase(own);
  if (const auto line = turns_.find(over.turn); line != turns_.end()) {
    line->second.pop_front();
    if (line->second.empty()) {
      turns_.erase(line);
    } else {
      make_ready(line->second.front());
    }
  }
  if (response) over.asker.respond(std::move(*response));
}

}  // namespace comove::http
