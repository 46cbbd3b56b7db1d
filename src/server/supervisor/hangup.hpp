#pragma once

namespace comove {

/// From a terminal, SIGHUP means that the terminal has closed, and ends the program. Without one
/// it is a habitual request to reload, and must not stop a service, so this makes it ignored.
void ignore_hangups_without_terminal();

}  // namespace comove
