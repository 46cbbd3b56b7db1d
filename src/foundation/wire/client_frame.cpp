#include "wire/client_frame.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <array>
#include <cstdint>
#include <span>
#include <utility>

#include "base/error.hpp"
#include "wire/frame.hpp"
#include "wire/varints.hpp"

namespace comove::wire {
namespace {

using Format = google::protobuf::internal::WireFormatLite;
using Bytes = std::span<const std::uint8_t>;

/// The fields that lead to a batch's columns. Nothing else that a client sends is long.
constexpr std::array<int, 3> kPath{Message::kFeedFieldNumber, FeedMessage::kBatchFieldNumber,
                                   Batch::kQuotesFieldNumber};

// A number costs 1. The largest batch has 65,536 quotes of four numbers, and as many new symbols.
constexpr std::size_t kObjectCost = 4;
constexpr std::size_t kMaxCost = 600'000;
/// Bytes outside a batch could be anything, so there is room for about one short frame of them.
constexpr std::size_t kStrayByteCost = kMaxCost / kMaxHelloBytes;

/// `message` lies `depth` fields down the path. Returns false once `cost` is too high, or at
/// anything but a well-formed proto3 field.
bool add_cost(Bytes message, std::size_t depth, std::size_t& cost) {
  google::protobuf::io::CodedInputStream input(message.data(), static_cast<int>(message.size()));
  while (cost <= kMaxCost && std::cmp_less(input.CurrentPosition(), message.size())) {
    const std::uint32_t tag = input.ReadTag();
    const Format::WireType type = Format::GetTagWireType(tag);
    if (type != Format::WIRETYPE_LENGTH_DELIMITED) {
      if (type == Format::WIRETYPE_START_GROUP || !Format::SkipField(&input, tag)) return false;
      ++cost;
      continue;
    }
    int size = 0;
    if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) return false;
    const Bytes field = message.first(input.CurrentPosition()).last(size);
    cost += kObjectCost;
    if (depth == kPath.size()) {
      cost += count_varints({reinterpret_cast<const char*>(field.data()), field.size()});
    } else if (Format::GetTagFieldNumber(tag) == kPath[depth]) {
      if (!add_cost(field, depth + 1, cost)) return false;
    } else if (depth + 1 < kPath.size()) {
      cost += kStrayByteCost * field.size();
    }
  }
  return cost <= kMaxCost;
}

}  // namespace

void check_client_frame(std::string_view message) {
  const Bytes bytes{reinterpret_cast<const std::uint8_t*>(message.data()), message.size()};
  if (std::size_t cost = 0; bytes.size() > kMaxHelloBytes && !add_cost(bytes, 0, cost)) {
    throw Error(
        "a frame of {} bytes is not a Batch of at most 65,536 quotes and as many symbols; any "
        "other message has at most {} bytes",
        message.size(), kMaxHelloBytes);
  }
}

}  // namespace comove::wire
