#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "comove/result.pb.h"
#include "comove/settings.pb.h"
#include "events/outline.hpp"

/// Results, events and settings as the API gives them. See docs/api.md.
namespace comove::documents {

/// Empty if they are not known.
using KnownEvents = std::optional<std::vector<events::Event>>;

/// A live result is screen::result_head, then one of these two, then groups_text(). The first is
/// for a whole result. The second leaves out all that the graph adds, which graph_json() has.
std::string whole_fields(const wire::Result& result, const KnownEvents& events = {});
std::string early_fields(const wire::Result& result, const KnownEvents& events = {});

/// The end of a live result. With a `base`, it is for a lean stream whose previous result that was.
std::string groups_text(const wire::Result& result,
                        const wire::Result& base = wire::Result::default_instance());

/// The message that follows a version's groups, given its result in its final form.
std::string graph_json(const wire::Result& result);

/// A whole result message with an age of 0, as a replay prints it.
std::string result_json(const wire::Result& result, const KnownEvents& events = {});

/// A result that was looked up. It has "history": true in place of "late" and "age_ms".
boost::json::object past_result(const wire::Result& result);

boost::json::object event(const events::Event& event);

/// A result's version, and its groups' ids, sizes and figures.
boost::json::object sizes(const events::Outline& outline);

/// `fields`, followed by the settings that screens show.
boost::json::object with_settings(boost::json::object fields, const wire::Settings& settings);

/// What a gap's cause is called in history, and in a `skipped` message.
std::string_view history_cause(events::Gap::Cause cause);
std::string_view skip_reason(events::Gap::Cause cause);

}  // namespace comove::documents
