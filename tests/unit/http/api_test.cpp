#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "http/exchange.hpp"
#include "unit/http/site.hpp"

namespace comove::http {
namespace {

using testing::HasSubstr;

class ApiTest : public testing::Test {
 protected:
  boost::json::value json(std::string_view target, std::size_t publisher = 0) {
    const Response response = site.get(target, {}, publisher);
    EXPECT_EQ(response.result(), Status::ok) << target << ": " << response.body();
    return boost::json::parse(response.body());
  }

  Site site{false};
};

TEST_F(ApiTest, LatestIsUnavailableUntilThereIsACurrentResult) {
  const Response stale = site.get("/v1/latest");
  EXPECT_EQ(stale.result(), Status::service_unavailable);
  EXPECT_THAT(stale.body(), HasSubstr(R"("type":"stale")"));
  site.publish(to_version(1000));
  EXPECT_EQ(json("/v1/latest").at("late"), true);
}

TEST_F(ApiTest, ServesThePageUnderAPolicyThatAllowsOnlyItsPublishers) {
  const Response page = site.get("/");
  EXPECT_THAT(page.body(), HasSubstr("<title>"));
  EXPECT_THAT(std::string{page["Content-Security-Policy"]},
              testing::AllOf(HasSubstr("default-src 'none'"),
                             HasSubstr(fmt::format("ws://127.0.0.1:{}", site.port(1)))));
}

TEST_F(ApiTest, BadRequestsAreToldWhatIsWrong) {
  site.publish(to_version(1000));
  const std::vector<std::tuple<std::string, int, std::string>> cases{
      {"/v1/stream?after=soon", 400, "after must be"},
      {"/v1/stream?after=-1", 400, "after must be"},
      {"/v1/stream?after=99999999999999999999", 400, "after must be"},
      {"/v1/stream?after=4000000000", 400, "in the future"},
      {"/v1/stream?view=nope", 404, "no view nope"},
      {"/v1/results?from=1&to=500", 400, "at most 120 steps"},
      {"/v1/events?from=9&to=5", 400, "is after"},
      {"/v1/results/1000?format=xls", 400, "json or csv"},
      {"/v1/results/1?or_earlier=true&or_later=true", 400, "not both"},
      {"/v1/results/999", 404, "no result"},
      {"/v1/results/1000/groups/2", 404, "no group 2"},
      {"/v1/results/1000/groups/1?limit=201", 400, "1 to 200"},
      {"/v1/results/1000/groups/1", 404, "no longer holds"},
      {"/v1/latest?threshold=0.8", 400, "it takes view, groups_first, cluster"},
      {"/v1/stream?veiw=default", 400, "no parameter"},
      {"/v1/stream?graphs_after=1000", 400, "needs groups_first"},
      {"/v1/latest?view=default&view=default", 400, "view is repeated"},
      {"/v1/latest?groups_first", 400, "has no value"},
      {"/v1/latest?%ff=1", 400, "UTF-8"},
      {"/v1/results/1000?cluster=&", 200, "groups"},
      {"/?group=1&from_a_bookmark=1", 200, "<title>"},
      {"/v1/", 404, "nothing at"},
      {"/../CMakeLists.txt", 404, "nothing at"},
      {"/v1/latest?cluster=another", 409, R"("cause":"other cluster")"},
      {"/v1/latest?view=%ff", 400, "UTF-8"},
      {"/v1/latest?view=\xff", 400, "ASCII"}};
  for (const auto& [target, status, reason] : cases) {
    const Response response = site.get(target, kUpgrade);
    EXPECT_EQ(response.result_int(), status) << target;
    EXPECT_THAT(response.body(), HasSubstr(reason)) << target;
  }
  EXPECT_EQ(site.get("/v1/stream").result(), Status::upgrade_required);
}

TEST_F(ApiTest, AnswersHaveTheHeadersThatHttpRequires) {
  const auto ask = [&](std::string_view line, std::string_view headers = {}) {
    return site.send(fmt::format("{}\r\nHost: 127.0.0.1\r\n{}\r\n", line, headers));
  };
  EXPECT_EQ(ask("PUT /v1/latest HTTP/1.1")[Field::allow], "GET, HEAD");
  EXPECT_EQ(ask("PUT /v1/session HTTP/1.1")[Field::allow], "GET, HEAD, POST, DELETE");
  EXPECT_EQ(ask("GET /v1/stream HTTP/1.1")[Field::upgrade], "websocket");
  EXPECT_FALSE(ask("POST /v1/session HTTP/1.1").has_content_length());
  // Without this, an HTTP/1.0 client waits for the connection to close.
  EXPECT_EQ(ask("GET / HTTP/1.0", "Connection: keep-alive\r\n")[Field::connection], "keep-alive");
}

TEST_F(ApiTest, MalformedAndOversizedRequestsHarmNothing) {
  EXPECT_EQ(site.send("\x16\x03\x01 nonsense\r\n\r\n").result(), Status::bad_request);
  EXPECT_EQ(site.get("/", "Content-Length: 5\r\n\r\nabc").result(), Status::bad_request);
  EXPECT_EQ(site.get("/", "X: " + std::string(kMaxHeaderBytes, 'x') + "\r\n").result(),
            Status::request_header_fields_too_large);
  EXPECT_EQ(site.get("/").result(), Status::ok);
}

TEST_F(ApiTest, LooksUpResultsByVersionAndRange) {
  for (const int version : {1000, 1001, 1005}) site.publish(to_version(version));
  EXPECT_EQ(json("/v1/results/1001").at("history"), true);
  EXPECT_EQ(json("/v1/results/1004?or_earlier=true").at("version"), 1001);
  EXPECT_EQ(json("/v1/results/1002?or_later=true").at("version"), 1005);
  EXPECT_EQ(json("/v1/results/7?or_later=true").at("version"), 1000);
  EXPECT_EQ(site.get("/v1/results/1006?or_later=true").result(), Status::not_found);
  EXPECT_EQ(json("/v1/results?from=1001").at("results").as_array().size(), 2);
  const Response csv = site.get("/v1/results/1005?format=csv");
  EXPECT_THAT(std::string{csv[Field::content_disposition]}, HasSubstr("comove-default-1005.csv"));
  EXPECT_EQ(std::ranges::count(csv.body(), '\n'), 4);
}

TEST_F(ApiTest, APublisherThatStartedLaterGivesTheSameHistory) {
  site.log.seal(1000);
  for (int version = 1000; version < 1300; ++version) {
    site.log.decide(to_version(version), "default", version < 1100 ? 10 : 20);
    if (version == 1000) site.publish(to_version(++version), 10);
  }
  site.stop(1);
  site.start(1);
  site.publish(to_version(1300), 20);

  site.log.results_sent = 0;
  const auto events = json("/v1/events?from=1050");
  EXPECT_LE(site.log.results_sent, 3) << "a publisher that saw them reads only the log's two ends";
  EXPECT_EQ(events.at("events").at(0).at("kind"), "grew");
  EXPECT_EQ(json("/v1/events?from=1050", 1), events);
  site.log.queries = 0;
  EXPECT_EQ(json("/v1/sizes?from=1000", 1), json("/v1/sizes?from=1000"));
  EXPECT_EQ(site.log.queries, 0) << "what was read from the log is kept";
}

TEST_F(ApiTest, DescribesAGroupFromTheLoggedSteps) {
  for (int version = 1000; version <= 1010; ++version) {
    wire::Step& step = site.log.seal(version);
    for (int index = 0; index < 3; ++index) {
      step.add_returns(1000 * (index + 1));
      if (version == 1000) step.add_new_symbols(fmt::format("S{}", index));
    }
  }
  site.publish(to_version(1009));
  const auto detail = json("/v1/results/1009/groups/1");
  EXPECT_EQ(detail.at("paths_bp").at(2).at(300), 30.05);
  EXPECT_EQ(detail.at("correlations").at(0).at(2), 1);

  site.publish(to_version(1010));
  site.log.steps_sent = 0;
  const auto next = json("/v1/results/1010/groups/1");
  EXPECT_EQ(json("/v1/results/1009/groups/1"), detail);
  EXPECT_EQ(site.log.steps_sent, 1) << "only the new step";
  EXPECT_EQ(json("/v1/results/1010/groups/1", 1), next) << "from a publisher that kept no window";
}

}  // namespace
}  // namespace comove::http
