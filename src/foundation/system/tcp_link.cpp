#include "system/tcp_link.hpp"

#include <netinet/tcp.h>

#include <atomic>
#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <optional>

#include "base/error.hpp"
#include "base/time.hpp"
#include "system/tls_codec.hpp"
#include "wire/frame_reader.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kLinger = 1s;
constexpr std::size_t kMaxFramesPerWrite = 64;
/// A link writes this much in one turn of the loop, and each write counts for kWriteCostBytes more.
/// So a few frames go out the moment that they are sent, and a flood of them shares its writes.
constexpr std::size_t kTurnBytes = 512 << 10;
constexpr std::size_t kWriteCostBytes = 64 << 10;
/// The peer decrypts one such piece while the next is being encrypted.
constexpr std::size_t kMaxEncryptedPerWrite = 128 << 10;
// Callers are sent keepalives, so this is how long a vanished one holds its place.
constexpr unsigned kCallerTimeoutMs = 20'000;

/// The socket and its unfinished operations, which outlive the Link for as long as they need.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, asio::ssl::context* tls, Metrics& metrics,
             std::size_t max_frame_bytes)
      : reader(max_frame_bytes),
        metrics_(metrics),
        socket_(std::move(socket)),
        resolver_(socket_.get_executor()),
        linger_(socket_.get_executor()) {
    if (tls != nullptr) tls_ = std::make_unique<TlsCodec>(socket_.get_executor(), *tls);
  }

  void dial(const Address& address) {
    peer = to_string(address);
    if (tls_) tls_->call(address.host);
    resolver_.async_resolve(
        address.host, std::to_string(address.port), tcp::resolver::numeric_service,
        unless_failed([this](const auto& endpoints) {
          asio::async_connect(socket_, endpoints, unless_failed([this](auto&&) { start(); }));
        }));
  }

  void answer() {
    error_code ignored;
    const auto caller = socket_.remote_endpoint(ignored);
    peer = to_string(Address{caller.address().to_string(), caller.port()});
    ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &kCallerTimeoutMs,
                 sizeof kCallerTimeoutMs);
    start();
  }

  void send(wire::Frame frame) {
    if (state_ != State::kOpen) return;
    metrics_.add("sent_messages", 1);
    metrics_.add("sent_bytes", frame->size());
    backlog_bytes += frame->size();
    outbox_.push_back(std::move(frame));
    if (backlog_bytes > Link::kMaxBacklogBytes) {
      return soon([this] { fail("the peer is not reading"); });
    }
    write();
  }

  void set_paused(bool paused) {
    if (std::exchange(paused_, paused) && !paused) soon([this] { deliver(); });
    if (paused && write_error_) soon([this] { fail(describe(write_error_)); });
  }

  /// Stops delivering, and closes once the peer has had what is queued.
  void finish() {
    if (state_ != State::kOpen) return;
    state_ = State::kFinishing;
    move_.reset();
    linger_.expires_after(kLinger);
    linger_.async_wait(unless_failed([this] { fail({}); }));
    write();
    read();
  }

  /// `on_moved` gets the successor of this connection, which is then closed in silence.
  void move_to(asio::io_context& io, Metrics& metrics,
               std::function<void(std::shared_ptr<Connection>)> on_moved) {
    if (state_ != State::kOpen) return;
    move_ = {&io, &metrics, std::move(on_moved)};
    soon([this] { go_on_moving(); });
  }

  bool is_paused() const { return paused_; }

  void resume(std::deque<wire::Message> undelivered) {
    std::ranges::move(undelivered_, std::back_inserter(undelivered));
    undelivered_ = std::move(undelivered);
    write();
    soon([this] { deliver(); });
  }

  std::shared_ptr<const Link::Handlers> handlers;
  wire::FrameReader reader;
  std::string peer;
  std::atomic<std::size_t> backlog_bytes = 0;
  std::atomic<std::uint64_t> received_bytes = 0;

 private:
  enum class State { kOpen, kFinishing, kClosed };

  struct Move {
    asio::io_context* io = nullptr;
    Metrics* metrics = nullptr;
    std::function<void(std::shared_ptr<Connection>)> on_moved;
  };

  /// A completion handler that keeps this alive, and goes on to `next` only if all is well.
  template <typename Next>
  struct Continuation {
    void operator()(error_code error, auto&&... results) {
      if (error) return self->fail(describe(error));
      if (self->state_ != State::kClosed) next(results...);
    }
    std::shared_ptr<Connection> self;
    Next next;
  };

  template <typename Next>
  Continuation<Next> unless_failed(Next next) {
    return {shared_from_this(), std::move(next)};
  }

  static std::string describe(error_code error) {
    const bool ended = error == asio::error::eof || error == asio::ssl::error::stream_truncated;
    return ended ? "closed by the peer" : error.message();
  }

  void soon(auto action) {
    asio::post(socket_.get_executor(), [self = shared_from_this(), action] { action(); });
  }

  void start() {
    error_code ignored;
    socket_.set_option(tcp::no_delay(true), ignored);  // NOLINT(bugprone-unused-return-value)
    socket_.non_blocking(true, ignored);               // NOLINT(bugprone-unused-return-value)
    connected_ = true;
    if (tls_) return decrypt();
    write();
    read();
  }

  void read() {
    if (!connected_ || reading_) return;
    if (move_) return soon([this] { go_on_moving(); });
    if (paused_ && state_ == State::kOpen && !is_shaking_hands()) return;
    if (read_error_) return soon([this] { fail(describe(read_error_)); });
    reading_ = true;
    const std::span<char> space = tls_ ? tls_->space() : reader.space();
    socket_.async_read_some(asio::buffer(space.data(), space.size()),
                            [self = shared_from_this()](error_code error, std::size_t bytes) {
                              self->has_read(error, bytes);
                            });
  }

  void has_read(error_code error, std::size_t bytes) {
    reading_ = false;
    if (state_ == State::kClosed) return;
    // Only a move cancels a read.
    if (error && error != asio::error::operation_aborted) return fail(describe(error));
    tls_ ? tls_->filled(bytes) : take(bytes);
    tls_ ? decrypt() : deliver();
  }

  /// A read and a wait for room are cancelled, and the end of either leads back here.
  void go_on_moving() {
    if (!move_ || state_ != State::kOpen) return;
    error_code error;
    if (reading_ || awaits_room_) return void(socket_.cancel(error));
    const tcp protocol = socket_.local_endpoint(error).protocol();
    auto next = std::make_shared<Connection>(tcp::socket(*move_->io, protocol, socket_.release()),
                                             nullptr, *move_->metrics, 0);
    next->socket_.non_blocking(true, error);  // NOLINT(bugprone-unused-return-value)
    next->undelivered_ = std::move(undelivered_);
    next->reader = std::move(reader);
    next->peer = peer;
    next->backlog_bytes = backlog_bytes.load();
    next->received_bytes = received_bytes.load();
    next->tls_ = std::move(tls_);
    next->outbox_ = std::move(outbox_);
    next->front_written_ = front_written_;
    next->encrypted_bytes_ = encrypted_bytes_;
    next->read_error_ = read_error_;
    next->write_error_ = write_error_;
    next->connected_ = next->has_shaken_hands_ = true;
    state_ = State::kClosed;
    std::exchange(move_, std::nullopt)->on_moved(std::move(next));
  }

  bool is_shaking_hands() const { return tls_ && !has_shaken_hands_; }

  /// An error waits until the messages that came before it have been delivered.
  void decrypt() {
    error_code status;
    if (is_shaking_hands()) {
      tls_->shake_hands(status);
      has_shaken_hands_ = !status;
    }
    while (!status) take(tls_->decrypt(reader.space(), status));
    if (status != asio::error::would_block) read_error_ = status;
    write();
    deliver();
  }

  void take(std::size_t bytes) {
    if (bytes == 0) return;
    received_bytes += bytes;
    metrics_.add("received_bytes", bytes);
    // Closing with input unread would reset away our own last words.
    if (state_ == State::kOpen) reader.filled(bytes);
  }

  std::optional<wire::Message> next_message() {
    if (undelivered_.empty()) return reader.next();
    std::optional<wire::Message> message = std::move(undelivered_.front());
    undelivered_.pop_front();
    return message;
  }

  void deliver() {
    const Instant turn_ends = std::chrono::steady_clock::now() + kClientTurn;
    try {
      while (state_ == State::kOpen && !paused_) {
        // Nothing more is read meanwhile, so the peer's end cannot overtake its messages.
        if (reader.expects_client() && std::chrono::steady_clock::now() > turn_ends) {
          return soon([this] { deliver(); });
        }
        auto message = next_message();
        if (!message) break;
        metrics_.add("received_messages", 1);
        if (message->has_refusal()) {
          return fail(std::string(kRefusedPrefix) + message->refusal().reason());
        }
        if (const auto current = handlers; current && current->on_message)
          current->on_message(*message);
      }
    } catch (const Error& error) {
      send(wire::encode(wire::refusal(error.what())));
      finish();
      report(error.what());
    }
    if (state_ != State::kClosed) read();
  }

  /// Gives the socket all that it and this turn have room for, and sees to the rest later.
  void write() {
    if (!connected_ || awaits_room_ || write_error_ || state_ == State::kClosed) return;
    if (move_) return soon([this] { go_on_moving(); });
    error_code error;
    while (!error && turn_bytes_ < kTurnBytes && has_output()) {
      if (turn_bytes_ == 0) soon([this] { end_turn(); });
      turn_bytes_ += kWriteCostBytes + (tls_ ? write_encrypted(error) : write_plain(error));
    }
    if (error == asio::error::would_block) return await_room();
    if (error) return fail_writing(error);
    if (state_ == State::kFinishing && !is_shaking_hands() && !has_output()) {
      socket_.shutdown(tcp::socket::shutdown_send, error);  // NOLINT(bugprone-unused-return-value)
    }
  }

  void end_turn() {
    turn_bytes_ = 0;
    write();
  }

  void await_room() {
    awaits_room_ = true;
    socket_.async_wait(tcp::socket::wait_write, [self = shared_from_this()](error_code error) {
      self->awaits_room_ = false;
      if (error && error != asio::error::operation_aborted) return self->fail(describe(error));
      self->write();
    });
  }

  /// The reader reports the end, after any refusal that the peer sent before it. A paused link has
  /// no reader.
  void fail_writing(error_code error) {
    write_error_ = error;
    if (paused_) soon([this] { fail(describe(write_error_)); });
  }

  bool has_output() const {
    return (tls_ && !tls_->output().empty()) || (!outbox_.empty() && !is_shaking_hands());
  }

  std::size_t write_plain(error_code& error) {
    const std::size_t bytes = socket_.write_some(unwritten(), error);
    drop_written(bytes);
    backlog_bytes -= bytes;
    return bytes;
  }

  std::size_t write_encrypted(error_code& error) {
    if (tls_->output().empty()) encrypt(error);
    if (error) return 0;
    const std::size_t bytes = socket_.write_some(asio::buffer(tls_->output()), error);
    tls_->drained(bytes);
    if (tls_->output().empty()) backlog_bytes -= std::exchange(encrypted_bytes_, 0);
    return bytes;
  }

  /// Moves bytes from the outbox to the codec's output.
  void encrypt(error_code& error) {
    while (!error && !outbox_.empty() && encrypted_bytes_ < kMaxEncryptedPerWrite) {
      const std::size_t bytes = tls_->encrypt(unwritten(), error);
      drop_written(bytes);
      encrypted_bytes_ += bytes;
    }
  }

  std::vector<asio::const_buffer> unwritten() const {
    std::vector<asio::const_buffer> buffers;
    for (std::size_t i = 0; i < std::min(outbox_.size(), kMaxFramesPerWrite); ++i) {
      buffers.push_back(asio::buffer(*outbox_[i]));
    }
    buffers.front() += front_written_;
    return buffers;
  }

  void drop_written(std::size_t bytes) {
    front_written_ += bytes;
    while (!outbox_.empty() && front_written_ >= outbox_.front()->size()) {
      front_written_ -= outbox_.front()->size();
      outbox_.pop_front();
    }
  }

  void fail(std::string_view reason) {
    if (std::exchange(state_, State::kClosed) == State::kClosed) return;
    error_code ignored;
    socket_.close(ignored);  // NOLINT(bugprone-unused-return-value)
    // Asio looks names up one at a time, so those of abandoned links would queue without bound.
    resolver_.cancel();
    linger_.cancel();
    report(reason);
  }

  void report(std::string_view reason) {
    const auto last = std::exchange(handlers, nullptr);
    if (last && last->on_close) last->on_close(reason);
  }

  Metrics& metrics_;
  tcp::socket socket_;
  std::unique_ptr<TlsCodec> tls_;
  tcp::resolver resolver_;
  asio::steady_timer linger_;
  std::deque<wire::Message> undelivered_;
  std::deque<wire::Frame> outbox_;
  std::size_t front_written_ = 0;
  /// How much of the backlog has left the outbox for the codec's output.
  std::size_t encrypted_bytes_ = 0;
  /// What this turn's writes count for against kTurnBytes.
  std::size_t turn_bytes_ = 0;
  error_code read_error_;
  error_code write_error_;
  std::optional<Move> move_;
  State state_ = State::kOpen;
  bool connected_ = false;
  bool has_shaken_hands_ = false;
  bool reading_ = false;
  bool awaits_room_ = false;
  bool paused_ = false;
};

