#include "roles/gateway/state/stored_seal.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstdint>

#include "base/error.hpp"
#include "comove/record.pb.h"

namespace comove {
namespace {

using Format = google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

CodedInputStream stream_of(std::string_view bytes) {
  return CodedInputStream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                          static_cast<int>(bytes.size()));
}

/// Empty if the record has no such message.
std::string_view part_of(std::string_view record, int field) {
  CodedInputStream input = stream_of(record);
  while (const std::uint32_t tag = input.ReadTag()) {
    if (tag != Format::MakeTag(field, Format::WIRETYPE_LENGTH_DELIMITED)) {
      invariant(Format::SkipField(&input, tag), "a stored record parses");
      continue;
    }
    int size = 0;
    invariant(input.ReadVarintSizeAsInt(&size) && input.Skip(size), "a stored record parses");
    return record.substr(input.CurrentPosition() - size, size);
  }
  return {};
}

/// 0 unless that field comes next. The library writes fields in the order of their numbers.
Version take_version(CodedInputStream& input, int field) {
  std::uint64_t value = 0;
  if (input.ExpectTag(Format::MakeTag(field, Format::WIRETYPE_VARINT))) input.ReadVarint64(&value);
  return to_version(static_cast<std::int64_t>(value));
}

}  // namespace

StoredSeal::StoredSeal(std::string_view payload)
    : step(part_of(payload, wire::Record::kSealFieldNumber)),
      trail(part_of(payload, wire::Record::kTrailFieldNumber)) {
  CodedInputStream input = stream_of(step);
  version = take_version(input, wire::Step::kVersionFieldNumber);
  previous = take_version(input, wire::Step::kPreviousFieldNumber);
}

}  // namespace comove
