#pragma once

#include "groups/rules.hpp"
#include "view/window.hpp"

namespace comove {

/// Cliques of an earlier window, from which the search of a later one starts.
struct Leads {
  Groups cliques;
  /// Whose slots they are. Null only if there are no cliques.
  WindowPtr found_in;

  /// The same instruments in another window, but for those that have no slot there.
  Groups slots_in(const Window& window) const;
};

}  // namespace comove
