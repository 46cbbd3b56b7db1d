#include "feeding/log_head.hpp"

#include "client/blocking.hpp"

namespace comove::feeding {

wire::Head read_log_head(const Cluster& cluster, Duration patience) {
  SystemEnv env{cluster.credentials};
  Archive archive{env, cluster, "feed", patience};
  return read_summary(env, archive).head();
}

}  // namespace comove::feeding
