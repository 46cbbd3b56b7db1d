// The farm on the critical path, beside the standard design, which searches ahead. Here every
// searcher gets the new graph after the close, searches it for a short while and reports, and the
// judge waits for those reports and only merges them. Release 0.2.0 has this design's roles.
// See journal/search-ahead.md.
#include "design.hpp"

namespace comove::bench {
namespace {

class Awaited : public Standard {
 public:
  using Standard::Standard;

  bool is_awaited() const override { return true; }

  /// The deadline is 15 ms at 4,000 instruments, and as much again for each 9,000 more. What is
  /// left of a searcher's work comes after its report.
  void report(const Round& round, CliquePool& pool) override {
    constexpr Work kUntilDeadline = 10'000'000;
    const Work beyond = round.graph.size() - std::min<Vertex>(round.graph.size(), 4000);
    const Work hurried = std::min(round.work, kUntilDeadline + kUntilDeadline * beyond / 9000);
    Standard::report({round.graph, round.rules, round.previous, hurried}, pool);
    go_on(round.work - hurried);
  }
};

}  // namespace
}  // namespace comove::bench

int main(int argc, char** argv) {
  using comove::bench::make;
  return comove::bench::compare_designs(argc, argv, {{"awaited", make<comove::bench::Awaited>}});
}
