#pragma once

#include <memory>
#include <span>

#include "comove/result.pb.h"
#include "groups/naming.hpp"
#include "groups/rules.hpp"
#include "view/window.hpp"
#include "wire/members.hpp"

namespace comove {

using ResultPtr = std::shared_ptr<const wire::Result>;

/// Each list's slots, in rising order. Names that hold none in `symbols` are left out.
Groups slots_of(std::span<const wire::NameList> lists, const Symbols& symbols);

/// The same of a result's groups.
Groups groups_of(const wire::Result& result, const Symbols& symbols);

}  // namespace comove
