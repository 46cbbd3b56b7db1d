#include "screen/merger.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "wire/versions.hpp"

namespace comove::screen {
namespace {

/// Enough that one slow answer does no harm, and few enough that clock drift does none.
constexpr std::size_t kOffsetsKept = 4;
/// No publisher keeps more results.
constexpr std::size_t kMaxAwaited = 64;

}  // namespace

Merger::Merger(std::chrono::seconds step, std::size_t links, Instant now,
               std::optional<Version> after, std::string view)
    : step_(step),
      view_(std::move(view)),
      links_(links),
      fresh_until_(now + step + kStaleMargin),
      trusted_until_(now),
      heard_(now) {
  if (after) {
    covered_ = wire::floor_version(*after, step);
  }
}

std::optional<Version> Merger::graphs_covered() const {
  return awaited_.empty() ? std::nullopt : std::optional{awaited_.begin()->first - step_};
}

void Merger::dialing(std::size_t link, Instant now) {
  LinkState& state = links_.at(link);
  const bool timed_out =
      state.dialed != Instant{} && state.heard == state.dialed && is_silent(link, now);
  state = {.dialed = now,
           .heard = now,
           .patience = timed_out ? std::min(2 * state.patience, kMaxDialTime) : kMaxSilence,
           .starts_anywhere = !covered_};
}

void Merger::closed(std::size_t link) { links_.at(link).open = false; }

std::vector<Message> Merger::receive(std::size_t link, Message message, Instant now) {
  LinkState& state = links_.at(link);
  if (view_.empty()) {
    view_ = message.view;
  }
  // A result has only the name of a view that was asked for as NAME@OWNER.
  const std::string_view name = std::string_view{view_}.substr(0, view_.find('@'));
  state.astray =
      state.astray || (!message.view.empty() && message.view != view_ && message.view != name);
  if (state.astray) {
    state.open = false;
    return {};
  }
  if (!std::exchange(state.open, true)) state.current_since = now;
  state.patience = kMaxSilence;
  state.heard = heard_ = now;
  // The log's settings outrank the cluster file's.
  if (message.step != 0s) {
    fresh_until_ += message.step - step_;
    step_ = message.step;
  }

  std::vector<Message> shown;
  switch (message.type) {
    case Message::Type::kResult:
      state.misses_graphs |= std::exchange(state.starts_anywhere, false) && !awaited_.empty() &&
                             awaited_.begin()->first < message.to;
      state.newest = message.to;
      if (std::exchange(state.stale, std::nullopt)) state.current_since = now;
      if (!covered_ || message.to > *covered_) {
        correct_age(state, message, now);
        last_result_ = message.to;
        stale_.reset();
        if (message.graph_pending) awaited_.try_emplace(message.to);
        shown = cover(std::move(message));
      }
      break;
    case Message::Type::kSkipped:
      if (covered_ && message.to > *covered_) {
        shown = cover(std::move(message));
      }
      break;
    case Message::Type::kGraph:
      state.graphed = message.to;
      hold_graph(std::move(message));
      break;
    case Message::Type::kStale:
      if (!state.stale) state.stale_since = now;
      state.stale = std::move(message.reason);
      break;
    case Message::Type::kHeartbeat:
      if (message.time && state.probe_pending) {
        record_time(state, *message.time);
      }
      break;
  }
  const std::vector<Message> graphs = release_graphs(state, now);
  shown.insert(shown.begin(), graphs.begin(), graphs.end());
  if (auto stale = check(now)) {
    shown.push_back(std::move(*stale));
  }
  return shown;
}

void Merger::hold_graph(Message graph) {
  const auto place = awaited_.find(graph.to);
  if (graph.not_kept || place == awaited_.end()) return;
  if (place != awaited_.begin()) {
    graph.kept_head = std::make_shared<const std::string>(graph.head);
    graph.head = *graph.kept_head;
  }
  place->second = std::move(graph);
}

/// Gives up on those that every current publisher has passed over, or without any, the one heard.
std::vector<Message> Merger::release_graphs(const LinkState& heard, Instant now) {
  Version passed = Version::max();
  for (const LinkState& state : links_) {
    if (!state.open || state.stale || now - state.heard > kMaxSilence) continue;
    passed = std::min(passed, state.graphed);
  }
  if (passed == Version::max()) passed = heard.graphed;
  std::vector<Message> shown;
  for (; !awaited_.empty(); awaited_.erase(awaited_.begin())) {
    auto& [version, graph] = *awaited_.begin();
    if (!graph && version > passed && awaited_.size() <= kMaxAwaited) break;
    shown.push_back(std::move(graph).value_or(Message{.type = Message::Type::kGraph,
                                                      .from = version,
                                                      .to = version,
                                                      .graph_missing = true,
                                                      .not_kept = true}));
  }
  return shown;
}

void Merger::record_time(LinkState& state, UnixNanos time) {
  state.probe_pending = false;
  offsets_.push_back(time.time_since_epoch() - state.probed->time_since_epoch());
  if (offsets_.size() > kOffsetsKept) {
    offsets_.pop_front();
  }
}

void Merger::correct_age(const LinkState& state, Message& result, Instant now) {
  const Duration stated = result.age;
  if (offsets_.empty()) {
    // All we know is that it was written after we dialled.
    result.age += now - state.dialed;
  } else {
    const UnixNanos latest{now.time_since_epoch() + std::ranges::min(offsets_)};
    result.age = std::max(stated, latest - result.to);
  }
  result.late = result.age > kLateAfter;
  const Duration in_transit = result.age - stated;
  fresh_until_ = now - in_transit + step_ + kStaleMargin;
  trusted_until_ = now + kLateAfter;
  held_until_ = in_transit > kStaleMargin ? now + kMaxSilence : now;
}

void Merger::note_pause(Instant now) {
  heard_ = now;
  held_until_ = now + kMaxSilence;
}

std::vector<Message> Merger::cover(Message message) {
  std::vector<Message> shown;
  if (covered_) {
    const Version next = *covered_ + step_;
    if (message.from > next) {
      // Two publishers that were dialled with no `after` can begin at different versions.
      shown.push_back({.type = Message::Type::kSkipped,
                       .from = next,
                       .to = message.from - step_,
                       .reason = "changed publisher"});
    } else if (message.type == Message::Type::kSkipped) {
      message.from = next;
    }
  }
  covered_ = message.to;
  shown.push_back(std::move(message));
  return shown;
}

std::optional<Message> Merger::check(Instant now) {
  std::optional<std::string> told;
  bool any_current = false;
  for (const LinkState& state : links_) {
    if (!state.open || now - state.heard > kMaxSilence) {
      continue;
    }
    // A publisher that has a quorum knows more than one that has none.
    if (state.stale && (!told || told == "no quorum")) {
      told = state.stale;
    }
    any_current = any_current || !state.stale;
  }
  const bool unheard = now - heard_ > kMaxSilence;
  // One stale publisher says nothing about a result that another has only just delivered.
  const bool refused = told && !any_current && now >= trusted_until_;
  const char* const guess = any_current ? "no new version" : "no publisher";
  const std::string reason = told.value_or(now < held_until_ ? "held up" : guess);
  // Links come and go while we are stale, so our own guess at the reason is not repeated.
  const bool is_news =
      stale_ ? reason != *stale_ && (told || unheard) : refused || unheard || now > fresh_until_;
  if (!is_news) {
    return {};
  }
  stale_ = reason;
  return Message{
      .type = Message::Type::kStale, .from = last_result_, .to = last_result_, .reason = reason};
}

bool Merger::take_probe(std::size_t link, Instant now) {
  LinkState& state = links_.at(link);
  if (state.probe_pending || (state.probed && now - *state.probed < kProbePeriod)) {
    return false;
  }
  state.probed = now;
  state.probe_pending = true;
  return true;
}

bool Merger::is_silent(std::size_t link, Instant now) const {
  return now - links_.at(link).heard > links_.at(link).patience;
}

std::optional<Version> Merger::overdue_after(Instant now) const {
  if (stale_ || last_result_ == Version{} || now < fresh_until_ - kStaleMargin + kOverdue)
    return {};
  return last_result_;
}

bool Merger::may_leave(std::size_t link, Instant now) const {
  return std::ranges::all_of(links_, [&](const LinkState& other) {
    return &other == &links_.at(link) || other.is_unused ||
           (other.open && !other.stale && now - other.heard <= kHeartbeatPeriod);
  });
}

bool Merger::lacks_news(std::size_t link) const {
  const LinkState& state = links_.at(link);
  return state.open && state.stale && state.stale != "no quorum";
}

bool Merger::is_in_doubt(std::size_t link, Instant now) const {
  const LinkState& state = links_.at(link);
  return state.stale && state.stale != "no quotes" && state.stale != "no graph" &&
         now - state.stale_since > kStalePatience;
}

bool Merger::lacks_log(std::size_t link) const {
  return links_.at(link).open && links_.at(link).stale == "no quorum";
}

bool Merger::should_move(std::size_t link, Instant now) const {
  const LinkState& state = links_.at(link);
  const bool has_lost_log = lacks_log(link) && state.newest != Version{};
  if (!has_lost_log && !is_in_doubt(link, now)) return false;
  const bool is_last =
      std::ranges::all_of(links_ | std::views::drop(link + 1), &LinkState::is_unused);
  if (lacks_log(link) && is_last) return true;
  // As results stop or return, one publisher is always a little ahead of the other.
  return std::ranges::any_of(links_, [&](const LinkState& other) {
    return other.open && !other.stale &&
           ((has_lost_log && other.newest > state.newest) ||
            now - std::max(other.current_since, state.stale_since) > kStaleMargin);
  });
}

}  // namespace comove::screen
