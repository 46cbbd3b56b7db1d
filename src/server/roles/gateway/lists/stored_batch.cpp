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

/// Calls `visit(field, number, bytes)` for each field of a message. One of the last two is set.
void for_each_field(std::string_view message, const auto& visit) {
  CodedInputStream input(reinterpret_cast<const std::uint8_t*>(message.data()),
                         static_cast<int>(message.size()));
  while (const std::uint32_t tag = input.ReadTag()) {
    const WireFormatLite::WireType type = WireFormatLite::GetTagWireType(tag);
    std::uint64_t number = 0;
    std::uint32_t word = 0;
    const bool is_sound = type == WireFormatLite::WIRETYPE_FIXED32 ? input.ReadLittleEndian32(&word)
                          : type == WireFormatLite::WIRETYPE_FIXED64
                              ? input.ReadLittleEndian64(&number)
                              : input.ReadVarint64(&number);
    const std::size_t size = type == WireFormatLite::WIRETYPE_LENGTH_DELIMITED ? number : 0;
    const std::string_view bytes = message.substr(input.CurrentPosition(), size);
    if (!is_sound || bytes.size() != size || !input.Skip(static_cast<int>(size))) {
      throw Error("only messages about list views are expected here");
    }
    visit(WireFormatLite::GetTagFieldNumber(tag), number | word, bytes);
  }
}

StoredBatch::Result read_result(std::string_view serialized) {
  using wire::ListResult;
  StoredBatch::Result result{.bytes = serialized};
  for_each_field(serialized, [&](int field, std::uint64_t number, std::string_view bytes) {
    if (field == ListResult::kViewFieldNumber) result.view = bytes;
    if (field == ListResult::kDefinitionFieldNumber) result.definition = number;
    if (field == ListResult::kVersionFieldNumber)
      result.version = static_cast<std::int64_t>(number);
    if (field == ListResult::kFollowsFieldNumber)
      result.follows = static_cast<std::int64_t>(number);
    if (field == ListResult::kNextGroupIdFieldNumber) result.next_group_id = number;
    if (field == ListResult::kCheckFieldNumber) result.check = number;
    if (field == ListResult::kEditFieldNumber) result.is_edit = !bytes.empty();
  });
  return result;
}

}  // namespace

StoredBatch::StoredBatch(std::string_view serialized) {
  for_each_field(serialized, [this](int field, std::uint64_t number, std::string_view bytes) {
    if (field == wire::ListBatch::kResultsFieldNumber) results.push_back(read_result(bytes));
    if (field == wire::ListBatch::kDecidedAtNsFieldNumber) {
      decided_at_ns = static_cast<std::int64_t>(number);
    }
  });
}

ProposedBatch::ProposedBatch(std::string_view serialized) {
  for_each_field(serialized, [this](int field, std::uint64_t /*number*/, std::string_view bytes) {
    if (field == wire::ListMessage::kProposedFieldNumber) batch.emplace(bytes);
    if (field == wire::ListMessage::kJudgeFieldNumber) judge = bytes;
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
