#include "wire/frame_reader.hpp"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>

#include "base/error.hpp"
#include "wire/client_frame.hpp"
#include "wire/long_columns.hpp"

namespace comove::wire {
namespace {

constexpr std::size_t kMinBufferBytes = 4 << 10;
// A buffer that reads keep filling grows to this, and one that a long frame stretched returns to
// it.
constexpr std::size_t kBusyBufferBytes = 256 << 10;
constexpr std::size_t kLongFrameBytes = 4 << 20;

}  // namespace

std::span<char> FrameReader::space() {
  const bool was_full = end_ == buffer_.size();
  if (begin_ > 0) {
    std::copy(buffer_.data() + begin_, buffer_.data() + end_, buffer_.data());
    end_ -= begin_;
    begin_ = 0;
  }
  if (end_ == buffer_.size() || (was_full && buffer_.size() < kBusyBufferBytes)) {
    std::size_t size = std::max(kMinBufferBytes, 2 * buffer_.size());
    // A frame that has proved long gets all its room at once, and is not copied again.
    if (end_ >= kLongFrameBytes) {
      size = std::max(size, kFrameHeaderBytes + std::min(claimed_bytes(), max_frame_bytes_));
    }
    Buffer larger(size);
    std::copy_n(buffer_.data(), end_, larger.data());
    buffer_ = std::move(larger);
  } else if (end_ == 0 && buffer_.size() > kLongFrameBytes) {
    buffer_ = Buffer(kBusyBufferBytes);
  }
  return std::span(buffer_).subspan(end_);
}

/// The length of the next frame's body. Its header has arrived.
std::size_t FrameReader::claimed_bytes() const {
  std::uint32_t size = 0;
  google::protobuf::io::CodedInputStream::ReadLittleEndian32FromArray(
      reinterpret_cast<const std::uint8_t*>(&buffer_[begin_]), &size);
  return size;
}

bool FrameReader::has_frame() const {
  const std::size_t bytes = end_ - begin_;
  return bytes >= kFrameHeaderBytes && bytes - kFrameHeaderBytes >= claimed_bytes();
}

std::optional<Message> FrameReader::next() {
  if (end_ - begin_ < kFrameHeaderBytes) return std::nullopt;
  const std::size_t size = claimed_bytes();
  const char* const body = buffer_.data() + begin_ + kFrameHeaderBytes;
  if (size > max_frame_bytes_) {
    throw Error("a frame of {} bytes is over this connection's limit of {}", size,
                max_frame_bytes_);
  }
  if (end_ - begin_ < kFrameHeaderBytes + size) return std::nullopt;
  last_frame_bytes_ = kFrameHeaderBytes + size;
  begin_ += last_frame_bytes_;
  if (expects_client_) check_client_frame({body, size});
  std::optional<Message> message(std::in_place);
  if (!parse({body, size}, *message)) {
    throw Error("a frame of {} bytes is not a comove message", size);
  }
  return message;
}

}  // namespace comove::wire
