#pragma once

#include <ostream>
#include <span>
#include <string>

#include "view/window.hpp"

namespace comove {

/// The window's graph in DIMACS form. Comments give the version, the view, the digest and, as
/// `c v NUMBER SYMBOL`, each vertex's symbol.
void export_graph(std::ostream& out, const WindowPtr& window);

/// CSV with the header `a,b,correlation`: each pair of `symbols`, or of all instruments if there
/// are none, whose correlation is at least `least`. Rows are sorted, and a sorts before b. A pair
/// in which one has no variance has no correlation and no row. Throws Error for an unknown symbol.
void export_correlations(std::ostream& out, const Window& window,
                         std::span<const std::string> symbols, double least);

}  // namespace comove
