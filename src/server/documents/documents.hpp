#pragma once

#include <boost/json/object.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/list_view.hpp"
#include "comove/result.pb.h"
#include "comove/settings.pb.h"
#include "events/outline.hpp"
#include "screen/listing.hpp"

/// Results, events and settings as the API gives them. See docs/api.md.
namespace comove::documents {

/// Empty if they are not known.
using KnownEvents = std::optional<std::vector<events::Event>>;

/// A live result is screen::result_head, then its fields, then groups_key(), and then its listing.
/// This keeps what the fields and the `graph` message are made from, without the groups.
class Fields {
 public:
  Fields(const wire::Result& result, const KnownEvents& events);

  /// They leave out all that the graph adds.
  std::string early() const;
  /// `report` is not `missing`.
  std::string whole(const wire::GraphReport& report) const;
  /// The message that follows the early ones.
  std::string graph(const wire::GraphReport& report) const;

  UnixNanos decided_at() const { return to_time(times_.decided_at_ns()); }

 private:
  std::string around(const wire::Result& times) const;
  wire::Result settled(const wire::GraphReport& report) const;

  /// The fields before those of the graph, between those and the stages, and after the stages.
  std::string front_;
  std::string middle_;
  std::string back_;
  wire::Result times_;
};

/// What Fields::whole() would give, for a result that never had another form.
std::string whole_fields(const wire::Result& result, const KnownEvents& events);

using lists::kOwnerMark;
using lists::name_of;

/// With a `base`, it is for a lean stream whose previous result had that version.
std::string groups_key(Version base = {});
screen::Listing listing_of(const wire::Result& result);

/// All that follows the head of a whole result.
std::string result_body(const wire::Result& result, const KnownEvents& events = {});

/// A whole result message with an age of 0, as a replay prints it.
std::string result_json(const wire::Result& result, const KnownEvents& events = {});

/// A result that was looked up. It has "history": true in place of "late" and "age_ms".
boost::json::object past_result(const wire::Result& result);

boost::json::object event(const events::Event& event);

/// A result's version, and its groups' ids, sizes and figures.
boost::json::object sizes(const events::Outline& outline);

/// `fields`, followed by the settings that screens show.
boost::json::object with_settings(boost::json::object fields, const wire::Settings& settings);

/// As a whole-market view is among those, with its id, definition and size.
boost::json::object list_view(const wire::ListView& list, const wire::Settings& settings);

/// What a gap's cause is called in history, and in a `skipped` message.
std::string_view history_cause(events::Gap::Cause cause);
std::string_view skip_reason(events::Gap::Cause cause);

}  // namespace comove::documents
