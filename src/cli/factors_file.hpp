#pragma once

#include <string>

#include "comove/factors.pb.h"

namespace comove::cli {

/// A firm's own model, as CSV: a column `symbol`, perhaps one `volatility`, and one of exposures
/// for each factor. Throws Error with the line and the cause.
wire::FactorTable read_factors_file(const std::string& path);

}  // namespace comove::cli
