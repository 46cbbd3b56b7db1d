// Any list of hosts that is accepted can be planned, or is refused with a reason.

#include "cluster/hosts_file.hpp"

#include <set>

#include "fuzz/support/input.hpp"
#include "wire/settings.hpp"

namespace comove::fuzz {

void run(Input& input) {
  const auto machines = read_hosts(scratch_file("hosts", input.ConsumeRemainingBytesAsString()), 2);
  Cluster cluster{.settings = wire::default_settings()};
  lay_out(cluster, machines, {});
  std::set<Address> taken;
  for (const NodeSpec& node : cluster.nodes) {
    for (const Address& address : listeners(node)) {
      invariant(taken.insert(address).second, "no two listeners share an address");
    }
  }
}

}  // namespace comove::fuzz
