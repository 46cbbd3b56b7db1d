#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "events/outline.hpp"

namespace comove::cli {

/// One event as a line of text or of JSON.
std::string event_line(const events::Event& event, const std::string& view, bool json);

/// Adds `events` to the export command.
void add_event_export(CLI::App& parent);

}  // namespace comove::cli
