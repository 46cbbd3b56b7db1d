#include "feeding/log_head.hpp"

#include "client/archive.hpp"
#include "system/system_env.hpp"

namespace comove::feeding {

wire::Head read_log_head(const Cluster& cluster, Duration patience) {
  SystemEnv env{cluster.credentials};
  Archive archive{env, cluster, "feed", patience};
  wire::Head head;
  const Handle query = archive.summary([&](wire::Summary& summary) { head = summary.head(); },
                                       [&](const std::optional<Error>& error) {
                                         if (error) {
                                           throw Error("{}", error->what());
                                         }
                                         env.stop();
                                       });
  env.run();
  return head;
}

}  // namespace comove::feeding
