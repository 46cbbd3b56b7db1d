// With the client of 0.7.0, sends each price of its input and prints how many were acknowledged.

#include <comove/client/feed.hpp>
#include <comove/cluster/cluster_file.hpp>
#include <iostream>

int main(int, char** argv) {
  comove::Feed feed(comove::load_cluster(argv[1]), {.line = "compiled", .clock_stamped = true});
  const comove::SymbolId symbol = feed.symbol("COMPILED");
  for (std::int64_t whole = 0; std::cin >> whole;) {
    const comove::Price price{whole * comove::Price::kOne};
    feed.send(
        {.time = std::chrono::system_clock::now(), .symbol = symbol, .bid = price, .ask = price});
  }
  std::cout << feed.finish().acked << '\n';
}
