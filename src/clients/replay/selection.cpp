#include "replay/selection.hpp"

#include <algorithm>

#include "catalog/list_view.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {

wire::Settings Selection::applied_to(wire::Settings settings) const {
  if (!symbols.empty()) settings.set_list_reach(wire::reach(settings));
  settings.set_trading_time(trading_time.value_or(settings.trading_time()));
  settings.set_min_moves(min_moves.value_or(settings.min_moves()));
  settings.set_groups(groups.value_or(settings.groups()));
  settings.set_min_size(min_size.value_or(settings.min_size()));
  if (list_view) {
    wire::View chosen = lists::resolve(*list_view, settings);
    if (alter(chosen)) settings.set_window(*window);
    wire::validate_shape(chosen);
    // A list's window depends on the reach, so that stays as recorded unless it is another window.
    if (window || horizon || emerging || residual) {
      settings.set_list_reach(std::max(settings.list_reach(), wire::reach(chosen, settings)));
    }
  } else {
    const auto chosen = std::ranges::find_if(*settings.mutable_views(), [&](const auto& each) {
      return view.empty() || each.name() == view;
    });
    if (chosen != settings.mutable_views()->end() && alter(*chosen)) settings.set_window(*window);
  }
  wire::validate(settings);
  return settings;
}

wire::View Selection::list_view_in(const wire::Settings& settings) const {
  wire::View chosen = lists::resolve(*list_view, settings);
  alter(chosen);
  return chosen;
}

bool Selection::alter(wire::View& chosen) const {
  if (emerging.value_or(false) && !chosen.emerging()) wire::make_emerging(chosen);
  if (residual.value_or(false) && !chosen.residual()) wire::make_residual(chosen);
  if (window && chosen.window() != 0) chosen.set_window(*window);
  chosen.set_robust(robust.value_or(chosen.robust()));
  chosen.set_threshold_e4(threshold_e4.value_or(chosen.threshold_e4()));
  chosen.set_market_neutral(market_neutral.value_or(chosen.market_neutral()));
  chosen.set_horizon(horizon.value_or(chosen.horizon()));
  return window && chosen.window() == 0;
}

}  // namespace comove
