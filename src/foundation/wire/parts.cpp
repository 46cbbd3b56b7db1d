#include "wire/parts.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstdint>

namespace comove::wire {

std::optional<std::string_view> take_part(std::string_view& rest, int field) {
  using Format = google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(rest.data()),
                                               static_cast<int>(rest.size()));
  while (const std::uint32_t tag = input.ReadTag()) {
    if (tag != Format::MakeTag(field, Format::WIRETYPE_LENGTH_DELIMITED)) {
      if (Format::SkipField(&input, tag)) continue;
      break;
    }
    int size = 0;
    if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) break;
    const std::string_view part = rest.substr(input.CurrentPosition() - size, size);
    rest.remove_prefix(input.CurrentPosition());
    return part;
  }
  return std::nullopt;
}

}  // namespace comove::wire
