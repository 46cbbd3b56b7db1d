#include <gmock/gmock.h>

#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "cluster/credentials.hpp"
#include "system/system_env.hpp"
#include "unit/system/held_port.hpp"

namespace comove {
namespace {

using boost::asio::ip::tcp;

TEST(CrowdedListener, WithTlsGreetsTheNewestFirstAndNoneThatHasHungUp) {
  SystemEnv env{create_credentials({"127.0.0.1"}, 1)};
  const HeldPort held;
  std::vector<std::string> greeted;
  std::vector<std::string> living;
  const Handle listener = env.listen({"127.0.0.1", held.port()}, [&](std::unique_ptr<Link> link) {
    greeted.push_back(link->peer());
    if (greeted.size() == living.size()) env.stop();
  });
  std::vector<tcp::socket> callers;
  for (int i = 0; i < 30; ++i) {
    tcp::socket& caller = callers.emplace_back(env.io());
    caller.connect(held.endpoint());
    if (i % 3 == 0) {
      living.push_back(to_string(Address{"127.0.0.1", caller.local_endpoint().port()}));
    } else {
      caller.shutdown(tcp::socket::shutdown_send);
    }
  }
  // On a busy machine, the kernel may pass loopback's packets on a little later.
  std::this_thread::sleep_for(500ms);
  const Handle timeout = env.after(30s, [&] { env.stop(); });
  env.run();
  EXPECT_THAT(greeted, testing::ElementsAreArray(living.rbegin(), living.rend()));
}

}  // namespace
}  // namespace comove
