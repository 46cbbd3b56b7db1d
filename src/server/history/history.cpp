#include "history/history.hpp"

#include <algorithm>
#include <utility>

#include "correlation/tape.hpp"
#include "history/csv.hpp"
#include "history/detail.hpp"
#include "history/events.hpp"
#include "screen/encode.hpp"
#include "wire/settings.hpp"

namespace comove::history {
namespace {

constexpr std::size_t kKeptOutlines = History::kMaxOutlineSteps + 2 * kEventLookbackSteps;

std::string range_json(const Range& range, std::string_view key, std::string_view list) {
  return fmt::format(R"({{"view":{},"from":{},"to":{},"{}":{}}})", screen::json_string(range.view),
                     count(range.from), count(range.to), key, list);
}

Answer no_result(std::string_view view, Version version) {
  return {Answer::Status::kNotFound,
          fmt::format("view {} has no result for version {}", view, count(version))};
}

/// Builds a window on the lane, a step at a time.
struct WindowJob {
  Tape tape;
  std::optional<Error> failure;

  void push(const wire::Step& step) {
    try {
      tape.push(step);
    } catch (const Error& error) {
      failure = error;
    }
  }
};

}  // namespace

History::History(Env& env, const Cluster& cluster, std::string_view name)
    : names_(parse_names(cluster.names_csv)),
      archive_(env, cluster, name),
      lane_(env.make_lane("history")) {}

void History::note(const wire::Result& result, const wire::Settings& settings) {
  Recent& recent = recent_of(result.view());
  recent.use(settings);
  recent.add(result);
  for (auto& [view, each] : recent_) {
    if (wire::find_view(settings, view) == nullptr) {
      each.clear();
    }
  }
}

Recent& History::recent_of(const std::string& view) {
  return recent_.try_emplace(view, kKeptOutlines).first->second;
}

void History::result(const std::string& view, Version version, Fallback fallback, Format format,
                     Reply reply) {
  const auto begun = begin(std::move(reply), false);
  if (!begun) {
    return;
  }
  const auto query = *begun;
  const auto answer = [=, this] {
    if (query->results.empty()) {
      return finish(query, no_result(view, version));
    }
    compute(query, [=, this] {
      return format == Format::kCsv ? results_csv(query->results, names_)
                                    : screen::history_json(query->results.front());
    });
  };
  const auto take = [=](wire::Result& result) {
    if (fallback != Fallback::kNone || result.version() == count(version)) {
      query->results.push_back(std::move(result));
    }
    query->reading.reset();
    answer();
  };
  const Version end = to_version(screen::kMaxVersion);
  query->reading = fallback == Fallback::kLater
                       ? archive_.results(view, version, end, take, then(query, answer))
                       : archive_.newest_result(view, version, take, then(query, answer));
}

void History::results(const Range& range, Format format, Reply reply) {
  const auto begun = begin(std::move(reply), true);
  if (!begun) {
    return;
  }
  read_results(*begun, range, [=, this, query = *begun] {
    compute(query, [=, this] {
      return format == Format::kCsv
                 ? results_csv(query->results, names_)
                 : range_json(range, "results",
                              screen::json_array(query->results, screen::history_json));
    });
  });
}

void History::sizes(const Range& range, Reply reply) {
  const auto begun = begin(std::move(reply), false);
  if (!begun) {
    return;
  }
  read_outlines(*begun, range, [=, this, query = *begun] {
    compute(query, [=] { return range_json(range, "sizes", sizes_json(query->outlines)); });
  });
}

void History::events(const Range& range, const wire::Settings& settings, Reply reply) {
  const auto begun = begin(std::move(reply), false);
  if (!begun) {
    return;
  }
  recent_of(range.view).use(settings);
  const Version start =
      std::max(Version{}, range.from - kEventLookbackSteps * wire::step_of(settings));
  read_outlines(*begun, {range.view, start, range.to}, [=, this, query = *begun] {
    compute(query, [=] {
      return range_json(range, "events",
                        events_json(find_events(query->outlines, range.from, settings)));
    });
  });
}

void History::group(const std::string& view, Version version, std::uint64_t id, std::size_t limit,
                    Reply reply) {
  const auto begun = begin(std::move(reply), true);
  if (!begun) {
    return;
  }
  read_results(*begun, {view, version, version}, [=, this, query = *begun] {
    if (query->results.empty()) {
      return finish(query, no_result(view, version));
    }
    const auto& groups = query->results.front().groups();
    const auto found = std::ranges::find(groups, id, &wire::Group::id);
    if (found == groups.end()) {
      return finish(query, {Answer::Status::kNotFound,
                            fmt::format("version {} has no group {}", count(version), id)});
    }
    read_window(query, version, [=, this, group = *found] {
      compute(query, [=, window = query->tape->window(view)] {
        if (!window) {
          throw Error("the window of version {} has no view {}", count(version), view);
        }
        return detail_json(*window, group, limit);
      });
    });
  });
}

void History::read_window(QueryRef query, Version version, const std::function<void()>& next) {
  query->tape = tapes_.newest(version, version);
  if (query->tape) {
    return next();
  }
  // How far the window reaches depends on the settings of that time, which its step holds.
  const auto start = std::make_shared<Version>(version);
  query->reading = archive_.steps(
      version, version, [=](wire::Step& step) { *start = window_start(version, step.settings()); },
      then(query, [=, this] { read_steps(query, *start, version, next); }), false);
}

void History::read_steps(QueryRef query, Version start, Version version,
                         const std::function<void()>& next) {
  const std::shared_ptr<const Tape> base = tapes_.newest(start, version - 1s);
  const Version from = base ? version_of(*base) + 1s : start;
  const auto job = std::make_shared<WindowJob>(WindowJob{base ? *base : Tape{}});
  const auto push = [=, this, first = true](wire::Step& step) mutable {
    if (std::exchange(first, false) && to_version(step.previous()) >= from) {
      throw Error("retention has dropped part of the window of version {}", count(version));
    }
    lane_->post([job, step = std::move(step)] { job->push(step); }, [] {});
  };
  const auto keep = [=, this] {
    if (job->failure || version_of(job->tape) != version) {
      const Error gone("the log no longer holds the window of version {}", count(version));
      return finish(query, {Answer::Status::kNotFound, job->failure.value_or(gone).what()});
    }
    query->tape = std::make_shared<const Tape>(std::move(job->tape));
    tapes_.keep(query->tape);
    next();
  };
  query->reading = archive_.steps(from, version, push,
                                  then(query, [=, this] { lane_->post([] {}, keep); }), !base);
}

void History::read_results(QueryRef query, const Range& range, std::function<void()> next) {
  query->reading = archive_.results(
      range.view, range.from, range.to,
      [query](wire::Result& result) { query->results.push_back(std::move(result)); },
      then(query, std::move(next)));
}

void History::read_outlines(QueryRef query, const Range& range, const std::function<void()>& next) {
  const std::deque<OutlinePtr>& recent = recent_of(range.view).outlines();
  std::vector<OutlinePtr> known;
  Version unknown_to = range.to;
  if (!recent.empty() && range.to <= recent.back()->version) {
    std::ranges::copy_if(recent, std::back_inserter(known), [&](const OutlinePtr& outline) {
      return range.from <= outline->version && outline->version <= range.to;
    });
    unknown_to = std::min(range.to, recent.front()->follows);
  }
  if (unknown_to < range.from || unknown_to == Version{}) {
    query->outlines = std::move(known);
    return next();
  }
  const auto join = [=, this] {
    recent_of(range.view).extend_back(query->outlines);
    query->outlines.insert(query->outlines.end(), known.begin(), known.end());
    next();
  };
  query->reading = archive_.results(
      range.view, range.from, unknown_to,
      [query](wire::Result& result) { query->outlines.push_back(outline_of(result)); },
      then(query, join));
}

std::optional<History::QueryRef> History::begin(Reply reply, bool heavy) {
  const std::size_t heavy_queries = std::ranges::count(queries_, true, &Query::heavy);
  if (queries_.size() >= kMaxQueries || (heavy && heavy_queries >= kMaxHeavyQueries)) {
    reply({Answer::Status::kUnavailable, "too many history queries at once; try again"});
    return {};
  }
  return queries_.insert(queries_.end(), {std::move(reply), heavy});
}

Archive::Done History::then(QueryRef query, std::function<void()> next) {
  return [this, query, next = std::move(next)](const std::optional<Error>& error) {
    error ? finish(query, {Answer::Status::kUnavailable, error->what()}) : next();
  };
}

void History::compute(QueryRef query, std::function<std::string()> make) {
  const auto answer = std::make_shared<Answer>();
  lane_->post(
      [answer, make = std::move(make)] {
        try {
          answer->text = make();
        } catch (const Error& error) {
          *answer = {Answer::Status::kNotFound, error.what()};
        }
      },
      [this, query, answer] { finish(query, std::move(*answer)); });
}

void History::finish(QueryRef query, Answer answer) {
  const Reply reply = std::move(query->reply);
  queries_.erase(query);
  reply(std::move(answer));
}

}  // namespace comove::history
