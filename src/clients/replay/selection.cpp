#include "replay/selection.hpp"

#include "wire/settings.hpp"

namespace comove {

wire::Settings Selection::applied_to(wire::Settings settings) const {
  settings.set_window(window.value_or(settings.window()));
  settings.set_min_moves(min_moves.value_or(settings.min_moves()));
  settings.set_groups(groups.value_or(settings.groups()));
  settings.set_min_size(min_size.value_or(settings.min_size()));
  for (wire::View& chosen : *settings.mutable_views()) {
    if (!view.empty() && chosen.name() != view) continue;
    chosen.set_threshold_e4(threshold_e4.value_or(chosen.threshold_e4()));
    chosen.set_market_neutral(market_neutral.value_or(chosen.market_neutral()));
    chosen.set_horizon(horizon.value_or(chosen.horizon()));
    break;
  }
  wire::validate(settings);
  return settings;
}

}  // namespace comove
