#include "system/tls_codec.hpp"

#include <algorithm>
#include <string_view>

#include "system/verify_node.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;

/// The buffer for input doubles between these sizes while reads keep filling it.
constexpr std::size_t kMinInputBytes = 4 << 10;
constexpr std::size_t kMaxInputBytes = 256 << 10;
/// A list of one ALPN protocol, which nodes offer and nobody selects.
constexpr std::string_view kNodeProtocol = "\013comove-node";

}  // namespace

TlsCodec::Stream& TlsCodec::stream() {
  return stream_ ? *stream_ : stream_.emplace(wire_, context_);
}

void TlsCodec::call(const std::string& host, bool is_node) {
  side_ = asio::ssl::stream_base::client;
  stream().set_verify_callback(verify_node(host));
  if (!is_node) return;
  const std::vector<unsigned char> protocols(kNodeProtocol.begin(), kNodeProtocol.end());
  SSL_set_alpn_protos(stream().native_handle(), protocols.data(), protocols.size());
}

bool TlsCodec::is_called_by_node() const {
  const asio::const_buffer& unread = wire_.unread;
  return !is_clients_hello({static_cast<const char*>(unread.data()), unread.size()});
}

bool TlsCodec::is_clients_hello(std::string_view bytes) {
  return bytes.find(kNodeProtocol) == std::string_view::npos;
}

bool TlsCodec::has_exchanged_keys() {
  char first = 0;
  return stream_ && SSL_get_finished(stream_->native_handle(), &first, sizeof first) > 0;
}

std::span<char> TlsCodec::space() {
  const bool was_full = wire_.unread.data() == input_.data() + input_.size();
  if (was_full) input_.resize(std::clamp(2 * input_.size(), kMinInputBytes, kMaxInputBytes));
  return input_;
}

void TlsCodec::shake_hands(Status& status) {
  stream().handshake(side_, status);  // NOLINT(bugprone-unused-return-value)
}

std::size_t TlsCodec::decrypt(std::span<char> into, Status& status) {
  return stream().read_some(asio::buffer(into.data(), into.size()), status);
}

void TlsCodec::reserve(std::size_t bytes) {
  constexpr std::size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
  if (bytes > kRecordBytes) wire_.output.reserve(wire_.output.size() + bytes + kRecordBytes);
}

std::size_t TlsCodec::encrypt(std::span<const asio::const_buffer> buffers, Status& status) {
  return stream().write_some(buffers, status);
}

std::size_t TlsCodec::Wire::read_some(asio::mutable_buffer into, Status& status) {
  const std::size_t bytes = asio::buffer_copy(into, unread);
  unread += bytes;
  status = bytes == 0 ? asio::error::would_block : Status{};
  return bytes;
}

std::size_t TlsCodec::Wire::write_some(asio::const_buffer from, Status& status) {
  output.append(static_cast<const char*>(from.data()), from.size());
  status = {};
  return from.size();
}

}  // namespace comove
