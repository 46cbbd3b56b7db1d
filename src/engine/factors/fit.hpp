#pragma once

#include <string>
#include <vector>

#include "factors/table.hpp"
#include "usual/past.hpp"

namespace comove::factors {

/// The table for the day that follows those days: their first principal components. It has no
/// symbols if too few instruments moved often enough. The same days give the same table on any
/// processor. This takes up to some seconds.
wire::FactorTable fit(const usual::Past& past);

/// One instrument of a firm's own model.
struct Exposures {
  std::string symbol;
  /// Of its specific return, in any unit. Above 0.
  double volatility = 1;
  std::vector<double> factors;
};

/// The table that takes out what a weighted regression on those factors explains. All have as many
/// finite factors, of which some may depend on others. Throws Error if it could give no residuals.
wire::FactorTable from_exposures(std::vector<Exposures> model);

}  // namespace comove::factors
