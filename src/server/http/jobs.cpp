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
constexpr Duration kFirstPause = 4ms;
constexpr int kMostDoublings = 7;
/// A batch clashes only with one that was made, so a repeat at once wastes little.
constexpr int kClashesWithoutAPause = 4;
/// A request that is overtaken again within this time may be starving.
constexpr Duration kRepeatTime = 10s;
constexpr std::size_t kMostOvertaken = 4096;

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
  const auto settle = [this, waiting, since = env_.now()](bool is_current) {
    note_wait(since);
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
  job.came_at = env_.now();
  job.known = catalog_.copy().revision();
  job.is_urgent = job.is_pooled && overtaken_at_.contains(job.call.value().key);
  const auto ref = jobs_.insert(jobs_.end(), std::move(job));
  ref->is_pooled&& publisher_.has_quorum() ? line_up(ref) : confirm_for(ref, &Jobs::line_up);
}

void Jobs::confirm_for(Ref job, void (Jobs::*next)(Ref)) {
  when_current([this, job, next](bool is_current) {
    job->is_confirmed = true;
    if (env_.now() < job->came_at + kLongStall) job->known = catalog_.copy().revision();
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
    if (job->is_urgent && !std::exchange(is_pool_urgent_, true)) draining_.reset();
    return drain_soon();
  }
  ready_.push_back(job);
  if (running_) return;
  running_ = env_.after(0s, [this] {
    const Handle own = std::move(running_);
    for (const Ref each : std::exchange(ready_, {})) commit(each);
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
  if (env_.now() > job.came_at + kPatience || (job.call && !job.asker.is_waiting())) {
    return job.call ? undecided()
                    : error_response(Status::service_unavailable,
                                     "the log could not be read in time; try again");
  }
  if (!still_holds(registry_, job.asker.who)) return cut_off();
  if (!job.call) return std::nullopt;
  if (job.call->kind == KeyKind::kView && publisher_.settings() == nullptr) return cut_off();
  return job.call->refusal_by(catalog_.copy());
}

std::optional<Jobs::Commit> Jobs::draw_up(Ref job) {
  std::optional<Commit> commit = run(job);
  if (!commit) return std::nullopt;
  const Call& call = job->call.value();
  const std::uint64_t fenced_in = fence(call, *commit);
  std::optional<std::uint64_t> seen = call.preconditions.seen();
  if (!seen && stalled_until_ >= job->came_at + kLongStall) seen = job->known;
  if (seen && !commit->what.empty() &&
      (fenced_in > *seen || (commit->undoes && commit->undoes(*seen)))) {
    refuse_as_overtaken(job, *commit, *seen);
    return std::nullopt;
  }
  return commit;
}

std::uint64_t Jobs::fence(const Call& call, Commit& commit) const {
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
  std::uint64_t newest = 0;
  for (int at = first; at < change.conditions_size(); ++at) {
    newest = std::max(newest, change.conditions(at).revision());
  }
  return newest;
}

/// Only the caller can say that it still wants the change. A hold lets its next try through.
void Jobs::refuse_as_overtaken(Ref job, const Commit& commit, std::uint64_t seen) {
  const Call& call = job->call.value();
  if (!call.preconditions.seen()) return finish(job, undecided());
  if (overtaken_at_.size() >= kMostOvertaken) overtaken_at_.clear();
  const auto [last, is_first] = overtaken_at_.try_emplace(call.key, env_.now());
  const bool is_repeat = !is_first && env_.now() < last->second + kRepeatTime;
  last->second = env_.now();
  after_holding(job,
                is_repeat && commit.clashes && commit.clashes(seen) ? commit.hold(seen)
                                                                    : wire::CatalogChange{},
                [this, job] { finish(job, overtaken(catalog_.copy().revision())); });
}

void Jobs::after_holding(Ref job, wire::CatalogChange hold, std::function<void()> next) {
  if (hold.writes().empty()) return next();
  job->under_way = catalog_.change(
      std::move(hold), [this, since = env_.now(), next = std::move(next)](const auto& /*outcome*/) {
        note_wait(since);
        next();
      });
}

void Jobs::commit(Ref job) {
  std::optional<Commit> commit = draw_up(job);
  if (!commit) return;
  wire::CatalogChange change = std::move(commit->change);
  if (!commit->what.empty()) {
    registry_.audit_in(change, job->asker.who, users::Event::kChange, commit->what);
  }
  Members members;
  members.emplace_back(job, std::move(*commit));
  job->under_way = send(std::move(change), std::move(members));
}

void Jobs::drain_soon() {
  if (draining_ || pooled_change_ || pool_.empty()) return;
  const Instant now = env_.now();
  const Instant due = std::max({now, paused_until_, is_pool_urgent_ ? now : drain_at_});
  draining_ = env_.after(due - now, [this] { drain(); });
}

void Jobs::drain() {
  is_pool_urgent_ = false;
  ++pool_number_;
  PooledChange pooled;
  Members members;
  // Of two that set one thing, the later must come last.
  std::ranges::stable_sort(pool_, {}, [](Ref job) { return job->came_at; });
  // The blameless go by themselves, or newcomers could void them for ever.
  const auto others =
      std::ranges::stable_partition(pool_, [](Ref job) { return job->is_blameless; });
  const std::size_t blameless = pool_.size() - others.size();
  bool is_full = false;
  for (auto left = blameless > 0 ? blameless : pool_.size(); left > 0 && !is_full; --left) {
    const Ref job = pool_.front();
    pool_.pop_front();
    job->is_blameless = false;
    job->is_urgent = true;  // If it comes back.
    std::optional<Commit> commit = draw_up(job);
    if (!commit) continue;
    // A large one goes alone, so that it alone can be too large.
    if (!members.empty() && commit->change.ByteSizeLong() > kPoolBytes) {
      pool_.push_front(job);
      is_full = true;
      break;
    }
    pooled.add(std::move(commit->change), job->asker.who, commit->what, commit->things);
    members.emplace_back(job, std::move(*commit));
    is_full = pooled.bytes() >= kPoolBytes;
  }
  draining_.reset();
  if (members.empty()) return drain_soon();
  drain_at_ = env_.now() + (is_full || blameless > 0 ? 0s : kPoolPeriod);
  pooled_change_ =
      send(pooled.finish(env_, registry_), std::move(members), [this](bool must_pause) {
        pool_conflicts_ = must_pause ? pool_conflicts_ + 1 : 0;
        if (must_pause) paused_until_ = env_.now() + pause_after(pool_conflicts_ - 1);
        pooled_change_.reset();
        drain_soon();
      });
}

Handle Jobs::send(wire::CatalogChange change, Members members, std::function<void(bool)> next) {
  auto done = [this, members = std::move(members), next = std::move(next), since = env_.now(),
               drawn_in = catalog_.copy().revision()](const wire::CatalogOutcome& outcome) {
    note_wait(since);
    bool must_pause = false;
    if (outcome.verdict() == wire::CatalogOutcome::CONFLICT) {
      must_pause = !repeat(members, drawn_in);
    } else {
      for (const auto& [job, commit] : members) {
        overtaken_at_.erase(job->call.value().key);
        finish(job, answer_to(*job, commit, outcome));
      }
    }
    if (next) next(must_pause);
  };
  return catalog_.change(std::move(change), std::move(done));
}

void Jobs::note_wait(Instant since) {
  if (env_.now() >= since + kLongStall) stalled_until_ = env_.now();
}

bool Jobs::repeat(const Members& members, std::uint64_t drawn_in) {
  // A batch more often meets another just once.
  constexpr int kConflictsBeforeABatchHolds = 2;
  std::vector<Ref> rest;
  for (const auto& [job, commit] : members) {
    const bool clashes = commit.clashes && commit.clashes(drawn_in);
    if (job->is_pooled && !clashes) {
      rest.push_back(job);
      continue;
    }
    const bool holds =
        clashes && (!job->is_pooled || job->conflicts >= kConflictsBeforeABatchHolds);
    repeat_later(job, holds ? commit.hold(drawn_in) : wire::CatalogChange{});
  }
  const bool has_clashed = rest.size() < members.size();
  for (const Ref job : rest) {
    job->is_blameless = has_clashed;
    make_ready(job);
  }
  return has_clashed;
}

void Jobs::repeat_later(Ref job, wire::CatalogChange hold) {
  ++job->conflicts;
  // Trades wait for as long as a holder does.
  const int excused =
      (job->is_pooled ? kClashesWithoutAPause : 0) + (hold.writes().empty() ? 0 : 1);
  const Duration pause = pause_after(job->conflicts - excused);
  after_holding(job, std::move(hold), [this, job, pause] {
    job->under_way = env_.after(pause, [this, job] { make_ready(job); });
  });
}

Duration Jobs::pause_after(int conflicts) {
  if (conflicts <= 0) return 0s;
  const Duration half = kFirstPause * (1 << std::min(conflicts - 1, kMostDoublings)) / 2;
  return half + Duration{env_.entropy() % half.count()};
}

Response Jobs::answer_to(const Job& job, const Commit& commit,
                         const wire::CatalogOutcome& outcome) {
  using Outcome = wire::CatalogOutcome;
  if (outcome.verdict() == Outcome::FULL) {
    return job.is_pooled ? too_often("catalog", "the cluster is still storing earlier trades")
                         : catalog_full(job.call.value().noun());
  }
  if (outcome.verdict() == Outcome::TOO_LARGE) {
    return limit_response(Status::payload_too_large, "stored_bytes",
                          "this is too long to store; use fewer or shorter symbols");
  }
  if (outcome.verdict() != Outcome::MADE) return undecided();
  wire::CatalogEntry stamp;
  stamp.set_revision(outcome.revision());
  stamp.set_sealed(outcome.sealed());
  stamp.set_written_ns(outcome.time_ns());
  return commit.answer(stamp);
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
