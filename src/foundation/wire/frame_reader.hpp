#pragma once

#include <boost/core/noinit_adaptor.hpp>
#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "wire/frame.hpp"

namespace comove::wire {

/// Cuts a byte stream into messages. Its memory follows what has arrived, not what a header claims.
class FrameReader {
 public:
  explicit FrameReader(std::size_t max_frame_bytes) : max_frame_bytes_(max_frame_bytes) {}

  void set_max_frame_bytes(std::size_t bytes) { max_frame_bytes_ = bytes; }

  /// From now on each frame must pass check_client_frame() before it is parsed.
  void expect_client() { expects_client_ = true; }
  bool expects_client() const { return expects_client_; }

  /// Where the next bytes go. Valid until the next call of space(); next() leaves it alone.
  std::span<char> space();

  /// The first `bytes` of space() have been filled.
  void filled(std::size_t bytes) { end_ += bytes; }

  /// Whether a whole frame has arrived that next() has yet to take.
  bool has_frame() const;

  /// The next whole message, if there is one. Throws Error for a frame too long or malformed.
  std::optional<Message> next();

  /// The length of the last frame that next() took, with its header, or 0.
  std::size_t last_frame_bytes() const { return last_frame_bytes_; }

 private:
  /// Its pages are taken only as they are filled.
  using Buffer = std::vector<char, boost::noinit_adaptor<std::allocator<char>>>;

  std::size_t claimed_bytes() const;

  std::size_t max_frame_bytes_;
  bool expects_client_ = false;
  Buffer buffer_;
  std::size_t begin_ = 0;
  std::size_t end_ = 0;
  std::size_t last_frame_bytes_ = 0;
};

}  // namespace comove::wire
