// Messages of the farm, and proposals for views of either kind, are changed on their way between
// nodes. A node's word is believed, so results may be wrong, but no node may crash.

#include "fuzz/support/scramble.hpp"
#include "fuzz/support/small_cluster.hpp"

namespace comove::fuzz {

void run(Input& input) {
  SmallCluster target;
  target.add_users();
  target.start_feed();
  target.world.network().inspector = [&](const auto&, const std::string& to,
                                         wire::Message& message) {
    const bool is_proposal =
        (message.has_archive() || message.has_lists()) && to.starts_with("gateway");
    if (message.has_farm() || is_proposal) {
      while (input.ConsumeIntegralInRange(0, 7) == 7) scramble(input, message);
    }
    return true;
  };
  target.world.run_for(6s);
  target.check_alive();
}

}  // namespace comove::fuzz
