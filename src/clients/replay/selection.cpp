#include "replay/selection.hpp"

#include "catalog/list_view.hpp"
#include "wire/settings.hpp"
#include "wire/view.hpp"

namespace comove {

wire::Settings Selection::applied_to(wire::Settings settings) const {
  if (!symbols.empty()) settings.set_list_reach(wire::reach(settings));
  if (list_view) {
    wire::ListView list;
    *list.mutable_view() = *list_view;
    const wire::View resolved = lists::resolve(list, settings);
    settings.clear_views();
    *settings.add_views() = resolved;
    settings.mutable_views(0)->set_name("list");
  }
  settings.set_trading_time(trading_time.value_or(settings.trading_time()));
  settings.set_min_moves(min_moves.value_or(settings.min_moves()));
  settings.set_groups(groups.value_or(settings.groups()));
  settings.set_min_size(min_size.value_or(settings.min_size()));
  for (wire::View& chosen : *settings.mutable_views()) {
    if (!list_view && !view.empty() && chosen.name() != view) continue;
    if (emerging.value_or(false) && !chosen.emerging()) wire::make_emerging(chosen);
    if (window && chosen.window() != 0) {
      chosen.set_window(*window);
    } else if (window) {
      settings.set_window(*window);
    }
    chosen.set_robust(robust.value_or(chosen.robust()));
    chosen.set_threshold_e4(threshold_e4.value_or(chosen.threshold_e4()));
    chosen.set_market_neutral(market_neutral.value_or(chosen.market_neutral()));
    chosen.set_horizon(horizon.value_or(chosen.horizon()));
    break;
  }
  wire::validate(settings);
  return settings;
}

}  // namespace comove
