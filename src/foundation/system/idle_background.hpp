#pragma once

#include <memory>
#include <string_view>

#include "runtime/env.hpp"

namespace boost::asio {
class io_context;
}

namespace comove {

/// A Background in Linux's idle scheduling class, for a node whose loop is `io`.
///
/// Any other thread takes an idle thread's core as it wakes. But beside a thread that never rests
/// an idle one gets 0.3% of the core, and without privilege it cannot leave its class. So there is
/// a second shift of ordinary threads, which has the jobs unless the first is known to get time:
///
///     kOnTrial --a probe gets a core--> kIdle --jobs wait for cores--> kRelieved
///        | ^------a pause in the jobs-----' ^--several probes get a core--' ^
///        '-----------------------the probe gets none------------------------'
std::unique_ptr<Background> make_idle_background(Env& env, boost::asio::io_context& io,
                                                 std::string_view name, unsigned hands,
                                                 Background::Need need);

}  // namespace comove
