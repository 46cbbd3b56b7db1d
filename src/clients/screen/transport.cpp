#include "screen/transport.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <boost/asio/ssl/error.hpp>

#include "base/error.hpp"
#include "system/verify_node.hpp"

namespace comove::screen {
namespace {

namespace asio = boost::asio;

/// A thread writes to its connections in turn, so they share these, which then stay in its cache.
thread_local std::string plain_text;
thread_local std::string cipher_text;

Transport::Status last_error() { return {errno, boost::system::system_category()}; }

}  // namespace

/// OpenSSL, reading from the transport's socket and writing to the thread's `cipher_text`.
class Transport::Tls {
 public:
  Tls(Transport& transport, asio::ssl::context& context)
      : transport_(&transport), ssl_(SSL_new(context.native_handle())) {
    BIO* const wire = BIO_new(method());
    invariant(ssl_ != nullptr && wire != nullptr, "there is memory for a connection");
    BIO_set_data(wire, this);
    SSL_set_bio(ssl_, wire, wire);
    SSL_set_mode(ssl_, SSL_MODE_RELEASE_BUFFERS);
    SSL_set_read_ahead(ssl_, 1);
    SSL_set_accept_state(ssl_);
  }
  Tls(Tls&&) = delete;
  ~Tls() { SSL_free(ssl_); }

  void call(const std::string& host) {
    verify_ = verify_node(host);
    SSL_set_connect_state(ssl_);
    SSL_set_verify(ssl_, SSL_get_verify_mode(ssl_), [](int chain_holds, X509_STORE_CTX* store) {
      const auto* ssl = static_cast<SSL*>(
          X509_STORE_CTX_get_ex_data(store, SSL_get_ex_data_X509_STORE_CTX_idx()));
      asio::ssl::verify_context context{store};
      return of(SSL_get_rbio(ssl)).verify_(chain_holds != 0, context) ? 1 : 0;
    });
  }

  void move_to(Transport& transport) { transport_ = &transport; }

  Progress shake_hands() { return conclude(SSL_do_handshake(ssl_)); }

  Progress read(asio::mutable_buffer into) {
    std::size_t bytes = 0;
    Progress progress = conclude(SSL_read_ex(ssl_, into.data(), into.size(), &bytes));
    progress.bytes = bytes;
    return progress;
  }

  Progress write(std::string_view bytes) {
    std::size_t written = 0;
    return conclude(SSL_write_ex(ssl_, bytes.data(), bytes.size(), &written));
  }

 private:
  static Tls& of(BIO* wire) { return *static_cast<Tls*>(BIO_get_data(wire)); }

  static const BIO_METHOD* method() {
    static BIO_METHOD* const made = [] {
      BIO_METHOD* const method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "comove");
      BIO_meth_set_write(method, [](BIO*, const char* bytes, int size) {
        cipher_text.append(bytes, size);
        return size;
      });
      BIO_meth_set_read(method, [](BIO* wire, char* bytes, int size) {
        Tls& tls = of(wire);
        tls.received_ = tls.transport_->receive(asio::buffer(bytes, size));
        BIO_clear_retry_flags(wire);
        if (tls.received_.wait) BIO_set_retry_read(wire);
        return tls.received_.bytes > 0 ? static_cast<int>(tls.received_.bytes) : -1;
      });
      BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) {  // NOLINT(google-runtime-int)
        return command == BIO_CTRL_FLUSH ? 1L : 0L;
      });
      return method;
    }();
    return made;
  }

  /// Sends what a call of OpenSSL has written, and says how that call went.
  Progress conclude(int returned) {
    const Progress sent = cipher_text.empty() ? Progress{} : transport_->send(cipher_text);
    cipher_text.clear();
    if (returned > 0) return {sent.status};
    const int kind = SSL_get_error(ssl_, returned);
    const auto code = static_cast<int>(ERR_get_error());
    ERR_clear_error();
    if (kind == SSL_ERROR_WANT_READ) return sent.status ? sent : received_;
    if (received_.status) return received_;
    return {code != 0 ? Status{code, asio::error::get_ssl_category()} : asio::error::eof};
  }

  Transport* transport_;
  SSL* ssl_;
  /// How the last read of the socket went.
  Progress received_;
  std::function<bool(bool, asio::ssl::verify_context&)> verify_;
};

