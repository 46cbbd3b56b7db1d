#include "documents/documents.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/json/monotonic_resource.hpp>
#include <utility>

#include "catalog/list_view.hpp"
#include "events/trend.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"
#include "wire/members.hpp"
#include "wire/result.hpp"
#include "wire/view.hpp"

namespace comove::documents {
namespace {

namespace json = boost::json;
using events::Event;
using events::Gap;
using screen::array_of;
using screen::rounded;

/// Memory on the stack, for objects that are written out at once.
class Scratch {
 public:
  json::object object(std::size_t fields) { return json::object(fields, &memory_); }

 private:
  std::array<unsigned char, 8192> stack_{};
  json::monotonic_resource memory_{stack_.data(), stack_.size()};
};

json::object group_with(const wire::Group& group, json::array members, json::object fields = {}) {
  fields["id"] = group.id();
  fields["since"] = group.since();
  fields["members"] = std::move(members);
  fields["mean_correlation"] = rounded(group.mean_correlation(), 4);
  fields["return_bp"] = rounded(group.return_bp(), 2);
  if (group.has_move_sd()) fields["move_sd"] = rounded(group.move_sd(), 2);
  fields["quiet"] = array_of(group.quiet());
  if (group.rests_on() != 0) fields["rests_on"] = group.rests_on();
  if (group.warming_up()) fields["warming_up"] = true;
  return fields;
}

void add_lines(const wire::Result& result, json::object& fields) {
  json::object late_quotes;
  json::array lines;
  json::array silent;
  json::array overdue;
  for (const wire::LineReport& line : result.lines()) {
    lines.emplace_back(json::object{{"name", line.name()}, {"lag_ms", line.lag_ms()}});
    if (line.late_quotes() != 0) late_quotes[line.name()] = line.late_quotes();
    if (line.silent()) silent.emplace_back(line.name());
    if (line.overdue()) overdue.emplace_back(line.name());
  }
  fields["missing_lines"] = array_of(result.missing_lines());
  fields["late_quotes"] = std::move(late_quotes);
  fields["lines"] = std::move(lines);
  fields["silent_lines"] = std::move(silent);
  if (!overdue.empty()) fields["overdue_lines"] = std::move(overdue);
  if (result.no_quotes()) fields["no_quotes"] = true;
}

void add_list(const wire::Result& result, json::object& fields) {
  if (result.definition() != 0) {
    fields["view_id"] = result.view();
    fields["definition"] = result.definition();
  }
  // A replayed list has no definition.
  if (result.definition() != 0 || result.proven()) fields["proven"] = result.proven();
  if (result.unknown_count() == 0) return;
  fields["unknown_symbols"] = array_of(result.unknown_symbols());
  fields["unknown_count"] = result.unknown_count();
}

json::object view_fields(const wire::View& view, const wire::Settings& settings) {
  return {{"name", name_of(view.name())},
          {"threshold", rounded(view.threshold_e4() / 1e4, 4)},
          {"market_neutral", view.market_neutral()},
          {"horizon", view.horizon()},
          {"window", wire::window_of(view, settings)},
          {"robust", view.robust()},
          {"emerging", view.emerging()},
          {"break_ups", events::tells_break_ups(view, settings)}};
}

/// What is told of a result's graph.
enum class Graph { kKnown, kPending, kMissing };

Graph graph_of(const wire::Result& result) {
  if (result.graph_pending()) return Graph::kPending;
  return result.graph_missing() ? Graph::kMissing : Graph::kKnown;
}

json::object stages(const wire::Result& result, Graph graph) {
  json::object times;
  const auto add = [&](const char* stage, std::int64_t nanos) {
    times[stage] =
        rounded(static_cast<double>(nanos) / 1e6 - static_cast<double>(result.version()) * 1e3, 2);
  };
  add("sealed", result.sealed_at_ns());
  if (graph == Graph::kKnown) add("graph", result.graph_at_ns());
  add("chosen", result.chosen_at_ns());
  add("decided", result.decided_at_ns());
  if (graph == Graph::kKnown && result.whole_at_ns() != 0) add("whole", result.whole_at_ns());
  return times;
}

void add_graph(const wire::Result& result, Graph graph, json::object& fields) {
  if (graph != Graph::kKnown) {
    fields[graph == Graph::kPending ? "graph_pending" : "graph_missing"] = true;
    return;
  }
  fields["edges"] = result.edges();
  fields["digest"] = fmt::format("{:016x}", result.digest());
  if (!result.disputed().empty()) fields["disputed"] = array_of(result.disputed());
}

/// `fields`, followed by all that every screen is told of the result alike, up to its groups.
json::object with_result(json::object fields, const wire::Result& result, Graph graph,
                         const KnownEvents& events) {
  fields["view"] = name_of(result.view());
  add_list(result, fields);
  fields["step"] = result.step_s();
  fields["threshold"] = rounded(result.threshold_e4() / 1e4, 4);
  fields["warming_up"] = result.warming_up();
  fields["instruments"] = result.instruments();
  add_graph(result, graph, fields);
  if (result.clamped() != 0) fields["clamped"] = result.clamped();
  if (result.unmoved_steps() != 0) fields["unmoved_steps"] = result.unmoved_steps();
  fields["searchers"] = result.searchers();
  if (result.unaided()) fields["unaided"] = true;
  add_lines(result, fields);
  if (result.window() != 0) {
    fields["window"] = result.window();
    fields["too_few_moves"] = result.too_few_moves();
  }
  if (result.horizon() != 0) {
    fields["horizon"] = result.horizon();
    if (result.market_neutral()) fields["market_neutral"] = true;
    if (result.robust()) fields["robust"] = true;
    if (result.emerging()) fields["emerging"] = true;
  }
  if (!result.notice().empty()) fields["notice"] = result.notice();
  if (result.decided_at_ns() != 0) fields["stages_ms"] = stages(result, graph);
  if (events) fields["events"] = array_of(*events, event);
  return fields;
}

/// The fields as they stand in the middle of an object.
std::string middle(const json::object& fields) {
  std::string text;
  text.reserve(1000);
  for (const auto& field : fields) {
    screen::append_quoted(text, field.key());
    screen::append(text += ':', field.value());
    text += ',';
  }
  return text;
}

std::string_view to_string(Event::Kind kind) {
  switch (kind) {
    case Event::Kind::kFormed:
      return "formed";
    case Event::Kind::kGrew:
      return "grew";
    case Event::Kind::kBrokeUp:
      break;
  }
  return "broke_up";
}

}  // namespace

Fields::Fields(const wire::Result& result, const KnownEvents& events)
    : early_(with_result({}, result, Graph::kPending, events)) {
  times_.set_version(result.version());
  times_.set_sealed_at_ns(result.sealed_at_ns());
  times_.set_chosen_at_ns(result.chosen_at_ns());
  times_.set_decided_at_ns(result.decided_at_ns());
}

std::string Fields::early() const { return middle(early_); }

std::string Fields::whole(const wire::GraphReport& report) const {
  wire::Result result = times_;
  wire::settle(result, report);
  json::object fields;
  for (const auto& field : early_) {
    if (field.key() == "graph_pending") {
      add_graph(result, Graph::kKnown, fields);
    } else {
      fields[field.key()] =
          field.key() == "stages_ms" ? stages(result, Graph::kKnown) : field.value();
    }
  }
  return middle(fields);
}

std::string Fields::graph(const wire::GraphReport& report) const {
  wire::Result result = times_;
  wire::settle(result, report);
  json::object fields{{"type", "graph"}, {"version", result.version()}};
  add_graph(result, graph_of(result), fields);
  fields["stages_ms"] = stages(result, graph_of(result));
  return screen::compact(fields);
}

std::string whole_fields(const wire::Result& result, const KnownEvents& events) {
  return middle(with_result(Scratch{}.object(32), result, Graph::kKnown, events));
}

std::string groups_key(Version base) {
  return base == Version{} ? R"("groups":)" : fmt::format(R"("base":{},"groups":)", count(base));
}

screen::Listing listing_of(const wire::Result& result) {
  screen::Listing listing;
  Scratch scratch;
  for (const wire::Group& group : result.groups()) {
    listing.add_group(group_with(group, {}, scratch.object(9)),
                      [&] { listing.add_members(wire::members_of(group)); });
  }
  return listing;
}

std::string result_body(const wire::Result& result, const KnownEvents& events) {
  return whole_fields(result, events) + groups_key() + listing_of(result).text();
}

std::string result_json(const wire::Result& result, const KnownEvents& events) {
  return screen::result_head(to_version(result.version()), 0s) + result_body(result, events);
}

json::object past_result(const wire::Result& result) {
  json::object head{{"type", "result"}, {"version", result.version()}, {"history", true}};
  json::object fields = with_result(std::move(head), result, graph_of(result), {});
  fields["groups"] = array_of(result.groups(), [](const wire::Group& group) {
    return group_with(group, array_of(wire::members_of(group)));
  });
  return fields;
}

json::object event(const Event& event) {
  json::object fields{{"kind", to_string(event.kind)},
                      {"version", count(event.version)},
                      {"id", event.group.id},
                      {"listed_at", count(event.listed_at)},
                      {"size_before", event.size_before},
                      {"size", event.size},
                      {"sample", array_of(event.group.members->sample)}};
  return fields;
}

json::object sizes(const events::Outline& outline) {
  json::object fields;
  fields["version"] = count(outline.version);
  fields["groups"] = array_of(outline.groups, [](const events::GroupOutline& group) {
    return json::object{{"id", group.id},
                        {"size", group.size},
                        {"mean_correlation", rounded(group.mean_correlation, 4)},
                        {"return_bp", rounded(group.return_bp, 2)}};
  });
  return fields;
}

json::object with_settings(json::object fields, const wire::Settings& settings) {
  fields["step"] = settings.step_s();
  fields["window"] = settings.window();
  fields["groups"] = settings.groups();
  fields["min_size"] = settings.min_size();
  fields["views"] = array_of(settings.views(),
                             [&](const wire::View& view) { return view_fields(view, settings); });
  return fields;
}

json::object list_view(const wire::ListView& list, const wire::Settings& settings) {
  json::object fields = view_fields(lists::resolve(list, settings), settings);
  fields["id"] = list.view().name();
  fields["definition"] = list.definition();
  fields["size"] = list.symbols_size();
  return fields;
}

std::string_view history_cause(Gap::Cause cause) {
  switch (cause) {
    case Gap::Cause::kNoQuotes:
      return "no quotes";
    case Gap::Cause::kViewAbsent:
      return "view not in force";
    case Gap::Cause::kJumpedOver:
      return "never computed";
    case Gap::Cause::kNotKept:
    case Gap::Cause::kForgotten:
      return "deleted";
    case Gap::Cause::kNoGraph:
      return "no graph";
    case Gap::Cause::kNotYet:
      return "not yet";
    case Gap::Cause::kWarmingUp:
      break;
  }
  return "warming up";
}

std::string_view skip_reason(Gap::Cause cause) {
  if (cause == Gap::Cause::kJumpedOver) return "pipeline behind";
  if (cause == Gap::Cause::kNotKept || cause == Gap::Cause::kForgotten) return "not kept";
  return history_cause(cause);
}

}  // namespace comove::documents
