// A byte stream gives the same messages however it is cut into reads.

#include <google/protobuf/stubs/logging.h>

#include <algorithm>

#include "fuzz/support/input.hpp"
#include "wire/frame_reader.hpp"

namespace comove::fuzz {
namespace {

std::vector<std::string> read_all(std::string_view bytes, std::size_t bytes_per_read) {
  std::vector<std::string> outcome;
  wire::FrameReader reader(wire::kMaxHelloBytes);
  try {
    while (!bytes.empty()) {
      const std::span<char> space = reader.space();
      const std::size_t size = bytes.copy(space.data(), std::min(space.size(), bytes_per_read));
      bytes.remove_prefix(size);
      reader.filled(size);
      while (const auto message = reader.next()) outcome.push_back(*wire::encode(*message));
    }
  } catch (const Error& error) {
    outcome.emplace_back(error.what());
  }
  return outcome;
}

}  // namespace

void run(Input& input) {
  const google::protobuf::LogSilencer silencer;
  const auto bytes_per_read = input.ConsumeIntegralInRange<std::size_t>(1, 256);
  const std::string bytes = input.ConsumeRemainingBytesAsString();
  invariant(read_all(bytes, bytes_per_read) == read_all(bytes, bytes.size()),
            "messages do not depend on how their bytes arrive");
}

}  // namespace comove::fuzz
