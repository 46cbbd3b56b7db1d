#pragma once

namespace comove {

/// The cores that this process may run on. hardware_concurrency() counts the whole machine's.
unsigned count_cores();

}  // namespace comove
