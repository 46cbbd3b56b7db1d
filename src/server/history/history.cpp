#include "history/history.hpp"

#include <algorithm>
#include <unordered_set>
#include <utility>

#include "base/memory.hpp"
#include "documents/documents.hpp"
#include "history/csv.hpp"
#include "screen/json.hpp"
#include "wire/result.hpp"

namespace comove::history {
namespace {

namespace json = boost::json;
using events::OutlinePtr;
using screen::array_of;

constexpr Duration kTidyPeriod = 10s;
constexpr Duration kRecallPeriod = 1s;
constexpr Duration kDropPeriod = 500ms;

json::value version_or_null(std::optional<Version> version) {
  return version ? json::value(count(*version)) : json::value();
}

events::Gap graphless_gap(const wire::Result& result) {
  using enum events::Gap::Cause;
  const Version version = to_version(result.version());
  return {version, version, result.graph_pending() && !result.unaided() ? kNotYet : kNoGraph};
}

/// Turns the results that lack their graph into gaps.
void keep_whole(std::vector<wire::Result>& results, std::vector<events::Gap>& gaps,
                std::chrono::seconds step) {
  if (std::ranges::all_of(results, wire::is_whole)) return;
  for (const wire::Result& result : results) {
    if (!wire::is_whole(result)) gaps.push_back(graphless_gap(result));
  }
  std::erase_if(results, std::not_fn(wire::is_whole));
  gaps = join_gaps(std::move(gaps), step);
}

/// Keeps the results that the caller may read.
Archive::Each<wire::Result> collect(std::vector<wire::Result>& results, const Subject& subject) {
  return [&results, subject](wire::Result& result) {
    if (!subject.hides(to_version(result.version()))) results.push_back(std::move(result));
  };
}

json::array sorted_names(std::vector<std::string> names) {
  std::erase(names, "");
  std::ranges::sort(names);
  names.erase(std::ranges::unique(names).begin(), names.end());
  return array_of(names);
}

/// A list's symbols need no slot.
std::vector<std::string> active_in(const wire::ListView& list,
                                   const std::unordered_set<std::string_view>& unknown) {
  std::vector<std::string> active;
  std::ranges::copy_if(list.symbols(), std::back_inserter(active),
                       [&](const std::string& name) { return !unknown.contains(name); });
  return active;
}

std::unordered_set<std::string_view> unknown_in(const Window& window) {
  std::unordered_set<std::string_view> unknown;
  for (const Vertex v : window.unknown()) unknown.insert(window.symbols().names[v]);
  return unknown;
}

}  // namespace

History::History(Env& env, const Cluster& cluster, std::string_view name,
                 const publisher::Outlook& publisher)
    : env_(env),
      publisher_(publisher),
      names_(parse_names(cluster.names_csv)),
      archive_(env, cluster, name, Archive::kPatience, Archive::Results::kGroupsFirst),
      whole_archive_(env, cluster, name),
      extents_(env, archive_),
      shared_(env),
      builder_(env, archive_),
      turnstile_(env, kMaxBulkReads),
      idle_timer_(env.every(kTidyPeriod, [this] { tidy_up(); })),
      recall_timer_(env.every(kRecallPeriod, [this] { recall_for_streams(); })),
      drop_timer_(env.every(kDropPeriod, [this] { drop_unwanted(); })),
      lane_(env.make_lane("history")),
      question_lane_(env.make_lane("questions")) {}

void History::tidy_up() {
  if (std::ranges::max(questions_) == 0 && env_.now() - last_asked_ > kIdleTime &&
      !stages_.empty()) {
    forget_windows();
    has_worked_ = true;
  }
  if (std::exchange(has_worked_, !queries_.empty())) lane_->post(release_free_memory, {});
}

void History::extent(const std::string& view, std::function<void(const Extent&)> found,
                     Reply failed) {
  const auto extent = std::make_shared<Extent>();
  const auto send = [extent, found = std::move(found), failed](Answer answer) {
    answer.status == Answer::Status::kOk ? found(*extent) : failed(std::move(answer));
  };
  const auto begun = begin({send, std::move(failed.is_wanted)}, {.live = true});
  if (!begun) {
    return;
  }
  read_extent(*begun, view, [=, this, query = *begun] {
    *extent = query->extent;
    finish(query, {});
  });
}

struct History::Holes {
  Subject subject;
  std::vector<Run> runs;
  Instant patient_until;
  std::size_t explained = 0;
  std::vector<events::Gap> gaps;
};

void History::explain_holes(const Subject& subject, std::vector<Run> holes, Explained found,
                            Reply failed) {
  if (holes.empty()) return found({}, 0);
  const auto all =
      std::make_shared<Holes>(Holes{subject, std::move(holes), env_.now() + kHolePatience});
  const auto send = [all, found = std::move(found), failed](Answer answer) {
    if (answer.status != Answer::Status::kOk) return failed(std::move(answer));
    found(join_gaps(std::move(all->gaps), all->subject.step), all->explained);
  };
  if (const auto begun = begin({send, std::move(failed.is_wanted)}, {})) explain_next(*begun, all);
}

void History::explain_next(QueryRef query, const std::shared_ptr<Holes>& holes) {
  const Run& run = holes->runs[holes->explained];
  read_gaps(query, {holes->subject, run.from, run.to}, [=, this] {
    if (query->rewinds != rewinds()) return finish(query, overtaken());
    holes->gaps.insert(holes->gaps.end(), query->gaps.begin(), query->gaps.end());
    const bool is_done = ++holes->explained == holes->runs.size();
    is_done || env_.now() > holes->patient_until ? finish(query, {}) : explain_next(query, holes);
  });
}

void History::range(const Subject& subject, const Reply& reply) {
  const auto describe = [=, this](Extent extent) {
    if (extent.first && subject.hides(*extent.first)) {
      extent.first = subject.first_shown();
      extent.deleted_before = false;
      if (subject.hides(std::max(subject.last, extent.last))) extent.first.reset();
    }
    std::optional<Version> last;
    std::optional<Version> first_detail;
    if (extent.is_start_unknown) {
      last = subject.newest != Version{} ? subject.newest : extent.last;
      if (subject.hides(*last)) last.reset();
    } else if (extent.first) {
      // The log's last result may be newer than ours, but may still be waiting for its graph.
      const bool takes_logs =
          subject.groups_first || !(subject.ending || publisher_.is_current(subject.view));
      last = std::max(subject.newest, takes_logs ? extent.last : *extent.first);
      if (extent.whole_from && extent.whole_from <= last) {
        first_detail = std::max(extent.first, extent.whole_from);
      }
    }
    const bool live = publisher_.is_live(subject.view);
    json::object fields{{"view", documents::name_of(subject.view)},
                        {"first", version_or_null(extent.first)},
                        {"first_detail", version_or_null(first_detail)},
                        {"last", version_or_null(last)},
                        {"deleted_before", extent.deleted_before},
                        {"in_force", subject.in_force},
                        {"live", live}};
    if (const std::string log = archive_.history(); !log.empty()) fields["log"] = log;
    if (extent.is_start_unknown) fields["start_unknown"] = true;
    if (live || !subject.in_force) return reply({.text = screen::compact(fields)});
    tell_if_computing(last.value_or(Version{}), std::move(fields), reply);
  };
  extent(subject.view, describe, reply);
}

void History::tell_if_computing(Version last, json::object fields, Reply reply) {
  const auto begun = begin(std::move(reply), {.live = true});
  if (!begun) {
    return;
  }
  const auto query = *begun;
  const auto answer = std::make_shared<json::object>(std::move(fields));
  const auto take = [answer](wire::Step&) { (*answer)["computing"] = true; };
  query->reading = archive_.first_step(last + 1s, take, then(query, [=, this] {
                                         finish(query, {.text = screen::compact(*answer)});
                                       }));
}

void History::symbols(const Subject& subject, Version version, Reply reply) {
  const std::string key =
      fmt::format("symbols {} {} {}", count(version), count(subject.hidden_until), subject.view);
  const auto begun =
      begin_shared(key, std::move(reply), {.live = is_live(subject, version), .heavy = true});
  if (!begun) {
    return;
  }
  const auto query = *begun;
  struct Lists {
    std::vector<std::string> known;
    std::vector<std::string> active;
    bool has_step = false;
  };
  const auto lists = std::make_shared<Lists>();
  const auto take_step = [=](wire::Step& step) {
    lists->has_step = true;
    lists->active.assign(step.new_symbols().begin(), step.new_symbols().end());
    lists->known = lists->active;
    std::ranges::copy(step.unslotted_symbols(), std::back_inserter(lists->known));
  };
  const auto take_summary = [=](wire::Summary& summary) {
    std::ranges::move(*summary.mutable_symbols(), std::back_inserter(lists->known));
  };
  const auto make = [=] {
    json::object answer;
    answer["version"] = count(version);
    answer["symbols"] = sorted_names(std::move(lists->known));
    answer["active"] = sorted_names(std::move(lists->active));
    return screen::compact(answer);
  };
  const auto find_active = [=, this] {
    if (!query->list) return compute(query, make);
    if (query->results.empty()) {
      // Before its first result only the log's symbols can say.
      const std::unordered_set<std::string_view> known(lists->known.begin(), lists->known.end());
      lists->active.assign(query->list->symbols().begin(), query->list->symbols().end());
      std::erase_if(lists->active, [&](const std::string& name) { return !known.contains(name); });
      return compute(query, make);
    }
    const wire::Result& result = query->results.front();
    if (const auto& named = result.unknown_symbols();
        std::cmp_equal(named.size(), result.unknown_count())) {
      lists->active = active_in(*query->list, {named.begin(), named.end()});
      return compute(query, make);
    }
    // The result names only the first of the unknown. Its window has them all.
    const auto from_window = [=, list = query->list](const Scene& scene) {
      lists->active = active_in(*list, unknown_in(scene.window()));
      return Answer{.text = make()};
    };
    query->is_lent = true;
    ask(subject, to_version(result.version()),
        {{}, from_window, {[=, this](Answer answer) { finish(query, std::move(answer)); }}});
  };
  const auto read_summary = [=, this] {
    query->reading = archive_.summary(take_summary, then(query, find_active));
  };
  const auto check_kept = [=, this] {
    if (lists->has_step || version == Version{}) return read_summary();
    read_extent(query, subject.view, [=, this] {
      query->extent.has_deleted(version) ? explain(query, subject, version) : read_summary();
    });
  };
  const auto read_step = [=, this] {
    query->reading = archive_.steps(version, version, take_step, then(query, check_kept));
  };
  if (!subject.is_list) return read_step();
  const auto take = collect(query->results, subject);
  query->reading = archive_.newest_result(subject.view, version, take, then(query, [=, this] {
                                            read_definition(query, subject, read_step);
                                          }));
}

void History::result(const Subject& subject, Version version, Fallback fallback, Format format,
                     Reply reply) {
  const auto begun = begin(std::move(reply), {.live = is_live(subject, version)});
  if (!begun) {
    return;
  }
  read_result(
      *begun, subject, version, fallback, env_.now() + kGraphPatience, [=, this, query = *begun] {
        if (query->results.empty()) {
          const auto rounding = fallback == Fallback::kLater ? subject.step - 1s : 0s;
          return explain(query, subject,
                         fallback == Fallback::kNone ? version : subject.floor(version + rounding));
        }
        compute(query, [=, this] {
          return format == Format::kCsv
                     ? results_csv(query->results, names_, subject.first_shown())
                     : screen::compact(documents::past_result(query->results.front()));
        });
      });
}

void History::read_result(QueryRef query, const Subject& subject, Version version,
                          Fallback fallback, Instant patient_until,
                          const std::function<void()>& next) {
  const auto take = collect(query->results, subject);
  const Archive::Done done = then(query, [=, this] {
    const bool waits = !subject.groups_first && !query->results.empty() &&
                       query->results[0].graph_pending() && env_.now() < patient_until;
    if (!waits) return next();
    query->results.clear();
    query->reading = env_.after(kGraphPatience / 20, [=, this] {
      read_result(query, subject, version, fallback, patient_until, next);
    });
  });
  // The very version that was asked for is given in any form, since a screen may have shown it.
  Archive& others = subject.groups_first ? archive_ : whole_archive_;
  if (fallback == Fallback::kNone) {
    query->reading = archive_.results(subject.view, version, version, take, done);
  } else if (fallback == Fallback::kLater) {
    const Version from = subject.hides(version) ? subject.first_shown() : version;
    query->reading = others.first_result(subject.view, from, take, done);
  } else {
    query->reading = others.newest_result(subject.view, version, take, done);
  }
}

void History::results(const Range& range, Format format, Reply reply) {
  const auto gaps = std::make_shared<std::string>();
  reply.send = [gaps, send = std::move(reply.send)](Answer answer) {
    answer.gaps = *gaps;
    send(std::move(answer));
  };
  const auto begun = begin(std::move(reply), {.heavy = true});
  if (!begun) {
    return;
  }
  const auto query = *begun;
  const auto encode = [=, this] {
    read_gaps(query, range, [=, this] {
      if (format == Format::kCsv) {
        *gaps = gaps_text(query->gaps);
        return compute(
            query, [=, this] { return results_csv(query->results, names_, range.first_shown()); });
      }
      compute(query, [=] {
        if (!range.groups_first) keep_whole(query->results, query->gaps, range.step);
        return range_json(range, query->gaps, "results",
                          array_of(query->results, documents::past_result));
      });
    });
  };
  take_turn(query, range, [=, this] { read_results(query, range, encode); });
}

void History::explain(QueryRef query, const Subject& subject, Version version) {
  if (subject.floor(version) != version) {
    return finish(query, {Answer::Status::kNotFound,
                          fmt::format("there is no result for {}: versions are multiples of {}",
                                      count(version), subject.step.count())});
  }
  if (subject.hides(version)) return finish(query, unshared());
  const auto refuse = [=, this](const events::Gap& gap) {
    finish(query, {Answer::Status::kNotFound, describe_gap(gap, subject.view),
                   std::string{documents::history_cause(gap.cause)}});
  };
  const Range range{subject, version, version};
  // A search for whole results passes over one that lacks its graph.
  read_results(query, range, [=, this] {
    // One that is whole has come since the lookup.
    if (std::ranges::any_of(query->results, wire::is_whole)) {
      return refuse({version, version, events::Gap::Cause::kNotYet});
    }
    if (!query->results.empty()) return refuse(graphless_gap(query->results[0]));
    read_gaps(query, range, [=] { refuse(events::Gap{query->gaps.at(0)}); });
  });
}

void History::read_extent(QueryRef query, const std::string& view, std::function<void()> next) {
  if (const std::optional<Extent> extent = extents_.remembered(view)) {
    query->extent = *extent;
    return next();
  }
  query->reading = extents_.read(
      view, [query](Extent& extent) { query->extent = extent; }, then(query, std::move(next)));
}

void History::read_gaps(QueryRef query, const Range& range, const std::function<void()>& next) {
  const auto lineages = std::make_shared<std::vector<events::Lineage>>();
  std::ranges::transform(query->results, std::back_inserter(*lineages), events::Lineage::of);
  for (const OutlinePtr& outline : query->outlines) {
    lineages->push_back(*outline);
  }
  const auto find = [=, this, ending = std::make_shared<std::optional<events::Lineage>>()] {
    const auto explain = [=, this] {
      Range whole = range;
      if (*ending) whole.ending = *ending;
      query->gaps = find_gaps(whole, *lineages);
      read_forgotten(query, range, next);
    };
    // A list view that is in force has been so since its last result, if that is of its definition.
    const bool is_explained = range.floor(range.to) <= range.last ||
                              (range.list && range.last >= to_version(range.list->defined_after()));
    if (!range.is_list || is_explained) return explain();
    const auto take = [ending](wire::Result& found) { *ending = events::Lineage::of(found); };
    query->reading = archive_.ending(range.view, take, then(query, explain));
  };
  if (range.to >= range.last ||
      (!lineages->empty() && lineages->back().version == range.floor(range.to))) {
    return find();
  }
  const auto take = [=](wire::Result& result) { lineages->push_back(events::Lineage::of(result)); };
  query->reading = archive_.first_result(range.view, range.to + 1s, take, then(query, find));
}

void History::read_forgotten(QueryRef query, const Range& range,
                             const std::function<void()>& next) {
  using events::Gap;
  const auto found = std::ranges::find(query->gaps, Gap::Cause::kForgotten, &Gap::cause);
  if (found == query->gaps.end()) return next();
  const auto rest = std::make_shared<Gap>(Gap{found->from, found->to, Gap::Cause::kNotKept});
  query->gaps.erase(found);
  const auto take = [=](wire::Step& step) { explain_by_step(step, range, *rest, query->gaps); };
  const auto go_on = [=, this] {
    if (rest->from <= rest->to) query->gaps.push_back(*rest);
    query->gaps = join_gaps(std::move(query->gaps), range.step);
    read_forgotten(query, range, next);
  };
  const auto read_next_step = [=, this] {
    query->reading = archive_.first_step(rest->to + 1s, take, then(query, go_on));
  };
  query->reading = archive_.steps(rest->from, rest->to, take, then(query, read_next_step), false);
}

void History::read_results(QueryRef query, const Range& range, std::function<void()> next) {
  query->reading = archive_.results(range.view, range.from, range.to,
                                    collect(query->results, range), then(query, std::move(next)));
}

void History::read_definition(QueryRef query, const Subject& subject,
                              const std::function<void()>& next) {
  query->list = subject.list;
  if (query->results.empty()) return next();
  const std::uint64_t id = query->results.front().definition();
  if (id == 0) query->list = nullptr;
  if (id == 0 || (subject.list && subject.list->definition() == id)) return next();
  query->list = nullptr;
  const auto take = [query](std::string& bytes) {
    auto list = std::make_shared<wire::ListView>();
    if (list->ParseFromString(bytes)) query->list = std::move(list);
  };
  query->reading = archive_.definition(
      subject.view, id, take, then(query, [=, this] {
        if (query->list) return next();
        finish(query,
               {Answer::Status::kNotFound, "retention has deleted that definition of the view",
                std::string{documents::history_cause(events::Gap::Cause::kNotKept)}});
      }));
}

Answer History::unshared() {
  return {Answer::Status::kNotFound,
          "the view was shared with you after that version; /v1/range says what you may read",
          std::string{documents::history_cause(events::Gap::Cause::kViewAbsent)}};
}

void History::notice_rewinds() {
  if (const std::uint64_t now = rewinds(); std::exchange(rewinds_, now) != now) {
    forget_windows();
    extents_.forget();
    shared_.clear();
  }
}

Archive::Done History::then(QueryRef query, std::function<void()> next) {
  return [this, query, next = std::move(next)](const std::optional<Error>& error) {
    error ? finish(query, {Answer::Status::kUnavailable, error->what()}) : next();
  };
}

void History::run(Lane& lane, std::function<Answer()> make, Reply reply) {
  const auto answer = std::make_shared<Answer>();
  lane.post(
      [answer, make = std::move(make)] {
        try {
          *answer = make();
        } catch (const Error& error) {
          *answer = {Answer::Status::kNotFound, error.what()};
        }
      },
      [answer, reply = std::move(reply)] { reply(std::move(*answer)); });
}

void History::compute(QueryRef query, std::function<std::string()> make) {
  query->is_lent = true;
  run(query->kind.live ? *question_lane_ : *lane_,
      [query, make = std::move(make)] {
        Answer answer{.text = make()};
        query->results.clear();  // Freeing many takes milliseconds, so it is done here.
        return query->shared ? compressed(std::move(answer)) : std::move(answer);
      },
      {[this, query](Answer answer) { finish(query, std::move(answer)); }});
}

void History::finish(QueryRef query, Answer answer) {
  const Reply reply = std::move(query->reply);
  queries_.erase(query);
  reply(std::move(answer));
}

}  // namespace comove::history
