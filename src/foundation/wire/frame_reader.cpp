#include "wire/frame_reader.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "base/error.hpp"
#include "wire/client_frame.hpp"

namespace comove::wire {
namespace {

constexpr std::size_t kMinBufferBytes = 4 << 10;
// A buffer that reads keep filling grows to this, and one that a long frame stretched returns to
// it.
constexpr std::size_t kBusyBufferBytes = 256 << 10;

}  // namespace

std::span<char> FrameReader::space() {
  const bool was_full = end_ == buffer_.size();
  if (begin_ > 0) {
    std::copy(buffer_.data() + begin_, buffer_.data() + end_, buffer_.data());
    end_ -= begin_;
    begin_ = 0;
  }
  if (end_ == buffer_.size() || (was_full && buffer_.size() < kBusyBufferBytes)) {
    buffer_.resize(std::max(kMinBufferBytes, 2 * buffer_.size()));
  } else if (end_ == 0 && buffer_.size() > 16 * kBusyBufferBytes) {
    buffer_ = std::vector<char>(kBusyBufferBytes);
  }
  return std::span(buffer_).subspan(end_);
}

std::optional<Message> FrameReader::next() {
  if (end_ - begin_ < kFrameHeaderBytes) return std::nullopt;
  std::uint32_t size = 0;
  const auto* body = google::protobuf::io::CodedInputStream::ReadLittleEndian32FromArray(
      reinterpret_cast<const std::uint8_t*>(&buffer_[begin_]), &size);
  if (size > max_frame_bytes_) {
    throw Error("a frame of {} bytes is over this connection's limit of {}", size,
                max_frame_bytes_);
  }
  if (end_ - begin_ < kFrameHeaderBytes + size) return std::nullopt;
  last_frame_bytes_ = kFrameHeaderBytes + size;
  begin_ += last_frame_bytes_;
  if (expects_client_) check_client_frame({reinterpret_cast<const char*>(body), size});
  std::optional<Message> message(std::in_place);
  if (!message->ParseFromArray(body, static_cast<int>(size))) {
    throw Error("a frame of {} bytes is not a comove message", size);
  }
  return message;
}

}  // namespace comove::wire
