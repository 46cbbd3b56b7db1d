#include "system/system_env.hpp"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <utility>

#include <boost/asio/post.hpp>
#include <boost/asio/signal_set.hpp>
#include <boost/asio/ssl/context.hpp>
#include <boost/asio/steady_timer.hpp>
#include <csignal>
#include <optional>

#include "base/cores.hpp"
#include "base/error.hpp"
#include "runtime/gateway_addresses.hpp"
#include "system/folder_disk.hpp"
#include "system/link_threads.hpp"
#include "system/pulse_thread.hpp"
#include "system/renewed_tls.hpp"
#include "system/scheduling.hpp"
#include "system/steady_now.hpp"
#include "system/tcp_link.hpp"
#include "system/tcp_listener.hpp"
#include "system/thread_lane.hpp"
#include "system/tls_codec.hpp"

namespace comove {

namespace asio = boost::asio;

struct SystemEnv::Parts {
  std::optional<Renewals> renewals;
  // Before `io`, whose unfinished handlers own the streams that use them.
  std::optional<asio::ssl::context> client_tls;
  std::optional<asio::ssl::context> server_tls;
  asio::io_context io{1};
  std::unique_ptr<Disk> disk;
  Metrics discarded_metrics;
  Metrics* metrics = &discarded_metrics;
  Pacer pacer;
  SharedTurn shared_turn{io};
  // After `io`, to which their threads post.
  std::unique_ptr<HandshakeQueue> handshakes;
  std::optional<LinkThreads> link_threads;
  std::optional<PulseThread> pulse;

  std::unique_ptr<Link> watch(std::unique_ptr<MovableLink> link) {
    if (!link_threads) return link;
    return link_threads->watch(std::move(link));
  }
};

SystemEnv::SystemEnv(const Credentials& credentials, const std::filesystem::path& data,
                     Metrics* metrics)
    : parts_(std::make_unique<Parts>()) {
  static const auto of_process = std::make_shared<GatewayAddresses>();
  gateway_addresses = of_process;
  if (metrics != nullptr) parts_->metrics = metrics;
  if (!data.empty()) parts_->disk = open_folder(data);
  Renewals& renewals = parts_->renewals.emplace(credentials);
  if (credentials.secured()) {
    auto& tls = parts_->client_tls.emplace(asio::ssl::context::tlsv13_client);
    trust_current_authorities(tls.native_handle(), renewals);
    tls.set_verify_mode(asio::ssl::verify_peer);
  }
  if (!credentials.private_key.empty()) {
    auto& tls = parts_->server_tls.emplace(asio::ssl::context::tlsv13_server);
    show_current_certificate(tls.native_handle(), renewals);
  }
}

SystemEnv::~SystemEnv() = default;

void SystemEnv::run() {
  auto busy = asio::make_work_guard(io());
  Pacer& pacer = parts_->pacer;
  const absl::Cleanup at_the_end = [&] { pacer.stop_gathering(); };
  while (io().run_one() > 0) {
    if (!pacer.is_pacing()) continue;
    const Instant began = now();
    do pacer.review();
    while (io().poll_one() > 0);
    pacer.rest(began);
  }
  busy.reset();  // If that was the last work it stops the loop, so it comes before the restart.
  io().restart();
}

void SystemEnv::stop() { io().stop(); }

void SystemEnv::post(std::function<void()> callback) { asio::post(io(), std::move(callback)); }

Handle SystemEnv::on_interrupt(std::function<void()> callback) {
  auto signals = std::make_shared<asio::signal_set>(io(), SIGINT, SIGTERM);
  signals->async_wait([alive = std::weak_ptr(signals), callback = std::move(callback)](auto, int) {
    if (!alive.expired()) callback();
  });
  return signals;
}

void SystemEnv::use_link_threads(double busy_bytes_per_s) {
  parts_->link_threads.emplace(*this, Home{io(), metrics(), parts_->pacer, parts_->shared_turn},
                               busy_bytes_per_s);
}

void SystemEnv::pace(std::function<Duration()> calm) { parts_->pacer.set_calm(std::move(calm)); }

asio::io_context& SystemEnv::io() { return parts_->io; }

asio::ssl::context* SystemEnv::client_tls() {
  return parts_->client_tls ? &*parts_->client_tls : nullptr;
}

asio::ssl::context* SystemEnv::server_tls() {
  return parts_->server_tls ? &*parts_->server_tls : nullptr;
}

Instant SystemEnv::now() const { return steady_now(); }

UnixNanos SystemEnv::wall_clock() const { return std::chrono::system_clock::now(); }

Duration SystemEnv::stood_still() {
  if (!parts_->pulse) parts_->pulse.emplace();
  return parts_->pulse->lateness();
}

Env::ThreadTime SystemEnv::thread_time() { return own_thread_time(); }

std::uint64_t SystemEnv::entropy() {
  // It opens no file, so it works even when callers hold every descriptor.
  std::uint64_t value = 0;
  invariant(::getentropy(&value, sizeof value) == 0, "the kernel gives random bytes");
  return value;
}

Handle SystemEnv::after(Duration delay, std::function<void()> callback) {
  if (delay <= 0s) {
    // Arming a timer costs two system calls. The first post waits for a poll of the sockets, and
    // the second for the handlers that this made ready.
    auto owned = std::make_shared<std::function<void()>>(std::move(callback));
    asio::post(io(), [this, weak = std::weak_ptr(owned)] {
      asio::post(io(), [weak] {
        if (const auto alive = weak.lock()) std::exchange(*alive, nullptr)();
      });
    });
    return owned;
  }
  auto timer = std::make_shared<asio::steady_timer>(io(), delay);
  // A timer that has already fired cannot be cancelled, so the handler looks for itself.
  timer->async_wait([alive = std::weak_ptr(timer), callback = std::move(callback)](auto) {
    if (!alive.expired()) callback();
  });
  return timer;
}

std::unique_ptr<Link> SystemEnv::connect(const Address& address) {
  const bool is_node = server_tls() != nullptr;
  return parts_->watch(dial_tcp(io(), client_tls(), metrics(), address, is_node));
}

Handle SystemEnv::listen(const Address& address,
                         std::function<void(std::unique_ptr<Link>)> on_accept) {
  if (client_tls() != nullptr && server_tls() == nullptr) {
    throw Error("cannot listen on {} without the cluster's private key", to_string(address));
  }
  if (server_tls() != nullptr && !parts_->handshakes) {
    parts_->handshakes = std::make_unique<HandshakeQueue>(make_lane("handshakes"));
  }
  const auto adopt = [this, on_accept = std::move(on_accept)](asio::ip::tcp::socket socket) {
    on_accept(parts_->watch(
        adopt_tcp(std::move(socket), server_tls(), parts_->handshakes.get(), metrics())));
  };
  return listen_tcp(io(), address, adopt,
                    server_tls() != nullptr ? &TlsCodec::is_clients_hello : nullptr);
}

std::unique_ptr<Lane> SystemEnv::make_lane(std::string_view name) {
  return make_thread_lane(
      name, [&io = io()](std::function<void()> done) { asio::post(io, std::move(done)); });
}

unsigned SystemEnv::cores() const { return count_cores(); }

Disk& SystemEnv::disk() {
  invariant(parts_->disk != nullptr, "only a node has a disk");
  return *parts_->disk;
}

Metrics& SystemEnv::metrics() { return *parts_->metrics; }

}  // namespace comove
