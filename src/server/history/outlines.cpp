// The part of History that answers from outlines: sizes and events.
#include <algorithm>
#include <utility>

#include "documents/documents.hpp"
#include "events/detector.hpp"
#include "history/events.hpp"
#include "history/history.hpp"
#include "screen/json.hpp"

namespace comove::history {
namespace {

using events::OutlinePtr;
using screen::array_of;

/// Outlines are made from this many results at a time.
constexpr int kStretchSteps = 64;

std::string key_of(std::string_view kind, const Range& range) {
  return fmt::format("{} {} {} {} {} {} {}", kind, range.view, range.in_force, count(range.last),
                     count(range.from), count(range.to),
                     count(range.hidden_from.value_or(range.from)));
}

}  // namespace

void History::sizes(const Range& range, Reply reply) {
  const auto begun =
      begin_shared(key_of("sizes", range), std::move(reply), {.live = is_live(range)});
  if (!begun) {
    return;
  }
  const auto query = *begun;
  const auto make = [=] {
    const auto sizes = [](const OutlinePtr& outline) { return documents::sizes(*outline); };
    return range_json(range, query->gaps, "sizes", array_of(query->outlines, sizes));
  };
  read_outlines(query, range,
                [=, this] { read_gaps(query, range, [=, this] { compute(query, make); }); });
}

void History::events(const Range& range, Reply reply) {
  const auto begun =
      begin_shared(key_of("events", range), std::move(reply), {.live = is_live(range)});
  if (!begun) {
    return;
  }
  const auto query = *begun;
  Range longer = range;
  // A list view's results state their events.
  const int lookback = range.is_list ? 0 : events::kEventLookbackSteps;
  longer.from = std::max(Version{}, range.from - lookback * range.step);
  const auto make = [=] { return events_json(range, query->outlines, query->gaps, query->extent); };
  const auto answer = [=, this] {
    read_gaps(query, range,
              [=, this] { read_extent(query, range.view, [=, this] { compute(query, make); }); });
  };
  read_outlines(query, longer, [=, this] { read_recalled(query, range, answer); });
}

/// In trading time the results that a range's events depend on may lie any way back. They are read
/// from the log, since the publisher's outlines of that age have lost their members.
void History::read_recalled(QueryRef query, const Range& range, const std::function<void()>& next) {
  std::vector<OutlinePtr>& outlines = query->outlines;
  const auto first = std::ranges::lower_bound(outlines, range.from, {}, &events::Outline::version);
  if (first == outlines.end() || range.is_list) return next();
  Range earlier = range;
  earlier.to = outlines.front()->recalls;
  earlier.from = std::max(Version{}, earlier.to - events::kEventLookbackSteps * range.step);
  const Version needed = events::recalled_from(std::span(outlines.begin(), first + 1), range.step);
  if (earlier.to < std::max(needed, Version{1s})) return next();
  const std::vector<OutlinePtr> later = std::exchange(outlines, {});
  outline_results(query, earlier, [=, this] {
    const bool is_kept = !query->outlines.empty();
    extend_recent(*query, range.view);
    const OutlinePtr oldest = is_kept ? query->outlines.front() : nullptr;
    std::erase_if(query->outlines, [&](const OutlinePtr& outline) {
      return outline->mere_repeat && outline != oldest;
    });
    query->outlines.insert(query->outlines.end(), later.begin(), later.end());
    is_kept ? read_recalled(query, range, next) : next();
  });
}

void History::extend_recent(const Query& query, const std::string& view) {
  const auto recent = publisher_.outlines(view);
  if (recent != nullptr && query.rewinds == rewinds()) {
    recent->extend_back(query.outlines);
  }
}

/// A publisher starts with a few minutes of results, which in trading time may all be of a night.
/// A query for the newest events reads what the stream's next ones will depend on.
void History::recall_for_streams() {
  const wire::Settings* settings = publisher_.settings();
  if (!settings || !settings->trading_time() || recalling_ > 0) return;
  const std::chrono::seconds step = wire::step_of(*settings);
  for (const wire::View& view : settings->views()) {
    const auto recent = publisher_.outlines(view.name());
    if (recent == nullptr || recent->recalls_enough(step)) continue;
    const Version newest = publisher_.newest(view.name());
    ++recalling_;
    events({{view.name(), step, true, newest}, newest, newest},
           {[this](const Answer&) { --recalling_; }});
  }
}

/// The publisher may remember what retention has deleted, which is never of the newest window.
void History::read_outlines(QueryRef query, const Range& range, const std::function<void()>& next) {
  gather_outlines(query, range, [=, this] {
    const wire::Settings* settings = publisher_.settings();
    if (!settings || query->outlines.empty() ||
        query->outlines.front()->version >= range.last - settings->window() * range.step) {
      return next();
    }
    read_extent(query, range.view, [=] {
      std::erase_if(query->outlines, [&](const OutlinePtr& outline) {
        return query->extent.has_deleted(outline->version);
      });
      next();
    });
  });
}

void History::gather_outlines(QueryRef query, const Range& range,
                              const std::function<void()>& next) {
  const auto kept = publisher_.outlines(range.view);
  auto found = kept != nullptr ? kept->between(range.from, range.to)
                               : publisher::Outlines::Known{.unknown_to = range.to};
  std::vector<OutlinePtr> known = std::move(found.outlines);
  const Version unknown_to = found.unknown_to;
  if (unknown_to < range.from || unknown_to == Version{}) {
    query->outlines = std::move(known);
    return next();
  }
  Range unknown = range;
  unknown.to = unknown_to;
  outline_results(query, unknown, [=, this] {
    extend_recent(*query, range.view);
    query->outlines.insert(query->outlines.end(), known.begin(), known.end());
    next();
  });
}

/// An hour of outlines is a second of work, which other requests must not wait for. So they are
/// made on the lane, and the next stretch is read only once that has caught up.
void History::outline_results(QueryRef query, const Range& range,
                              const std::function<void()>& next) {
  const wire::Settings* settings = publisher_.settings();
  if (!settings) return finish(query, overtaken());
  Range rest = range;
  rest.from = std::min(range.to, range.from + (kStretchSteps - 1) * range.step) + 1s;
  const auto outline = [query, settings = *settings] {
    for (const wire::Result& result : std::exchange(query->results, {})) {
      query->outlines.push_back(events::outline_of(result, settings));
    }
  };
  const auto go_on = [=, this] {
    query->turn.reset();
    query->is_lent = false;
    if (rest.from > rest.to) return next();
    query->reply.is_wanted() ? outline_results(query, rest, next) : finish(query, unwanted());
  };
  take_turn(query, range, [=, this] {
    read_results(query, {range, range.from, rest.from - 1s}, [=, this] {
      if (query->results.empty() && rest.from <= rest.to) {
        return outline_after_gap(query, rest, next);
      }
      query->is_lent = true;
      lane_->post(outline, go_on);
    });
  });
}

void History::outline_after_gap(QueryRef query, const Range& range,
                                const std::function<void()>& next) {
  query->turn.reset();
  const auto rest = std::make_shared<Range>(Range{range, range.to + 1s, range.to});
  const auto take = [rest](wire::Result& first) { rest->from = to_version(first.version()); };
  const auto go_on = [=, this] {
    rest->from > rest->to ? next() : outline_results(query, *rest, next);
  };
  query->reading = archive_.first_result(range.view, range.from, take, then(query, go_on));
}

}  // namespace comove::history
