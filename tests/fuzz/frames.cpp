// A byte stream gives the same messages however it is cut into reads, and long columns are read as
// the library reads them.

#include <google/protobuf/stubs/logging.h>

#include <algorithm>
#include <utility>

#include "fuzz/support/input.hpp"
#include "wire/frame_reader.hpp"
#include "wire/long_columns.hpp"
#include "wire/varints.hpp"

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

/// A batch in which `bytes` are one of the columns.
std::string as_column(int column, std::string bytes) {
  for (const int field : std::initializer_list<int>{column, wire::Batch::kQuotesFieldNumber,
                                                    wire::FeedMessage::kBatchFieldNumber,
                                                    wire::Message::kFeedFieldNumber}) {
    wire::append_field(field, std::exchange(bytes, {}), bytes);
  }
  return bytes;
}

void compare_with_library(const std::string& bytes) {
  wire::Message ours;
  wire::Message theirs;
  const bool is_sound = theirs.ParseFromString(bytes);
  invariant(wire::parse(bytes, ours) == is_sound, "we refuse what the library does");
  invariant(!is_sound || ours.SerializeAsString() == theirs.SerializeAsString(),
            "we read what the library does");
}

}  // namespace

void run(Input& input) {
  const google::protobuf::LogSilencer silencer;
  const auto bytes_per_read = input.ConsumeIntegralInRange<std::size_t>(1, 256);
  const int column = input.ConsumeIntegralInRange(1, 4);
  const std::string bytes = input.ConsumeRemainingBytesAsString();
  invariant(read_all(bytes, bytes_per_read) == read_all(bytes, bytes.size()),
            "messages do not depend on how their bytes arrive");
  compare_with_library(as_column(column, bytes));
}

}  // namespace comove::fuzz
