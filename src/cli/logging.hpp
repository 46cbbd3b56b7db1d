#pragma once

#include <string_view>

namespace comove::cli {

/// Sends logs to standard error, as text or with COMOVE_LOG_FORMAT=json as one object a line.
/// Throws Error for any other format.
void start_logging();

/// Prints why the command has failed, in that format.
void report_failure(std::string_view cause);

}  // namespace comove::cli