class TcpLink final : public MovableLink {
 public:
  explicit TcpLink(std::shared_ptr<Connection> connection) : connection_(std::move(connection)) {}
  TcpLink(const TcpLink&) = delete;
  TcpLink& operator=(const TcpLink&) = delete;
  ~TcpLink() override {  // NOLINT(bugprone-exception-escape)
    connection_->handlers.reset();
    connection_->finish();
  }

  void set_handlers(Handlers handlers) override {
    connection_->handlers = std::make_shared<const Handlers>(std::move(handlers));
  }
  void send(wire::Frame frame) override { connection_->send(std::move(frame)); }
  std::size_t backlog_bytes() const override { return connection_->backlog_bytes; }
  std::uint64_t received_bytes() const override { return connection_->received_bytes; }
  void set_paused(bool paused) override { connection_->set_paused(paused); }
  void set_max_frame_bytes(std::size_t bytes) override {
    connection_->reader.set_max_frame_bytes(bytes);
  }
  void expect_client() override { connection_->reader.expect_client(); }
  std::string peer() const override { return connection_->peer; }

  void move_to(asio::io_context& io, Metrics& metrics, OnMoved on_moved) override {
    connection_->move_to(io, metrics, [this, on_moved = std::move(on_moved)](auto successor) {
      const auto old = std::exchange(connection_, std::move(successor));
      const auto handlers = std::exchange(old->handlers, nullptr);
      on_moved(handlers ? *handlers : Handlers{}, old->is_paused());
    });
  }
  void resume(std::deque<wire::Message> undelivered) override {
    connection_->resume(std::move(undelivered));
  }
  std::size_t last_frame_bytes() const override { return connection_->reader.last_frame_bytes(); }

 private:
  std::shared_ptr<Connection> connection_;
};

}  // namespace

std::unique_ptr<MovableLink> dial_tcp(asio::io_context& io, asio::ssl::context* tls,
                                      Metrics& metrics, const Address& address) {
  auto connection =
      std::make_shared<Connection>(tcp::socket(io), tls, metrics, wire::kMaxFrameBytes);
  connection->dial(address);
  return std::make_unique<TcpLink>(std::move(connection));
}

std::unique_ptr<MovableLink> adopt_tcp(tcp::socket socket, asio::ssl::context* tls,
                                       Metrics& metrics) {
  auto connection =
      std::make_shared<Connection>(std::move(socket), tls, metrics, wire::kMaxHelloBytes);
  connection->answer();
  return std::make_unique<TcpLink>(std::move(connection));
}

}  // namespace comove
