#include "wire/frame.hpp"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <cstring>

#include "base/error.hpp"

namespace comove::wire {

using Output = google::protobuf::io::CodedOutputStream;
using WireFormat = google::protobuf::internal::WireFormatLite;

Frame encode(const Message& message) {
  const std::size_t size = message.ByteSizeLong();
  invariant(size <= kMaxFrameBytes, "a message fits a frame");
  auto frame = std::make_shared<std::string>(kFrameHeaderBytes + size, '\0');
  auto* body = Output::WriteLittleEndian32ToArray(static_cast<std::uint32_t>(size),
                                                  reinterpret_cast<std::uint8_t*>(frame->data()));
  message.SerializeWithCachedSizesToArray(body);
  return frame;
}

Frame encode_archive(int field, std::string_view encoded) {
  const auto field_size = [](int number, std::size_t size) {
    return WireFormat::TagSize(number, WireFormat::TYPE_BYTES) +
           WireFormat::LengthDelimitedSize(size);
  };
  const std::size_t archive = field_size(field, encoded.size());
  const std::size_t size = field_size(Message::kArchiveFieldNumber, archive);
  auto frame = std::make_shared<std::string>(kFrameHeaderBytes + size, '\0');
  auto* out = reinterpret_cast<std::uint8_t*>(frame->data());
  out = Output::WriteLittleEndian32ToArray(size, out);
  for (const auto& [number, length] :
       {std::pair<int, std::size_t>{Message::kArchiveFieldNumber, archive},
        {field, encoded.size()}}) {
    out = WireFormat::WriteTagToArray(number, WireFormat::WIRETYPE_LENGTH_DELIMITED, out);
    out = Output::WriteVarint32ToArray(length, out);
  }
  std::memcpy(out, encoded.data(), encoded.size());
  return frame;
}

std::optional<std::string_view> find_field(std::string_view encoded, int field) {
  google::protobuf::io::CodedInputStream in{reinterpret_cast<const std::uint8_t*>(encoded.data()),
                                            static_cast<int>(encoded.size())};
  const std::uint32_t wanted = WireFormat::MakeTag(field, WireFormat::WIRETYPE_LENGTH_DELIMITED);
  while (const std::uint32_t tag = in.ReadTag()) {
    if (std::uint32_t size = 0; tag == wanted && in.ReadVarint32(&size)) {
      return encoded.substr(in.CurrentPosition(), size);
    }
    if (!WireFormat::SkipField(&in, tag)) break;
  }
  return std::nullopt;
}

Message refusal(std::string reason) {
  Message message;
  message.mutable_refusal()->set_reason(std::move(reason));
  return message;
}

}  // namespace comove::wire
