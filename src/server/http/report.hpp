// A day's report of alerts, losses and groups. See docs/api.md.
#pragma once

#include <functional>
#include <string>

#include "base/time.hpp"
#include "http/message.hpp"

namespace comove::http {

using Respond = std::function<void(Response)>;
/// Answers a GET of that target as the API would for the report's caller, now or later.
using Inquire = std::function<void(const std::string& target, Respond respond)>;

/// The report is put together from other answers, so it holds nothing that its caller could not
/// read. Throws Error for a bad request.
void make_report(const Target& target, UnixNanos now, Inquire inquire, Respond respond);

}  // namespace comove::http
