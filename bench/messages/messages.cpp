// What a result's JSON costs a publisher and a screen, and what a screen saves by not reading
// groups.
#include <benchmark/benchmark.h>
#include <fmt/format.h>

#include <boost/json.hpp>

#include "documents/documents.hpp"
#include "roles/publisher/channel.hpp"
#include "screen/encode.hpp"
#include "screen/message.hpp"
#include "wire/members.hpp"

namespace comove {
namespace {

/// Ten groups of equal size. 2,500 members make about 20 KB.
wire::Result large_result(std::int64_t members = 2500) {
  wire::Result result;
  result.set_view("default");
  result.set_version(1'800'000'000);
  for (int member = 0; member < members;) {
    std::vector<std::string> names(members / 10);
    for (std::string& name : names) name = fmt::format("S{:04}", member++);
    wire::Group& group = *result.add_groups();
    group.set_mean_correlation(0.63);
    wire::set_members(group, names);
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
  repeat(state, [result = large_result()] { return documents::result_body(result); });
}

/// What a publisher does between a result's arrival and its first write, but for events.
void take_in(benchmark::State& state) {
  const std::string sent = large_result(state.range(0)).SerializeAsString();
  publisher::Channel channel{1s};
  repeat(state, [&] {
    wire::Result result;
    result.ParseFromString(sent);
    result.set_version(count(channel.newest()) + 1);
    result.set_graph_pending(true);
    channel.add(result, {});
    return channel.newest();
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
BENCHMARK(take_in)->Arg(5000)->Arg(20'000);
BENCHMARK(decode_up_to_groups);
BENCHMARK(decode_whole);

}  // namespace
}  // namespace comove
