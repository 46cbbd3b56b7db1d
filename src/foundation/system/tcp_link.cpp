#include "system/tcp_link.hpp"

#include <netinet/tcp.h>
#include <poll.h>

#include <atomic>
#include <boost/asio/connect.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <optional>

#include "base/error.hpp"
#include "base/time.hpp"
#include "system/resolve.hpp"
#include "system/tcp_losses.hpp"
#include "system/tls_codec.hpp"
#include "wire/frame_reader.hpp"

namespace comove {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr Duration kLinger = 1s;
constexpr std::size_t kMaxFramesPerWrite = 64;
constexpr std::size_t kMaxEncryptedPerWrite = 256 << 10;
// Less than this in the socket may be only the start of a frame that is still trickling in.
constexpr std::size_t kUnreadBytes = 16 << 10;
// Callers are sent keepalives, so this is how long a vanished one holds its place.
constexpr unsigned kCallerTimeoutMs = 20'000;

/// Any thread may read these, so they stay the same when a link moves.
struct Counts {
  std::atomic<std::size_t> backlog_bytes = 0;
  std::atomic<std::uint64_t> received_bytes = 0;
};

/// The socket and its unfinished operations, which outlive the Link for as long as they need.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket socket, asio::ssl::context* tls, Metrics& metrics,
             std::size_t max_frame_bytes)
      : reader(max_frame_bytes),
        metrics_(metrics),
        socket_(std::move(socket)),
        linger_(socket_.get_executor()) {
    if (tls != nullptr) tls_ = std::make_unique<TlsCodec>(socket_.get_executor(), *tls);
  }

  void dial(const Address& address, bool is_node) {
    peer = to_string(address);
    const auto call = [this, host = address.host, is_node](auto&&) {
      if (tls_) tls_->call(host, is_node || asks_for_status());
      start();
    };
    resolve(socket_.get_executor(), address, unless_failed([this, call](const auto& endpoints) {
              asio::async_connect(socket_, endpoints, unless_failed(call));
            }));
  }

  void answer(HandshakeQueue* handshakes) {
    handshakes_ = handshakes;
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
    counts->backlog_bytes += frame->size();
    outbox_.push_back(std::move(frame));
    if (counts->backlog_bytes > Link::kMaxBacklogBytes) {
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
  void move_to(asio::io_context& io, std::function<void(std::shared_ptr<Connection>)> on_moved) {
    if (state_ != State::kOpen) return;
    move_ = {&io, std::move(on_moved)};
    soon([this] { go_on_moving(); });
  }

  bool has_unread() const {
    error_code ignored;
    return reader.has_frame() || socket_.available(ignored) >= kUnreadBytes;
  }

  bool is_paused() const { return paused_; }
  std::uint64_t lost_packets() { return count_lost_packets(socket_.native_handle()); }

  void resume() {
    write();
    deliver();
  }

  std::shared_ptr<const Link::Handlers> handlers;
  wire::FrameReader reader;
  std::string peer;
  std::shared_ptr<Counts> counts = std::make_shared<Counts>();

 private:
  enum class State { kOpen, kFinishing, kClosed };

  struct Move {
    asio::io_context* io = nullptr;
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

  /// Such a caller is greeted as soon as a node, so that a crowd of readers can be looked into.
  bool asks_for_status() const {
    wire::Message first;
    return !outbox_.empty() &&
           first.ParseFromString(outbox_.front()->substr(sizeof(std::uint32_t))) &&
           first.hello().purpose() == wire::Hello::STATUS;
  }

  void start() {
    error_code ignored;
    socket_.set_option(tcp::no_delay(true), ignored);  // NOLINT(bugprone-unused-return-value)
    connected_ = true;
    if (tls_ && handshakes_ == nullptr) return decrypt();
    write();
    read();
  }

  void read() {
    if (key_exchange_) return;
    if (!connected_ || reading_ || (paused_ && state_ == State::kOpen && !is_shaking_hands()))
      return;
    if (read_error_) return soon([this] { fail(describe(read_error_)); });
    if (move_ && !writing_) return soon([this] { go_on_moving(); });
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
    if (handshakes_ != nullptr && !tls_->has_exchanged_keys()) return exchange_keys();
    tls_ ? decrypt() : deliver();
  }

  /// A write is left to finish, and a read is cancelled. The end of either leads back here.
  void go_on_moving() {
    if (!move_ || state_ != State::kOpen || writing_) return;
    error_code error;
    if (reading_) return void(socket_.cancel(error));
    const tcp protocol = socket_.local_endpoint(error).protocol();
    static Metrics uncounted;
    auto next = std::make_shared<Connection>(tcp::socket(*move_->io, protocol, socket_.release()),
                                             nullptr, uncounted, 0);
    next->reader = std::move(reader);
    next->peer = peer;
    next->counts = counts;
    next->tls_ = std::move(tls_);
    next->outbox_ = std::move(outbox_);
    next->front_written_ = front_written_;
    next->read_error_ = read_error_;
    next->connected_ = next->has_shaken_hands_ = true;
    state_ = State::kClosed;
    std::exchange(move_, std::nullopt)->on_moved(std::move(next));
  }

  bool is_shaking_hands() const { return tls_ && !has_shaken_hands_; }

  void exchange_keys() {
    const auto status = std::make_shared<error_code>();
    const auto is_wanted = [this] {
      pollfd hang_up{.fd = socket_.native_handle(), .events = POLLRDHUP};
      if (::poll(&hang_up, 1, 0) <= 0) return true;
      soon([this] { fail(describe(asio::error::eof)); });
      return false;
    };
    const auto work = [this, status] { tls_->shake_hands(*status); };
    const auto done = [self = shared_from_this(), status] {
      self->key_exchange_.reset();
      if (self->state_ != State::kClosed) self->decrypt(*status);
    };
    key_exchange_ = handshakes_->add(tls_->is_called_by_node(), {is_wanted, work, done});
  }

  /// `status` is that of the key exchange, if it has just had the input. An error waits until the
  /// messages that came before it have been delivered.
  void decrypt(error_code status = {}) {
    if (is_shaking_hands() && !status) {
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
    counts->received_bytes += bytes;
    metrics_.add("received_bytes", bytes);
    // Closing with input unread would reset away our own last words.
    if (state_ == State::kOpen) reader.filled(bytes);
  }

  void deliver() {
    const Instant turn_ends = std::chrono::steady_clock::now() + kClientTurn;
    try {
      while (state_ == State::kOpen && !paused_) {
        // Nothing more is read meanwhile, so the peer's end cannot overtake its messages.
        if (reader.expects_client() && std::chrono::steady_clock::now() > turn_ends) {
          return soon([this] { deliver(); });
        }
        auto message = reader.next();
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

  void write() {
    if (!connected_ || writing_ || key_exchange_) return;
    if (move_) return soon([this] { go_on_moving(); });
    const std::size_t encrypted = tls_ ? encrypt() : 0;
    if (tls_ && !tls_->output().empty()) {
      writing_ = true;
      const auto bytes = std::make_shared<std::string>(std::exchange(tls_->output(), {}));
      asio::async_write(socket_, asio::buffer(*bytes), whole,
                        [self = shared_from_this(), bytes, encrypted](error_code error, auto) {
                          self->wrote(error, encrypted);
                        });
    } else if (!tls_ && !outbox_.empty()) {
      writing_ = true;
      socket_.async_write_some(unwritten(),
                               [self = shared_from_this()](error_code error, auto bytes) {
                                 self->drop_written(bytes);
                                 self->wrote(error, bytes);
                               });
    } else if (outbox_.empty() && state_ == State::kFinishing && !is_shaking_hands()) {
      error_code ignored;
      socket_.shutdown(tcp::socket::shutdown_send, ignored);  // NOLINT
    }
  }

  /// Asio would otherwise write 64 KiB in each turn.
  static std::size_t whole(error_code error, std::size_t /*written*/) {
    return error ? 0 : 2 * kMaxEncryptedPerWrite;
  }

  /// Moves bytes from the outbox to the codec's output, and returns how many.
  std::size_t encrypt() {
    std::size_t total = 0;
    error_code status;
    if (has_shaken_hands_ && !outbox_.empty()) {
      tls_->reserve(std::min(counts->backlog_bytes.load(), kMaxEncryptedPerWrite));
    }
    while (has_shaken_hands_ && !status && !outbox_.empty() && total < kMaxEncryptedPerWrite) {
      const std::size_t bytes = tls_->encrypt(unwritten(), status);
      drop_written(bytes);
      total += bytes;
    }
    return total;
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

  void wrote(error_code error, std::size_t bytes) {
    // The reader reports the end, after any refusal that the peer sent before it. A paused link has
    // no reader.
    write_error_ = error;
    if (error) return paused_ ? fail(describe(error)) : void();
    writing_ = false;
    counts->backlog_bytes -= bytes;
    if (state_ != State::kClosed) write();
  }

  void fail(std::string_view reason) {
    if (std::exchange(state_, State::kClosed) == State::kClosed) return;
    error_code ignored;
    socket_.close(ignored);  // NOLINT(bugprone-unused-return-value)
    linger_.cancel();
    if (key_exchange_) handshakes_->cancel(*key_exchange_);
    report(reason);
  }

  void report(std::string_view reason) {
    const auto last = std::exchange(handlers, nullptr);
    if (last && last->on_close) last->on_close(reason);
  }

  Metrics& metrics_;
  tcp::socket socket_;
  std::unique_ptr<TlsCodec> tls_;
  HandshakeQueue* handshakes_ = nullptr;
  /// While this is set, `tls_` belongs to the queue's lane.
  std::optional<HandshakeQueue::Place> key_exchange_;
  asio::steady_timer linger_;
  std::deque<wire::Frame> outbox_;
  std::size_t front_written_ = 0;
  error_code read_error_;
  error_code write_error_;
  std::optional<Move> move_;
  State state_ = State::kOpen;
  bool connected_ = false;
  bool has_shaken_hands_ = false;
  bool reading_ = false;
  bool writing_ = false;
  bool paused_ = false;
};

class TcpLink final : public MovableLink {
 public:
  explicit TcpLink(std::shared_ptr<Connection> connection)
      : counts_(connection->counts), connection_(std::move(connection)) {}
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
  std::size_t backlog_bytes() const override { return counts_->backlog_bytes; }
  std::uint64_t received_bytes() const override { return counts_->received_bytes; }
  bool has_unread() const override { return connection_->has_unread(); }
  std::uint64_t lost_packets() const override { return connection_->lost_packets(); }
  void set_paused(bool paused) override { connection_->set_paused(paused); }
  void set_max_frame_bytes(std::size_t bytes) override {
    connection_->reader.set_max_frame_bytes(bytes);
  }
  void expect_client() override { connection_->reader.expect_client(); }
  std::string peer() const override { return connection_->peer; }

  void move_to(asio::io_context& io, OnMoved on_moved) override {
    connection_->move_to(io, [this, on_moved = std::move(on_moved)](auto successor) {
      const auto old = std::exchange(connection_, std::move(successor));
      const auto handlers = std::exchange(old->handlers, nullptr);
      on_moved(handlers ? *handlers : Handlers{}, old->is_paused());
    });
  }
  void resume() override { connection_->resume(); }
  std::size_t last_frame_bytes() const override { return connection_->reader.last_frame_bytes(); }

 private:
  std::shared_ptr<const Counts> counts_;
  std::shared_ptr<Connection> connection_;
};

}  // namespace

std::unique_ptr<MovableLink> dial_tcp(asio::io_context& io, asio::ssl::context* tls,
                                      Metrics& metrics, const Address& address, bool is_node) {
  auto connection =
      std::make_shared<Connection>(tcp::socket(io), tls, metrics, wire::kMaxFrameBytes);
  connection->dial(address, is_node);
  return std::make_unique<TcpLink>(std::move(connection));
}

std::unique_ptr<MovableLink> adopt_tcp(tcp::socket socket, asio::ssl::context* tls,
                                       HandshakeQueue* handshakes, Metrics& metrics) {
  auto connection =
      std::make_shared<Connection>(std::move(socket), tls, metrics, wire::kMaxHelloBytes);
  connection->answer(handshakes);
  return std::make_unique<TcpLink>(std::move(connection));
}

}  // namespace comove
