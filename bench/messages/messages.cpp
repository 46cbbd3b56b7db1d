// What a result's JSON costs a publisher and a screen, and what a screen saves by not reading
// groups.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <boost/json.hpp>

#include "documents/documents.hpp"
#include "screen/encode.hpp"
#include "screen/message.hpp"

namespace comove {
namespace {

/// Ten groups of 250 members, which make about 20 KB.
wire::Result large_result() {
  wire::Result result;
  result.set_view("default");
  result.set_version(1'800'000'000);
  for (int member = 0; member < 2500; ++member) {
    if (member % 250 == 0) result.add_groups()->set_mean_correlation(0.63);
    result.mutable_groups()->rbegin()->add_members(fmt::format("S{:04}", member));
  }
  return result;
}

void repeat(benchmark::State& state, const auto& work) {
  while (state.KeepRunning()) benchmark::DoNotOptimize(work());
}

void head(benchmark::State& state) {
  repeat(state, [] { return screen::result_head(to_version(1'800'000'000), 41ms); });
}

void body(benchmark::State& state) {
  repeat(state, [result = large_result()] {
    return documents::whole_fields(result) + documents::groups_text(result);
  });
}

void decode_up_to_groups(benchmark::State& state) {
  repeat(state, [text = documents::result_json(large_result())] { return screen::decode(text); });
}

void decode_whole(benchmark::State& state) {
  repeat(state,
         [text = documents::result_json(large_result())] { return boost::json::parse(text); });
}

BENCHMARK(head);
BENCHMARK(body);
BENCHMARK(decode_up_to_groups);
BENCHMARK(decode_whole);

}  // namespace
}  // namespace comove
