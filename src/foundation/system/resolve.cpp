#include "system/resolve.hpp"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <thread>

namespace comove {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

/// The lookups under way for one loop, which owns this.
class Lookups : public asio::execution_context::service {
 public:
  static inline asio::execution_context::id id;

  explicit Lookups(asio::execution_context& loop) : service(loop) {}

  void ask(const asio::any_io_executor& executor, const Address& address, OnResolved done) {
    const bool is_under_way = waiting_.contains(address.host);
    waiting_[address.host].push_back({address.port, std::move(done)});
    if (is_under_way) return;
    std::thread([this, executor, life = life_, host = address.host] {
      asio::io_context own;
      error_code error;
      auto found = tcp::resolver(own).resolve(host, "0", tcp::resolver::numeric_service, error);
      const std::scoped_lock lock{life->mutex};
      if (life->is_over) return;
      asio::post(executor, [this, host, error, found] { answer(host, error, found); });
    }).detach();
  }

 private:
  struct Asker {
    std::uint16_t port = 0;
    OnResolved done;
  };
  /// Tells the threads whether there is still a loop to post to.
  struct Life {
    std::mutex mutex;
    bool is_over = false;
  };

  void answer(const std::string& host, error_code error, const tcp::resolver::results_type& found) {
    const auto askers = waiting_.extract(host);
    for (const Asker& asker : askers.mapped()) {
      std::vector<tcp::endpoint> endpoints;
      for (const auto& each : found) endpoints.emplace_back(each.endpoint().address(), asker.port);
      asker.done(error, std::move(endpoints));
    }
  }

  void shutdown() override {
    waiting_.clear();
    const std::scoped_lock lock{life_->mutex};
    life_->is_over = true;
  }

  std::map<std::string, std::vector<Asker>> waiting_;
  std::shared_ptr<Life> life_ = std::make_shared<Life>();
};

}  // namespace

void resolve(const asio::any_io_executor& executor, const Address& address, OnResolved done) {
  error_code is_name;
  const tcp::endpoint number{asio::ip::make_address(address.host, is_name), address.port};
  if (!is_name)
    return asio::post(executor, [number, done = std::move(done)] { done({}, {number}); });
  asio::use_service<Lookups>(asio::query(executor, asio::execution::context))
      .ask(executor, address, std::move(done));
}

}  // namespace comove
