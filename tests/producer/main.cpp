// A user of the C++ client, for tests that run a cluster. It sends a quote for each second that
// standard input names, and waits for the results. Usage: history_producer CLUSTER_FILE
// Given a cursor too, it prints the stored one, flushes the new one, and leaves its line open.

#include <cstdlib>
#include <iostream>

#include "client/feed.hpp"
#include "cluster/cluster_file.hpp"

int main(int argc, char** argv) try {
  comove::Feed feed(comove::load_cluster(argc > 1 ? argv[1] : "cluster.toml"),
                    {.line = "history", .every_version = true});
  if (argc > 2) {
    std::cout << feed.stored_cursor() << std::flush;
    feed.send(std::span<const comove::Quote>{}, argv[2]);
    feed.flush();
    std::_Exit(0);
  }
  const comove::SymbolId symbol = feed.symbol("A");
  for (std::int64_t second = 0; std::cin >> second;) {
    const comove::Price price{(100 + second % 7) * comove::Price::kOne};
    feed.send({.time = comove::to_version(second), .symbol = symbol, .bid = price, .ask = price});
  }
  std::cout << feed.finish().acked << '\n';
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
