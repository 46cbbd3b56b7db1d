#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "cluster/cluster.hpp"
#include "runtime/env.hpp"

namespace boost::asio {
class io_context;
namespace ssl {
class context;
}
}  // namespace boost::asio

namespace comove {

/// The real world: an Asio loop, TCP (with TLS if the credentials are secured), files and threads.
/// Only post() and stop() may be called from other threads. It outlives all that was made from it.
class SystemEnv final : public Env {
 public:
  /// A client has no `data` folder and must not call disk(). `metrics`, if given, outlives this.
  explicit SystemEnv(const Credentials& credentials = {}, const std::filesystem::path& data = {},
                     Metrics* metrics = nullptr);
  ~SystemEnv() override;

  /// Runs callbacks until stop(). An exception from one leaves through here. May be called again.
  void run();
  void stop();
  void post(std::function<void()> callback);

  /// Calls `callback` on SIGINT or SIGTERM.
  [[nodiscard]] Handle on_interrupt(std::function<void()> callback);

  /// From now on, links that are made may move to other threads, whenever all of them together
  /// carry this many bytes a second. Their handlers are still called by run().
  void use_link_threads(double busy_bytes_per_s);

  /// While the links are on threads, the loop may let input gather for a moment between its turns,
  /// but never for longer than `calm` says. A result or a question wakes it at once.
  void pace(std::function<Duration()> calm);

  boost::asio::io_context& io();
  /// Null without credentials. The client's trusts only the cluster's authority; the server's is
  /// null too where there is no private key.
  boost::asio::ssl::context* client_tls();
  boost::asio::ssl::context* server_tls();

  Instant now() const override;
  UnixNanos wall_clock() const override;
  Duration stood_still() override;
  ThreadTime thread_time() override;
  std::uint64_t entropy() override;
  Handle after(Duration delay, std::function<void()> callback) override;
  std::unique_ptr<Link> connect(const Address& address) override;
  Handle listen(const Address& address,
                std::function<void(std::unique_ptr<Link>)> on_accept) override;
  std::unique_ptr<Lane> make_lane(std::string_view name) override;
  unsigned cores() const override;
  Disk& disk() override;
  Metrics& metrics() override;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace comove
