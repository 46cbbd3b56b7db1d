#include "http/view_body.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "documents/documents.hpp"
#include "documents/request_body.hpp"
#include "screen/json.hpp"
#include "users/keyring.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove::http {
namespace {

namespace json = boost::json;
using documents::RequestBody;
using Names = google::protobuf::RepeatedPtrField<std::string>;

bool read_flag(const RequestBody& body, std::string_view key, bool otherwise) {
  const json::value* value = body.find(key);
  if (value != nullptr && !value->is_bool()) throw Error("{} must be true or false", key);
  return value != nullptr ? value->get_bool() : otherwise;
}

std::uint32_t read_steps(const RequestBody& body, std::string_view key, std::uint32_t least,
                         std::uint32_t most, std::uint32_t otherwise) {
  const json::value* value = body.find(key);
  if (value == nullptr) return otherwise;
  json::error_code error;
  const auto steps = value->to_number<std::uint32_t>(error);
  if (error || steps < least || steps > most) {
    throw Error("{} must be a whole number of steps, from {} to {}", key, least, most);
  }
  return steps;
}

/// False if the body has no such field.
bool read_names(const RequestBody& body, std::string_view key, Names& names) {
  const auto texts = body.texts(key);
  if (texts) names.Add(texts->begin(), texts->end());
  return texts.has_value();
}

}  // namespace

ViewBody parse_view(std::string_view text) {
  const RequestBody body(text, "a view",
                         {"symbols", "threshold", "window", "horizon", "market_neutral", "robust",
                          "emerging", "residual", "shares"},
                         R"({"symbols":["XOM","CVX","COP"]})");
  ViewBody parsed;
  wire::View& view = *parsed.list.mutable_view();
  if (read_flag(body, "emerging", false)) wire::make_emerging(view);
  if (read_flag(body, "residual", false)) wire::make_residual(view);
  const bool has_defaults = view.emerging() || view.residual();
  if (const json::value* threshold = body.find("threshold")) {
    if (!threshold->is_number()) throw Error("threshold must be a number, such as 0.5");
    view.set_threshold_e4(wire::parse_fraction("threshold", screen::compact(*threshold)));
  }
  view.set_window(read_steps(body, "window", 2, wire::kMaxWindow, view.window()));
  parsed.list.set_states_threshold(has_defaults && body.find("threshold") != nullptr);
  parsed.list.set_states_window(has_defaults && body.find("window") != nullptr);
  view.set_horizon(read_steps(body, "horizon", 1, wire::kMaxHorizon, 1));
  view.set_market_neutral(read_flag(body, "market_neutral", view.market_neutral()));
  view.set_robust(read_flag(body, "robust", view.robust()));
  for (const char* flag : {"market_neutral", "robust"}) {
    if (view.emerging() && body.find(flag) != nullptr) parsed.list.add_stated_flags(flag);
  }
  if (!read_names(body, "symbols", *parsed.list.mutable_symbols())) {
    throw Error("symbols is missing; a PUT gives the whole definition");
  }
  parsed.states_shares = read_names(body, "shares", *parsed.list.mutable_shares());
  std::ranges::for_each(parsed.list.shares(), users::require_share);
  return parsed;
}

json::object describe_view(const wire::ListView& list, const wire::CatalogEntry& entry,
                           const wire::Settings& settings) {
  json::array inherited;
  wire::View unstated;
  if (list.view().emerging()) wire::make_emerging(unstated);
  if (list.view().residual()) wire::make_residual(unstated);
  if (!list.states_threshold() && list.view().threshold_e4() == unstated.threshold_e4()) {
    inherited.emplace_back("threshold");
  }
  if (!list.states_window() && list.view().window() == unstated.window()) {
    inherited.emplace_back("window");
  }
  json::object fields = documents::list_view(list, settings);
  fields["owner"] = list.owner().empty() ? users::kAnyone : list.owner();
  fields["revision"] = entry.revision();
  fields["first_version"] = list.defined_after() > 1 ? list.defined_after() + settings.step_s() : 0;
  fields["inherited"] = std::move(inherited);
  if (!list.stated_flags().empty()) fields["stated_flags"] = screen::array_of(list.stated_flags());
  fields["shares"] = screen::array_of(list.shares());
  return fields;
}

}  // namespace comove::http
