#include "wire/frame.hpp"

#include <google/protobuf/io/coded_stream.h>

#include "base/error.hpp"

namespace comove::wire {

Frame encode(const Message& message) {
  const std::size_t size = message.ByteSizeLong();
  invariant(size <= kMaxFrameBytes, "a message fits a frame");
  auto frame = std::make_shared<std::string>(kFrameHeaderBytes + size, '\0');
  auto* body = google::protobuf::io::CodedOutputStream::WriteLittleEndian32ToArray(
      static_cast<std::uint32_t>(size), reinterpret_cast<std::uint8_t*>(frame->data()));
  message.SerializeWithCachedSizesToArray(body);
  return frame;
}

Message refusal(std::string reason) {
  Message message;
  message.mutable_refusal()->set_reason(std::move(reason));
  return message;
}

}  // namespace comove::wire
