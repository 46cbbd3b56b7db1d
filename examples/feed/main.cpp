// Sends a hundred quotes and waits until they are durable. Usage: feed_example CLUSTER_FILE

#include <comove/client/feed.hpp>
#include <comove/cluster/cluster_file.hpp>
#include <iostream>

int main(int argc, char** argv) try {
  constexpr std::int64_t kCent = comove::Price::kOne / 100;
  comove::Feed feed(comove::load_cluster(argc > 1 ? argv[1] : "cluster.toml"),
                    {.line = "example", .cluster_stamped = true});
  const comove::SymbolId symbol = feed.symbol("BRK.B");
  for (std::int64_t cents = 41'200; cents < 41'300; ++cents) {
    feed.send({.time = feed.now(),
               .symbol = symbol,
               .bid = {cents * kCent},
               .ask = {(cents + 2) * kCent}});
  }
  std::cout << feed.finish().acked << " quotes are durable\n";
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
