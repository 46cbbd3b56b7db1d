#include "roles/gateway/state/stored_seal.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstdint>

#include "comove/record.pb.h"
#include "wire/parts.hpp"

namespace comove {
namespace {

using Format = google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

/// 0 unless that field comes next. The library writes fields in the order of their numbers.
Version take_version(CodedInputStream& input, int field) {
  std::uint64_t value = 0;
  if (input.ExpectTag(Format::MakeTag(field, Format::WIRETYPE_VARINT))) input.ReadVarint64(&value);
  return to_version(static_cast<std::int64_t>(value));
}

}  // namespace

StoredSeal::StoredSeal(std::string_view payload)
    : step(wire::part_of(payload, wire::Record::kSealFieldNumber)),
      trail(wire::part_of(payload, wire::Record::kTrailFieldNumber)) {
  CodedInputStream input(reinterpret_cast<const std::uint8_t*>(step.data()),
                         static_cast<int>(step.size()));
  version = take_version(input, wire::Step::kVersionFieldNumber);
  previous = take_version(input, wire::Step::kPreviousFieldNumber);
}

}  // namespace comove
