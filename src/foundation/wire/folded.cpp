#include "wire/folded.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstdint>
#include <string>
#include <utility>

namespace comove::wire {
namespace {

using Format = google::protobuf::internal::WireFormatLite;

/// The library keeps them for every message, but generates an accessor only for proto2.
struct Unknown : google::protobuf::MessageLite {
  static std::string& fields_of(Result& result) {
    return *(result.*&Unknown::_internal_metadata_).mutable_unknown_fields<std::string>();
  }
};

bool is_folded(int field) {
  return field == Result::kGroupsFieldNumber || field == Result::kLapsedFieldNumber ||
         field == Result::kWatchedFieldNumber || field == Result::kEventsFieldNumber;
}

}  // namespace

void fold(Result& result) {
  Result named;
  named.mutable_groups()->Swap(result.mutable_groups());
  named.mutable_lapsed()->Swap(result.mutable_lapsed());
  named.mutable_watched()->Swap(result.mutable_watched());
  named.mutable_events()->Swap(result.mutable_events());
  named.AppendToString(&Unknown::fields_of(result));
}

bool unfold(Result& result) {
  return result.MergeFromString(std::exchange(Unknown::fields_of(result), {}));
}

bool parse_folded(std::string_view bytes, Result& result) {
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  std::string named;
  std::string rest;
  while (std::cmp_less(input.CurrentPosition(), bytes.size())) {
    const std::size_t start = input.CurrentPosition();
    const std::uint32_t tag = input.ReadTag();
    if (!Format::SkipField(&input, tag)) return false;
    (is_folded(Format::GetTagFieldNumber(tag)) ? named : rest) +=
        bytes.substr(start, input.CurrentPosition() - start);
  }
  if (!result.ParseFromString(rest)) return false;
  Unknown::fields_of(result) += named;
  return true;
}

}  // namespace comove::wire
