#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/time.hpp"
#include "runtime/object_store.hpp"

namespace comove::objects {

/// The first two grow with the bytes that a call moves.
struct Deadlines {
  /// None for a store whose calls end by themselves.
  std::optional<Duration> call;
  Duration prompt = 1s;
  /// A call that fails after so long has met silence.
  Duration silence = 15s;
};

/// Keeps a place that hangs from holding up its callers. Calls run on threads of their own, which
/// are left behind at their deadline. Once one has met silence the others fail at once, until the
/// place answers a probe. `place` is for messages.
std::shared_ptr<ObjectStore> watch_store(std::shared_ptr<ObjectStore> store, std::string place,
                                         Deadlines deadlines);

}  // namespace comove::objects
