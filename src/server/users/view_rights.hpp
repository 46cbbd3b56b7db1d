// Who may read how much of a list view. Every answer, message and alert is judged by this.
#pragma once

#include <optional>
#include <string_view>

#include "catalog/list_view.hpp"
#include "users/rights.hpp"

namespace comove::users {

Thing thing_of(const wire::ListView& list);

/// The caller may read only the results after this version, or none if it is empty. `list` is the
/// definition of the view with that id, or null if there is none now.
std::optional<Version> readable_after(const Caller& who, std::string_view id,
                                      const wire::ListView* list);

}  // namespace comove::users
