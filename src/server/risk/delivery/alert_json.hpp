// Alerts in JSON, and in words. See docs/api.md.
#pragma once

#include <boost/json/object.hpp>
#include <string>
#include <string_view>

#include "comove/risk.pb.h"

namespace comove::risk {

std::string_view name_of(wire::Alert::Kind kind);
/// Throws Error, listing the kinds, for another word.
wire::Alert::Kind parse_alert_kind(std::string_view word);

/// One without an id has no id, time, rule or owner.
boost::json::object describe_alert(const wire::Alert& alert);

}  // namespace comove::risk
