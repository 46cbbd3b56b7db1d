#include "fuzz/support/scramble.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <array>
#include <string>
#include <vector>

namespace comove::fuzz {
namespace {

namespace io = google::protobuf::io;
using Format = google::protobuf::internal::WireFormatLite;

std::string varint(std::uint64_t value) {
  std::array<std::uint8_t, 10> bytes{};
  return {bytes.data(), io::CodedOutputStream::WriteVarint64ToArray(value, bytes.data())};
}

io::CodedInputStream reader_of(const std::string& bytes) {
  return io::CodedInputStream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                              static_cast<int>(bytes.size()));
}

/// Each with its tag. Empty if the bytes are not a message.
std::vector<std::string> split_fields(const std::string& bytes) {
  std::vector<std::string> fields;
  io::CodedInputStream reader = reader_of(bytes);
  for (int start = 0; start < std::ssize(bytes); start = reader.CurrentPosition()) {
    if (!Format::SkipField(&reader, reader.ReadTag())) return {};
    fields.push_back(bytes.substr(start, reader.CurrentPosition() - start));
  }
  return fields;
}

std::string scramble_bytes(Input& input, std::string bytes);

std::string scramble_field(Input& input, const std::string& field) {
  io::CodedInputStream reader = reader_of(field);
  const std::uint32_t tag = reader.ReadTag();
  std::uint64_t value = 0;
  reader.ReadVarint64(&value);
  switch (Format::GetTagWireType(tag)) {
    case Format::WIRETYPE_VARINT:
      return varint(tag) + varint(number_near(input, static_cast<std::int64_t>(value)));
    case Format::WIRETYPE_LENGTH_DELIMITED: {
      const std::string inner = scramble_bytes(input, field.substr(reader.CurrentPosition()));
      return varint(tag) + varint(inner.size()) + inner;
    }
    default:
      return field.substr(0, field.size() - 2) + input.ConsumeBytesAsString(2);
  }
}

std::string scramble_bytes(Input& input, std::string bytes) {
  std::vector<std::string> fields = split_fields(bytes);
  const auto action = input.ConsumeIntegralInRange(0, 15);
  if (fields.empty() || action == 15) {
    const auto at = input.ConsumeIntegralInRange<std::size_t>(0, bytes.size());
    const auto removed = input.ConsumeIntegralInRange<std::size_t>(0, 8);
    return bytes.replace(at, removed, input.ConsumeBool() ? "" : varint(number_near(input, 0)));
  }
  std::string& field = fields[input.ConsumeIntegralInRange<std::size_t>(0, fields.size() - 1)];
  if (action == 14) {
    field.clear();
  } else if (action == 13) {
    field += std::string(field);
  } else if (action == 12) {
    field += varint(Format::MakeTag(input.ConsumeIntegralInRange(1, 20), Format::WIRETYPE_VARINT));
    field += varint(number_near(input, 0));
  } else {
    field = scramble_field(input, field);
  }
  bytes.clear();
  for (const std::string& each : fields) bytes += each;
  return bytes;
}

}  // namespace

void scramble(Input& input, wire::Message& message) {
  const google::protobuf::LogSilencer silencer;
  wire::Message changed;
  if (changed.ParseFromString(scramble_bytes(input, message.SerializeAsString()))) {
    message = std::move(changed);
  }
}

}  // namespace comove::fuzz
