#include "http/jobs.hpp"

#include <algorithm>
#include <utility>

#include "admission/list_admission.hpp"
#include "http/pooled_change.hpp"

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

void Jobs::pool(Asker asker, Call call, Attempt attempt, bool takes_turns) {
  const std::size_t weight = 1 + call.body_bytes / kBodyBytes;
  start({std::move(asker), std::move(attempt), std::move(call), weight, true, takes_turns});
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
  const auto ref = jobs_.insert(jobs_.end(), std::move(job));
  ref->is_pooled&& publisher_.has_quorum() ? line_up(ref) : confirm_for(ref, &Jobs::line_up);
}

void Jobs::confirm_for(Ref job, void (Jobs::*next)(Ref)) {
  when_current([this, job, next](bool is_current) {
    job->is_confirmed = true;
    is_current ? (this->*next)(job) : finish(job, cut_off());
  });
}

void Jobs::line_up(Ref job) {
  if (job->call && job->takes_turns) {
    job->turn = job->call->key;
    std::deque<Ref>& line = turns_[job->turn];
    line.push_back(job);
    if (line.size() > 1) return;
  }
  make_ready(job);
}

void Jobs::make_ready(Ref job) {
  if (job->is_pooled) {
    pool_.push_back(job);
    return drain_soon();
  }
  ready_.push_back(job);
  if (running_) return;
  running_ = env_.after(0s, [this] {
    const Handle own = std::move(running_);
    for (const Ref each : std::exchange(ready_, {})) {
      if (std::optional<Commit> change = run(each)) commit(each, std::move(*change));
    }
  });
}

void Jobs::wake() {
  retrying_.reset();
  for (const Ref job : std::exchange(waiting_, {})) make_ready(job);
}

std::optional<Jobs::Commit> Jobs::run(Ref job) {
  Step step;
  try {
    std::optional<Response> obstacle = obstacle_to(*job);
    step = obstacle ? Step{std::move(*obstacle)} : job->attempt();
  } catch (const Error& error) {
    step = error_response(Status::bad_request, error.what());
  }
  if (auto* change = std::get_if<Commit>(&step)) return std::move(*change);
  if (auto* response = std::get_if<Response>(&step)) {
    job->is_confirmed ? finish(job, std::move(*response)) : confirm_for(job, &Jobs::make_ready);
  } else if (std::holds_alternative<HandedOn>(step)) {
    finish(job, std::nullopt);
  } else if (std::get<Wait>(step).is_pause) {
    make_ready(job);
  } else {
    waiting_.push_back(job);
    if (!retrying_) retrying_ = env_.after(kRetryPeriod, [this] { wake(); });
  }
  return std::nullopt;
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
  const bool is_overtaken = fence(job->call.value(), commit);
  if (!commit.what.empty()) {
    if (is_overtaken) return finish(job, overtaken());
    registry_.audit_in(commit.change, job->asker.who, users::Event::kChange, commit.what);
  }
  wire::CatalogChange change = std::move(commit.change);
  job->committing = catalog_.change(
      std::move(change), [this, job, commit = std::move(commit)](const wire::CatalogOutcome& it) {
        job->committing.reset();
        conclude(job, commit, it);
      });
}

void Jobs::drain_soon() {
  if (draining_ || pool_.empty()) return;
  const Instant now = env_.now();
  draining_ = env_.after(std::max(drained_at_ + kPoolPeriod, now) - now, [this] { drain(); });
}

void Jobs::drain() {
  PooledChange pooled;
  std::vector<std::pair<Ref, Commit>> members;
  for (auto left = pool_.size(); left > 0 && pooled.bytes() < kPoolBytes; --left) {
    const Ref job = pool_.front();
    pool_.pop_front();
    std::optional<Commit> commit = run(job);
    if (!commit) continue;
    if (fence(job->call.value(), *commit) && !commit->what.empty()) {
      finish(job, overtaken());
      continue;
    }
    pooled.add(std::move(commit->change), job->asker.who, commit->what, commit->things);
    members.emplace_back(job, std::move(*commit));
  }
  draining_.reset();
  if (members.empty()) return drain_soon();
  drained_at_ = pooled.bytes() < kPoolBytes ? env_.now() : Instant::min();
  auto done = [this, members = std::move(members)](const wire::CatalogOutcome& outcome) {
    const std::deque<Ref> later = std::exchange(pool_, {});
    for (const auto& [job, commit] : members) conclude(job, commit, outcome);
    pool_.insert(pool_.end(), later.begin(), later.end());
    if (outcome.verdict() == wire::CatalogOutcome::CONFLICT) drained_at_ = Instant::min();
    draining_.reset();
    drain_soon();
  };
  draining_ = catalog_.change(pooled.finish(env_, registry_), std::move(done));
}

void Jobs::conclude(Ref job, const Commit& commit, const wire::CatalogOutcome& outcome) {
  using Outcome = wire::CatalogOutcome;
  if (outcome.verdict() == Outcome::CONFLICT) return make_ready(job);
  if (outcome.verdict() == Outcome::FULL) return finish(job, catalog_full(job->call->noun()));
  if (outcome.verdict() == Outcome::TOO_LARGE) {
    return finish(job, limit_response(Status::payload_too_large, "stored_bytes",
                                      "this is too long to store; use fewer or shorter symbols"));
  }
  if (outcome.verdict() != Outcome::MADE) return finish(job, undecided());
  wire::CatalogEntry stamp;
  stamp.set_revision(outcome.revision());
  stamp.set_sealed(outcome.sealed());
  stamp.set_written_ns(outcome.time_ns());
  finish(job, commit.answer(stamp));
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
