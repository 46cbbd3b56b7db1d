#include "roles/gateway/lists/stored_batch.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <array>

#include "base/error.hpp"

namespace comove {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

/// Only a field of the right type counts, as with the generated parser.
struct Field {
  bool is(int field, WireFormatLite::WireType type) const {
    return tag == WireFormatLite::MakeTag(field, type);
  }
  bool is_number(int field) const { return is(field, WireFormatLite::WIRETYPE_VARINT); }
  bool is_bytes(int field) const { return is(field, WireFormatLite::WIRETYPE_LENGTH_DELIMITED); }
  std::int64_t as_signed() const { return static_cast<std::int64_t>(number); }

  std::uint32_t tag = 0;
  std::uint64_t number = 0;
  std::uint32_t word = 0;
  std::string_view bytes;
};

bool read_value(CodedInputStream& input, std::string_view message, Field& field) {
  switch (WireFormatLite::GetTagWireType(field.tag)) {
    case WireFormatLite::WIRETYPE_VARINT:
      return input.ReadVarint64(&field.number);
    case WireFormatLite::WIRETYPE_FIXED32:
      return input.ReadLittleEndian32(&field.word);
    case WireFormatLite::WIRETYPE_LENGTH_DELIMITED: {
      int size = 0;
      if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) return false;
      field.bytes = message.substr(input.CurrentPosition() - size, size);
      return true;
    }
    default:
      return WireFormatLite::SkipField(&input, field.tag);
  }
}

void for_each_field(std::string_view message, const auto& visit) {
  CodedInputStream input(reinterpret_cast<const std::uint8_t*>(message.data()),
                         static_cast<int>(message.size()));
  for (Field field; (field.tag = input.ReadTag()) != 0; visit(field)) {
    if (!read_value(input, message, field)) throw Error("a message about list views is malformed");
  }
}

StoredBatch::Result read_result(std::string_view serialized) {
  using wire::ListResult;
  StoredBatch::Result result{.bytes = serialized};
  for_each_field(serialized, [&](const Field& field) {
    if (field.is_bytes(ListResult::kViewFieldNumber)) result.view = field.bytes;
    if (field.is_number(ListResult::kDefinitionFieldNumber)) result.definition = field.number;
    if (field.is_number(ListResult::kVersionFieldNumber)) result.version = field.as_signed();
    if (field.is_number(ListResult::kFollowsFieldNumber)) result.follows = field.as_signed();
    if (field.is_number(ListResult::kNextGroupIdFieldNumber)) result.next_group_id = field.number;
    if (field.is_bytes(ListResult::kEditFieldNumber)) result.is_edit = !field.bytes.empty();
    if (field.is(ListResult::kCheckFieldNumber, WireFormatLite::WIRETYPE_FIXED32)) {
      result.check = field.word;
    }
  });
  return result;
}

}  // namespace

StoredBatch::StoredBatch(std::string_view serialized) {
  using wire::ListBatch;
  for_each_field(serialized, [this](const Field& field) {
    if (field.is_bytes(ListBatch::kResultsFieldNumber)) results.push_back(read_result(field.bytes));
    if (field.is_number(ListBatch::kDecidedAtNsFieldNumber)) decided_at_ns = field.as_signed();
  });
}

ProposedBatch::ProposedBatch(std::string_view serialized) {
  for_each_field(serialized, [this](const Field& field) {
    if (field.is_bytes(wire::ListMessage::kProposedFieldNumber)) batch.emplace(field.bytes);
    if (field.is_bytes(wire::ListMessage::kJudgeFieldNumber)) judge = field.bytes;
  });
}

void append_batch_of(const wire::ListResult& result, std::string& to) {
  const std::size_t size = result.ByteSizeLong();
  const std::size_t start = to.size();
  to.resize(start + 1 + WireFormatLite::LengthDelimitedSize(size));
  auto* at = reinterpret_cast<std::uint8_t*>(&to[start]);
  at = WireFormatLite::WriteTagToArray(wire::ListBatch::kResultsFieldNumber,
                                       WireFormatLite::WIRETYPE_LENGTH_DELIMITED, at);
  result.SerializeWithCachedSizesToArray(CodedOutputStream::WriteVarint32ToArray(size, at));
}

void StoredBatch::Result::append_message(std::string& to) const {
  std::array<std::uint8_t, 12> head{};
  std::uint8_t* end = head.data();
  const auto open = [&](int field, std::size_t size) {
    end = WireFormatLite::WriteTagToArray(field, WireFormatLite::WIRETYPE_LENGTH_DELIMITED, end);
    end = CodedOutputStream::WriteVarint32ToArray(size, end);
  };
  open(wire::ListMessage::kCommittedFieldNumber,
       1 + WireFormatLite::LengthDelimitedSize(bytes.size()));
  open(wire::ListBatch::kResultsFieldNumber, bytes.size());
  to.append(reinterpret_cast<const char*>(head.data()), end - head.data()).append(bytes);
}

}  // namespace comove
