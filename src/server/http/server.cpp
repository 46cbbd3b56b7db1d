#include "http/server.hpp"

#include <pthread.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <exception>
#include <numbers>
#include <thread>

#include "base/error.hpp"
#include "http/exchange.hpp"
#include "http/greeters.hpp"
#include "system/open_files.hpp"
#include "system/scheduling.hpp"
#include "system/tcp_listener.hpp"

namespace comove::http {
namespace {

using Socket = screen::Transport::Socket;

/// A write with TLS takes 10 to 20 us, so this many threads write as fast as a network carries.
constexpr unsigned kMaxThreads = 4;
constexpr unsigned kMaxGreeters = 16;

/// How soon a history query that is under way learns of a change. A request always begins afresh.
constexpr Duration kRefreshPeriod = 100ms;
constexpr Duration kReportPeriod = 700ms;

}  // namespace

class Server::Parts {
 public:
  Parts(SystemEnv& env, const Cluster& cluster, const NodeSpec& spec, Publisher& publisher,
        Limits limits, Disk* disk)
      : node_env_(env),
        env_(cluster.credentials),
        max_connections_(reserve_sockets(limits.connections)),
        service_{.patience = limits.patience, .max_unread_bytes = limits.unread_bytes},
        outlook_(env_, publisher.outlook().board()) {
    service_.ask = [this](Request request, Api::Caller caller) {
      env_.post([this, request = std::move(request), caller = std::move(caller)]() mutable {
        outlook_.refresh();
        api_->handle(request, std::move(caller));
      });
    };
    const unsigned threads = std::min(env.cores(), kMaxThreads);
    for (unsigned number = 0; number < threads; ++number) {
      threads_.emplace_back(outlook_.board(), CoreShare{number, threads});
    }
    if (auto* tls = env_.server_tls()) {
      greeters_.emplace(std::min(env.cores(), kMaxGreeters), *tls, limits.patience);
    }
    api_.emplace(env_, cluster, spec, outlook_, disk);
    if (disk != nullptr) api_->registry().keep_audit_in(*disk, "unsent-audit-of-http");
    refreshing_ = env_.every(kRefreshPeriod, [this] { outlook_.refresh(); });
    listener_ = listen_tcp(env_.io(), {spec.address.host, spec.http_port},
                           [this](Socket socket) { admit(std::move(socket)); });
    following_ = publisher.follow([this] { wake_all(); });
    publisher.serve_index(
        [this, alive = std::weak_ptr(following_)](std::string question, auto reply) {
          if (alive.expired()) return;
          env_.post([this, question = std::move(question), reply = std::move(reply)] {
            outlook_.refresh();
            api_->index().answer(question, [&env = node_env_, reply](std::string answer) {
              env.post([reply, answer = std::move(answer)] { reply(answer); });
            });
          });
        });
    reporting_ = env_.every(kReportPeriod, [this, &publisher, alive = std::weak_ptr(following_)] {
      node_env_.post([&env = node_env_, &publisher, alive, status = api_->alerting()] {
        if (!alive.expired())
          publisher.set_alerting(status.text, status.trouble, status.stopped_rules);
        env.metrics().set("failing_destinations", status.failing_destinations);
        env.metrics().set("undelivered_alerts", status.undelivered_alerts);
      });
    });
    watchlist_->set_bell([&env, &publisher, alive = std::weak_ptr(following_)] {
      env.post([&publisher, alive] {
        if (!alive.expired()) publisher.take_watches();
      });
    });
    thread_ = std::jthread{[this] {
      pthread_setname_np(pthread_self(), "requests");
      wait_for_turns();
      try {
        env_.run();
      } catch (const Error&) {
        // It ends the node, as one on the node's own thread does.
        node_env_.post([error = std::current_exception()] { std::rethrow_exception(error); });
      }
    }};
  }
  Parts(Parts&&) = delete;
  ~Parts() {
    watchlist_->set_bell({});
    env_.stop();
  }

  void flush_audit(std::function<void()> then) {
    env_.post([this, then = std::move(then)] {
      api_->registry().flush_audit([this, then] { node_env_.post(then); });
    });
  }

 private:
  void wake_all() {
    // One of them may take our core, so that one is woken last.
    ScreenThread* neighbour = nullptr;
    for (ScreenThread& thread : threads_) {
      if (neighbour == nullptr && thread.cores().has_calling_thread()) {
        neighbour = &thread;
      } else {
        thread.wake();
      }
    }
    if (neighbour != nullptr) neighbour->wake();
  }

  /// Steps of the golden ratio spread any pattern of callers evenly. Taking the threads in turn
  /// could give some of them only the spare connections of a crowd.
  ScreenThread& next_thread() {
    turn_ = std::fmod(turn_ + std::numbers::phi, 1.0);
    return threads_[static_cast<std::size_t>(turn_ * threads_.size())];
  }

  void admit(Socket socket) {
    if (connections_ >= max_connections_) {
      return node_env_.post([&env = node_env_] { env.metrics().add("refused_connections", 1); });
    }
    boost::system::error_code error;
    const auto protocol = socket.local_endpoint(error).protocol();
    if (error) return;
    const auto seat = [this, &thread = next_thread()](std::shared_ptr<Caller> caller) {
      thread.post([this, &thread, caller = std::move(caller)] {
        if (auto peer = caller->seat(thread.io()))
          start_exchange(std::move(peer), thread, service_);
      });
    };
    auto caller = std::make_shared<Caller>(std::move(socket), protocol, connections_);
    greeters_ ? greeters_->greet(std::move(caller), seat) : seat(std::move(caller));
  }

  SystemEnv& node_env_;
  /// The loop of `thread_`, which accepts connections and runs the Api.
  SystemEnv env_;
  std::size_t max_connections_;
  std::atomic<std::size_t> connections_ = 0;
  Service service_;
  publisher::Outlook outlook_;
  std::shared_ptr<publisher::Watchlist> watchlist_ = outlook_.board()->newest()->watchlist;
  std::deque<ScreenThread> threads_;
  double turn_ = 0;
  /// These two come after the threads, to which they post.
  std::optional<Greeters> greeters_;
  std::optional<Api> api_;
  Handle refreshing_;
  Handle reporting_;
  Handle listener_;
  Handle following_;
  std::jthread thread_;
};

Server::Server(SystemEnv& env, const Cluster& cluster, const NodeSpec& spec, Publisher& publisher,
               Limits limits, Disk* disk) {
  invariant(!cluster.credentials.secured() || env.server_tls() != nullptr,
            "a secured publisher has the cluster's key");
  parts_ = std::make_unique<Parts>(env, cluster, spec, publisher, limits, disk);
}

Server::~Server() = default;

void Server::flush_audit(std::function<void()> then) { parts_->flush_audit(std::move(then)); }

}  // namespace comove::http
