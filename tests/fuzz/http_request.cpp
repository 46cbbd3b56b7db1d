// Every request that parses gets exactly one answer from a running cluster, and JSON is valid.
// No answer has the symbols of a private list view.

#include <utility>

#include <boost/beast/http/parser.hpp>
#include <boost/json/parse.hpp>

#include "fuzz/support/input.hpp"
#include "fuzz/support/small_cluster.hpp"
#include "http/api.hpp"

namespace comove::fuzz {
namespace {

/// Kept from one input to the next, since starting it takes far longer than a request.
struct Site {
  Site() {
    target.add_users();
    target.start_feed();
    target.world.run_for(8s);
    target.world.machine("feed").kill();
  }

  SmallCluster target;
  const NodeSpec& spec = target.cluster.node("publisher-1");
  http::Api api{target.world.machine(spec.name), target.cluster, spec,
                target.publisher().outlook()};
};

void check(http::Response response) {
  response.prepare_payload();
  invariant(response.body().find(kPrivateSymbol) == std::string::npos, "nothing private is sent");
  if (response[http::Field::content_type] != "application/json") return;
  boost::json::error_code error;
  boost::json::parse(response.body(), error);
  invariant(!error, "an answer that says it is JSON is");
}

}  // namespace

void run(Input& input) {
  static Site& site = *new Site;
  const std::string bytes = input.ConsumeRemainingBytesAsString();
  boost::beast::http::request_parser<http::Request::body_type> parser;
  parser.eager(true);
  boost::system::error_code error;
  parser.put(boost::asio::buffer(bytes), error);
  // An answer may repeat its request.
  if (error || !parser.is_done() || bytes.find(kPrivateSymbol) != std::string::npos) return;

  int answers = 0;
  const auto respond = [&](http::Response response) {
    check(std::move(response));
    ++answers;
  };
  const auto stream = [&](const publisher::Subscriptions& subscriptions) {
    for (const auto& subscription : subscriptions) {
      subscription->next(*site.target.publisher().outlook().board()->newest(),
                         Instant{} + site.target.world.elapsed());
    }
    ++answers;
  };
  must_succeed([&] { site.api.handle(parser.get(), {respond, stream}); });
  site.target.world.run_until([&] { return answers > 0; }, 30s);
  invariant(answers == 1, "a request gets one answer");
  site.target.check_alive();
}

}  // namespace comove::fuzz
