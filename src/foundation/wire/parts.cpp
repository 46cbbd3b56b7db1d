#include "wire/parts.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstdint>

namespace comove::wire {

namespace {

/// A field with its tag, and its content if it is the wanted one.
struct Field {
  std::string_view whole;
  std::optional<std::string_view> part;
};

std::optional<Field> take_field(std::string_view& rest, int wanted) {
  using Format = google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(rest.data()),
                                               static_cast<int>(rest.size()));
  Field field;
  const std::uint32_t tag = input.ReadTag();
  if (tag == Format::MakeTag(wanted, Format::WIRETYPE_LENGTH_DELIMITED)) {
    int size = 0;
    if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) return std::nullopt;
    field.part = rest.substr(input.CurrentPosition() - size, size);
  } else if (tag == 0 || !Format::SkipField(&input, tag)) {
    return std::nullopt;
  }
  field.whole = rest.substr(0, input.CurrentPosition());
  rest.remove_prefix(field.whole.size());
  return field;
}

}  // namespace

std::optional<std::string_view> take_part(std::string_view& rest, int field) {
  while (const std::optional<Field> next = take_field(rest, field)) {
    if (next->part) return next->part;
  }
  return std::nullopt;
}

std::string filter_parts(std::string_view message, int field,
                         const std::function<bool(std::string_view)>& keeps) {
  std::string kept;
  while (const std::optional<Field> next = take_field(message, field)) {
    if (!next->part || keeps(*next->part)) kept += next->whole;
  }
  return kept += message;
}

}  // namespace comove::wire
