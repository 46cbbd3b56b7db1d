#pragma once

#include <span>
#include <string>

#include "comove/factors.pb.h"

namespace comove::cli {

/// A firm's own model, as CSV: a column `symbol`, perhaps one `volatility`, and one of exposures
/// for each factor. Throws Error with the line and the cause.
wire::FactorTable read_factors_file(const std::string& path);

/// Says on standard error how many of the market's symbols the table has. Throws Error if they are
/// too few for any residual, unless the market has none yet.
void require_match(const wire::FactorTable& table, std::span<const std::string> market);

}  // namespace comove::cli
