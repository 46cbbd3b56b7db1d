#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "runtime/env.hpp"

namespace comove {

/// A lane on a thread of its own. `to_node` passes a callback from there to the node's thread.
std::unique_ptr<Lane> make_thread_lane(std::string_view name,
                                       std::function<void(std::function<void()>)> to_node);

}  // namespace comove
