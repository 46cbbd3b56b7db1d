#include "documents/documents.hpp"

#include <fmt/compile.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <utility>

#include "catalog/list_view.hpp"
#include "events/trend.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"
#include "wire/result.hpp"
#include "wire/sides.hpp"
#include "wire/view.hpp"

namespace comove::documents {
namespace {

namespace json = boost::json;
using events::Event;
using events::Gap;
using screen::array_of;
using screen::FieldWriter;
using screen::rounded;

/// What the fields of a result, and those of a group without its members, usually fit in.
constexpr std::size_t kUsualFieldBytes = 560;
constexpr std::size_t kUsualGroupBytes = 128;

void add_lines(const wire::Result& result, std::string& text) {
  FieldWriter fields{text};
  fields.add_texts("missing_lines", result.missing_lines());
  fields.open("late_quotes", '{');
  for (const wire::LineReport& line : result.lines()) {
    if (line.late_quotes() == 0) continue;
    screen::append_quoted(text, line.name());
    text += fmt::format(":{},", line.late_quotes());
  }
  fields.close('}');
  std::vector<std::string_view> silent;
  std::vector<std::string_view> overdue;
  fields.open("lines", '[');
  for (const wire::LineReport& line : result.lines()) {
    text += '{';
    fields.add_text("name", line.name());
    fields.add("lag_ms", line.lag_ms());
    fields.close('}');
    if (line.silent()) silent.emplace_back(line.name());
    if (line.overdue()) overdue.emplace_back(line.name());
  }
  fields.close(']');
  fields.add_texts("silent_lines", silent);
  if (!overdue.empty()) fields.add_texts("overdue_lines", overdue);
  if (result.no_quotes()) fields.add("no_quotes", true);
}

void add_list(const wire::Result& result, FieldWriter& fields) {
  if (result.definition() != 0) {
    fields.add_text("view_id", result.view());
    fields.add("definition", result.definition());
  }
  // A replayed list has no definition.
  if (result.definition() != 0 || result.proven()) fields.add("proven", result.proven());
  if (result.unknown_count() == 0) return;
  fields.add_texts("unknown_symbols", result.unknown_symbols());
  fields.add("unknown_count", result.unknown_count());
}

json::object view_fields(const wire::View& view, const wire::Settings& settings) {
  return {{"name", name_of(view.name())},
          {"threshold", rounded(view.threshold_e4() / 1e4, 4)},
          {"market_neutral", view.market_neutral()},
          {"horizon", view.horizon()},
          {"window", wire::window_of(view, settings)},
          {"robust", view.robust()},
          {"emerging", view.emerging()},
          {"residual", view.residual()},
          {"break_ups", events::tells_break_ups(view, settings)}};
}

void add_sides(const wire::Group& group, FieldWriter& fields) {
  std::vector<std::string_view> falling;
  for (int i = 0; i < group.members_size(); ++i) {
    if (wire::is_falling(group, i)) falling.emplace_back(group.members(i));
  }
  fields.add_texts("falling", falling);
  if (std::ssize(falling) < group.members_size()) {
    fields.add("rising_bp", rounded(group.rising_bp(), 2));
  }
  if (!falling.empty()) fields.add("falling_bp", rounded(group.falling_bp(), 2));
}

/// What is told of a result's graph.
enum class Graph { kKnown, kPending, kMissing };

Graph graph_of(const wire::Result& result) {
  if (result.graph_pending()) return Graph::kPending;
  return result.graph_missing() ? Graph::kMissing : Graph::kKnown;
}

void add_stages(const wire::Result& result, Graph graph, std::string& text) {
  FieldWriter fields{text};
  const auto add = [&](const char* stage, std::int64_t nanos) {
    const double close_ms = static_cast<double>(result.version()) * 1e3;
    fields.add(stage, rounded(static_cast<double>(nanos) / 1e6 - close_ms, 2));
  };
  fields.open("stages_ms", '{');
  add("sealed", result.sealed_at_ns());
  if (graph == Graph::kKnown) add("graph", result.graph_at_ns());
  add("chosen", result.chosen_at_ns());
  add("decided", result.decided_at_ns());
  if (graph == Graph::kKnown && result.whole_at_ns() != 0) add("whole", result.whole_at_ns());
  fields.close('}');
}

void add_graph(const wire::Result& result, Graph graph, std::string& text) {
  FieldWriter fields{text};
  if (graph != Graph::kKnown) {
    return fields.add(graph == Graph::kPending ? "graph_pending" : "graph_missing", true);
  }
  fields.add("edges", result.edges());
  fmt::format_to(std::back_inserter(fields.key("digest")), R"("{:016x}",)", result.digest());
  if (!result.disputed().empty()) fields.add("disputed", array_of(result.disputed()));
}

/// The fields before those of the graph.
void add_front(const wire::Result& result, std::string& text) {
  FieldWriter fields{text};
  fields.add_text("view", name_of(result.view()));
  add_list(result, fields);
  fields.add("step", result.step_s());
  fields.add("threshold", rounded(result.threshold_e4() / 1e4, 4));
  fields.add("warming_up", result.warming_up());
  fields.add("instruments", result.instruments());
}

/// Those after them, up to the stages.
void add_middle(const wire::Result& result, std::string& text) {
  FieldWriter fields{text};
  if (result.clamped() != 0) fields.add("clamped", result.clamped());
  if (result.unmoved_steps() != 0) fields.add("unmoved_steps", result.unmoved_steps());
  fields.add("searchers", result.searchers());
  if (result.unaided()) fields.add("unaided", true);
  add_lines(result, text);
  if (result.window() != 0) {
    fields.add("window", result.window());
    fields.add("too_few_moves", result.too_few_moves());
  }
  if (result.horizon() != 0) {
    fields.add("horizon", result.horizon());
    if (result.market_neutral()) fields.add("market_neutral", true);
    if (result.robust()) fields.add("robust", true);
    if (result.emerging()) fields.add("emerging", true);
    if (result.residual()) fields.add("residual", true);
    if (result.factors_from() != 0) fields.add("factors_from", result.factors_from());
  }
  if (result.move_days() != 0) fields.add("move_days", result.move_days());
  if (result.usual_days() != 0) fields.add("usual_days", result.usual_days());
  if (!result.notice().empty()) fields.add_text("notice", result.notice());
}

void add_events(const KnownEvents& events, std::string& text) {
  if (events) FieldWriter{text}.add("events", array_of(*events, event));
}

/// All that every screen is told of the result alike, up to its groups.
std::string fields_of(const wire::Result& result, Graph graph, const KnownEvents& events) {
  std::string text;
  text.reserve(kUsualFieldBytes);
  add_front(result, text);
  add_graph(result, graph, text);
  add_middle(result, text);
  if (result.decided_at_ns() != 0) add_stages(result, graph, text);
  add_events(events, text);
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

Fields::Fields(const wire::Result& result, const KnownEvents& events) {
  add_front(result, front_);
  add_middle(result, middle_);
  add_events(events, back_);
  times_.set_graph_pending(true);
  times_.set_version(result.version());
  times_.set_sealed_at_ns(result.sealed_at_ns());
  times_.set_chosen_at_ns(result.chosen_at_ns());
  times_.set_decided_at_ns(result.decided_at_ns());
}

std::string Fields::around(const wire::Result& times) const {
  std::string text = front_;
  add_graph(times, graph_of(times), text);
  text += middle_;
  if (times.decided_at_ns() != 0) add_stages(times, graph_of(times), text);
  return text + back_;
}

wire::Result Fields::settled(const wire::GraphReport& report) const {
  wire::Result result = times_;
  wire::settle(result, report);
  return result;
}

std::string Fields::early() const { return around(times_); }

std::string Fields::whole(const wire::GraphReport& report) const { return around(settled(report)); }

std::string Fields::graph(const wire::GraphReport& report) const {
  const wire::Result result = settled(report);
  std::string text = fmt::format(R"({{"type":"graph","version":{},)", result.version());
  add_graph(result, graph_of(result), text);
  add_stages(result, graph_of(result), text);
  text.back() = '}';
  return text;
}

std::string whole_fields(const wire::Result& result, const KnownEvents& events) {
  return fields_of(result, Graph::kKnown, events);
}

std::string groups_key(Version base) {
  return base == Version{} ? R"("groups":)"
                           : fmt::format(FMT_COMPILE(R"("base":{},"groups":)"), count(base));
}

screen::Listing listing_of(const wire::Result& result) {
  std::size_t bytes = 0;
  for (const wire::Group& group : result.groups()) {
    bytes += kUsualGroupBytes;
    for (const std::string& name : group.members()) bytes += name.size() + 3;
  }
  screen::Listing listing(result.groups_size(), bytes);
  for (const wire::Group& group : result.groups()) {
    const auto write = [&](FieldWriter& fields, const auto& add_members) {
      fields.add("id", group.id());
      fields.add("since", group.since());
      add_members();
      fields.add("mean_correlation", rounded(group.mean_correlation(), 4));
      if (group.has_usual_correlation_e3()) {
        fields.add("usual_correlation", rounded(group.usual_correlation_e3() / 1000.0, 3));
      }
      fields.add("return_bp", rounded(group.return_bp(), 2));
      if (group.has_move_sd()) fields.add("move_sd", rounded(group.move_sd(), 2));
      if (result.residual()) add_sides(group, fields);
      fields.add_texts("quiet", group.quiet());
      if (group.rests_on() != 0) fields.add("rests_on", group.rests_on());
      if (group.warming_up()) fields.add("warming_up", true);
    };
    listing.write_group(std::to_string(group.id()), group.members(), write);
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
  const std::string text =
      fmt::format(R"({{"type":"result","version":{},"history":true,{}{}{})", result.version(),
                  fields_of(result, graph_of(result), {}), groups_key(), listing_of(result).text());
  json::parse_options options;
  options.allow_invalid_utf8 = true;
  return std::move(json::parse(text, {}, options).as_object());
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