boost::beast::websocket::permessage_deflate deflate_options() {
  boost::beast::websocket::permessage_deflate options;
  options.server_enable = options.client_enable = true;
  options.server_no_context_takeover = options.client_no_context_takeover = true;
  // Beast writes only probes, and would take 256 KB for each connection to compress them.
  options.msg_size_threshold = SIZE_MAX;
  return options;
}

Transport::Transport(Socket socket, asio::ssl::context* context)
    : socket_(std::move(socket)),
      tls_(context != nullptr ? std::make_shared<Tls>(*this, *context) : nullptr) {}

Transport::~Transport() = default;

void Transport::call(const std::string& host) {
  if (tls_) tls_->call(host);
}

void Transport::adopt(Session session) {
  tls_ = std::move(session);
  if (tls_) tls_->move_to(*this);
}

void Transport::close() {
  Status ignored;
  socket_.close(ignored);  // NOLINT(bugprone-unused-return-value)
}

Transport::Status Transport::write(std::string front, std::shared_ptr<const std::string> back) {
  invariant(is_flushed(), "messages are written one at a time");
  front_ = std::move(front);
  back_ = std::move(back);
  return flush().status;
}

Transport::Progress Transport::shake_hands() {
  if (!tls_) return {};
  if (const Progress flushed = flush(); flushed.status || flushed.wait) return flushed;
  ERR_clear_error();
  const Progress progress = tls_->shake_hands();
  return progress.status || is_flushed() ? progress : Progress{.wait = Socket::wait_write};
}

Transport::Progress Transport::read(asio::mutable_buffer into) {
  if (into.size() == 0) return {};
  return tls_ ? tls_->read(into) : receive(into);
}

Transport::Progress Transport::flush() {
  Status status;
  if (!unsent_.empty()) status = send(std::exchange(unsent_, {})).status;
  while (!status && unsent_.empty() && !front_.empty()) {
    const std::string_view back = back_ ? *back_ : std::string_view{};
    plain_text.assign(front_, std::min(taken_, front_.size()), kMaxSend);
    plain_text +=
        back.substr(std::max(taken_, front_.size()) - front_.size(), kMaxSend - plain_text.size());
    taken_ += plain_text.size();
    status = (tls_ ? tls_->write(plain_text) : send(plain_text)).status;
    if (taken_ == front_.size() + back.size()) {
      std::string{}.swap(front_);
      back_.reset();
      taken_ = 0;
    }
  }
  return status || is_flushed() ? Progress{status} : Progress{.wait = Socket::wait_write};
}

Transport::Progress Transport::receive(asio::mutable_buffer into) {
  if (is_exhausted_) return {.wait = Socket::wait_read};
  const ssize_t bytes = ::recv(socket_.native_handle(), into.data(), into.size(), MSG_DONTWAIT);
  is_exhausted_ = std::cmp_less(bytes, into.size());
  if (bytes > 0) {
    received_bytes_ += bytes;
    return {.bytes = static_cast<std::size_t>(bytes)};
  }
  if (bytes == 0) return {asio::error::eof};
  return errno == EAGAIN ? Progress{.wait = Socket::wait_read} : Progress{last_error()};
}

Transport::Progress Transport::send(std::string_view bytes) {
  if (std::exchange(omits_byte_, false)) bytes.remove_prefix(1);
  if (unsent_.empty()) {
    const ssize_t sent =
        ::send(socket_.native_handle(), bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
    if (sent < 0 && errno != EAGAIN) return {last_error()};
    bytes.remove_prefix(std::max<ssize_t>(sent, 0));
  }
  unsent_ += bytes;
  return {};
}

}  // namespace comove::screen
