#pragma once

#include <boost/asio/any_io_executor.hpp>
#include <boost/asio/ssl.hpp>
#include <cstddef>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace comove {

/// TLS between buffers, with no socket. Asio's own asynchronous stream moves one record of 16 KiB
/// for each system call and turn of the loop, so a busy node could not write as fast as it read.
///
/// OpenSSL's state is made at its first use, so a caller that waits for its key exchange costs the
/// loop little time and no more memory than its hello.
class TlsCodec {
 public:
  using Status = boost::system::error_code;

  TlsCodec(const boost::asio::any_io_executor& executor, boost::asio::ssl::context& context)
      : context_(context), wire_{executor} {}
  TlsCodec(const TlsCodec&) = delete;
  TlsCodec& operator=(const TlsCodec&) = delete;

  /// Makes this the side that dials, and that checks the other's certificate for `host`.
  void call(const std::string& host, bool is_node);

  /// Whether the unread bytes are a hello that says it is a node's. Nothing proves that, so it may
  /// only decide who is greeted first.
  bool is_called_by_node() const;
  static bool is_clients_hello(std::string_view bytes);
  /// Whether the costly part of answering a call is done.
  bool has_exchanged_keys();

  /// Where to put bytes from the peer, once decrypt() has used up the last.
  std::span<char> space();
  void filled(std::size_t bytes) { wire_.unread = {input_.data(), bytes}; }

  /// These go as far as the bytes received allow. Their `status` is then would_block.
  void shake_hands(Status& status);
  std::size_t decrypt(std::span<char> into, Status& status);

  /// Makes room in output() for about so many bytes, which then need not be copied as it grows.
  void reserve(std::size_t bytes);

  /// Takes some of `buffers`, and returns how many bytes that was.
  std::size_t encrypt(std::span<const boost::asio::const_buffer> buffers, Status& status);

  /// The bytes for the peer that the calls above have made. The caller empties it.
  std::string& output() { return wire_.output; }

 private:
  /// What Asio's stream takes for its socket.
  struct Wire {
    using executor_type = boost::asio::any_io_executor;  // NOLINT(readability-identifier-naming)
    using lowest_layer_type = Wire;                      // NOLINT(readability-identifier-naming)

    Wire& lowest_layer() { return *this; }
    executor_type get_executor() const { return executor; }
    std::size_t read_some(boost::asio::mutable_buffer into, Status& status);
    std::size_t write_some(boost::asio::const_buffer from, Status& status);

    executor_type executor;
    boost::asio::const_buffer unread;
    std::string output;
  };

  using Stream = boost::asio::ssl::stream<Wire&>;

  Stream& stream();

  boost::asio::ssl::context& context_;
  Wire wire_;
  std::optional<Stream> stream_;
  boost::asio::ssl::stream_base::handshake_type side_ = boost::asio::ssl::stream_base::server;
  std::vector<char> input_;
};

}  // namespace comove
