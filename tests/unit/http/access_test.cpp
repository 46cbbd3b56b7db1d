#include "http/access.hpp"

#include <gmock/gmock.h>

#include <boost/beast/http/write.hpp>
#include <boost/json.hpp>
#include <sstream>

#include "http/routes.hpp"
#include "unit/http/site.hpp"

namespace comove::http {
namespace {

using testing::HasSubstr;

std::string header(std::string_view name, std::string_view value) {
  return fmt::format("{}: {}\r\n", name, value);
}

std::string ticket_for(const Cluster& cluster, UnixNanos until) {
  return users::Keyring{cluster}.ticket(
      {.name = "user:ann", .rights = {users::Right::kRead}, .session = "1", .until = until});
}

TEST(Access, EvenOnLoopbackOnlyOurOwnPagesMayRead) {
  Site site{false};
  const auto open_from = [&](const std::string& origin) {
    return site.get("/v1/stream", kUpgrade + header("Origin", origin)).result();
  };
  for (const char* foreign : {"http://example.test", "null", "http://127.0.0.1:1", ""}) {
    EXPECT_EQ(open_from(foreign), Status::forbidden) << foreign;
  }
  const std::string sibling = fmt::format("http://localhost:{}", site.port(1));
  EXPECT_EQ(open_from(sibling), Status::switching_protocols);
  EXPECT_EQ(site.get("/v1/cluster", header("Origin", sibling))[Field::access_control_allow_origin],
            sibling);
  EXPECT_EQ(site.get("/v1/cluster", header("Origin", "http://example.test"))
                .count(Field::access_control_allow_origin),
            0);
}

TEST(Access, APageAtAnotherAddressMustItselfShowASecret) {
  const std::string origin = header("Origin", "https://desk.test");
  for (const bool secured : {false, true}) {
    Site site{secured};
    const Access access{site.env, site.cluster, "test"};
    const std::string ticket = ticket_for(site.cluster, site.now() + 1h);
    const auto pass = [&] { return boost::json::parse(site.get("/v1/cluster").body()).at("pass"); };
    const std::string secret = secured ? ticket : std::string(pass().as_string());
    const auto open_with = [&](const std::string& headers) {
      return site.get("/v1/stream", std::string(kUpgrade).append(origin).append(headers), 1)
          .result();
    };
    const auto offer = [](const std::string& text) {
      return header("Sec-WebSocket-Protocol", "comove, ticket." + text);
    };
    EXPECT_EQ(site.get("/main.js", origin).result(), Status::ok);
    EXPECT_EQ(open_with(offer(secret)), Status::switching_protocols);
    for (const std::string& wrong :
         {users::Keyring{site.cluster}.sign("pass"), site.cluster.id, std::string()}) {
      EXPECT_EQ(open_with(offer(wrong)), Status::forbidden);
    }
    EXPECT_EQ(open_with(header("Cookie", access.cookie_name() + "=" + ticket)), Status::forbidden);
  }
}

TEST(Access, AForeignNameThatResolvesToUsIsRefused) {
  Site site{false};
  const auto as_host = [&](std::string_view host) {
    return site.send("GET /v1/cluster HTTP/1.1\r\n" + header("Host", host) + "\r\n").result();
  };
  EXPECT_EQ(as_host("rebound.test:80"), Status::forbidden);
  EXPECT_EQ(as_host("127.0.0.1.rebound.test"), Status::forbidden);
  EXPECT_EQ(as_host("LOCALHOST:9"), Status::ok);
  EXPECT_EQ(as_host("[::1]:9"), Status::ok);
}

TEST(Access, WithCredentialsOnlyTheViewTokenOpensTheData) {
  Site site{true};
  const Credentials& credentials = site.cluster.credentials;
  EXPECT_EQ(site.get("/").result(), Status::ok);
  for (const char* target : {"/v1/stream", "/v1/latest", "/v1/cluster", "/v1/instruments",
                             "/v1/results/1", "/v1/sizes", "/v1/events"}) {
    EXPECT_EQ(site.get(target, kUpgrade).result(), Status::unauthorized) << target;
  }
  const auto with = [&](const std::string& token) {
    return site.get("/v1/cluster", header("Authorization", "Bearer " + token)).result();
  };
  EXPECT_EQ(with(credentials.view_token), Status::ok);
  EXPECT_EQ(with(credentials.feed_token), Status::unauthorized);
  EXPECT_EQ(with(credentials.view_token.substr(1)), Status::unauthorized);
}

TEST(Access, EveryRouteButThoseOfSigningInHasARuleThatHolds) {
  Site site{true};
  const Credentials& credentials = site.cluster.credentials;
  const users::Keyring keys{site.cluster};
  Cluster foreign = site.cluster;
  foreign.credentials.node_token = "another";
  const std::map<std::string, Status> refused{
      {"", Status::unauthorized},
      {"wrong", Status::unauthorized},
      {credentials.feed_token, Status::unauthorized},
      {credentials.node_token, Status::unauthorized},
      {ticket_for(site.cluster, site.now()), Status::unauthorized},
      {ticket_for(foreign, site.now() + 1h), Status::unauthorized},
      {keys.ticket({.name = "user:carl", .session = "1"}), Status::forbidden}};
  std::vector<std::string_view> open;
  for (const RouteEntry& entry : routes()) {
    if (!entry.needs) {
      open.push_back(entry.path);
      continue;
    }
    std::string path{entry.path};
    std::ranges::replace(path, '*', '1');
    const auto status = [&](std::string_view method, const std::string& secret) {
      return site
          .send(fmt::format("{} {} HTTP/1.1\r\nHost: 127.0.0.1\r\n{}\r\n", method, path,
                            header("Authorization", "Bearer " + secret)))
          .result();
    };
    const char* const reading = entry.route == Route::kSymbolList ? "POST" : "GET";
    for (const auto& [secret, refusal] : refused) {
      EXPECT_EQ(status(reading, secret), refusal) << path;
      for (const char* method : {"GET", "POST", "PUT", "DELETE"}) {
        EXPECT_THAT(status(method, secret), testing::AnyOf(refusal, Status::method_not_allowed))
            << path;
      }
    }
    for (const auto& secret : {credentials.view_token, ticket_for(site.cluster, site.now() + 1h)}) {
      EXPECT_NE(status(reading, secret), Status::unauthorized) << path;
      EXPECT_NE(status(reading, secret), Status::forbidden) << path;
    }
  }
  EXPECT_THAT(open, testing::ElementsAre("/v1/session", "/v1/sign-on", "/v1/signed-on"));
}

TEST(Access, ABrowserSignsInOnceAndCanReachEveryPublisher) {
  Site site{true};
  const Response signed_in =
      site.send("POST /v1/session HTTP/1.1\r\nHost: 127.0.0.1\r\n" +
                header("Authorization", "Bearer " + site.cluster.credentials.view_token) + "\r\n");
  const std::string cookie{signed_in[Field::set_cookie]};
  EXPECT_THAT(cookie, HasSubstr("; Secure; HttpOnly; SameSite=Strict"));
  EXPECT_THAT(cookie, testing::Not(HasSubstr(site.cluster.credentials.view_token)));

  const Response described =
      site.get("/v1/cluster", header("Cookie", "a=b; " + cookie.substr(0, cookie.find(';'))));
  const std::string ticket{boost::json::parse(described.body()).at("ticket").as_string()};
  const Response opened =
      site.get("/v1/stream",
               kUpgrade + header("Origin", fmt::format("https://127.0.0.1:{}", site.port(0))) +
                   header("Sec-WebSocket-Protocol", "comove, ticket." + ticket),
               1);
  EXPECT_EQ(opened.result(), Status::switching_protocols);
  EXPECT_EQ(opened[Field::sec_websocket_protocol], "comove");
}

TEST(Access, AnAnswerIsWithheldIfItsShareEndsWhileItIsRead) {
  Site site{true};
  wire::ListView list;
  list.set_owner("user:bob");
  list.add_shares("user:ann");
  site.log.define("own@user:bob", false, list);
  site.log.decide_list(site.now(), "own@user:bob");
  list.clear_shares();
  const Version next = site.now() + 1000s;
  bool is_changed = false;
  site.log.on_query = [&](const wire::Query& query) {
    if (query.kind() != wire::Query::RESULTS || query.from() != count(next)) return;
    if (std::exchange(is_changed, true)) return;
    site.log.define("own@user:bob", false, list);
    site.log.decide_list(next, "own@user:bob");
  };
  const std::string target = fmt::format("/v1/results/{}?view=own@user:bob", count(next));
  const std::string ann = header("Authorization", "Bearer " + ticket_for(site.cluster, next));
  Response response;
  for (int tries = 0; !is_changed && tries < 100; ++tries) response = site.get(target, ann);
  ASSERT_TRUE(is_changed);
  EXPECT_THAT(response.body(), testing::Not(HasSubstr("S0")));
}

TEST(Access, TheAnswerThatSignsInAUserWithManyTeamsPassesAProxy) {
  Site site{true};
  for (const std::size_t bytes : {8, 36, 90}) {
    users::Caller ann{.name = "user:ann@example.com",
                      .rights = {users::Right::kRead},
                      .session = "1",
                      .until = site.now() + 1h};
    while (ann.teams.size() < 2500 / bytes) ann.teams.push_back(random_hex(bytes / 2));
    const users::Keyring keys{site.cluster};
    const Catalog catalog;
    const std::string ticket = keys.ticket(ann);
    EXPECT_LE(ticket.size(), Access::kMaxTicketBytes);
    EXPECT_EQ(keys.identify(ticket, &catalog, site.now()).caller.teams, ann.teams);
    const Response response = site.send("POST /v1/session HTTP/1.1\r\nHost: 127.0.0.1\r\n" +
                                        header("Authorization", "Bearer " + ticket) + "\r\n");
    ASSERT_EQ(response.result(), Status::no_content);
    std::ostringstream head;
    head << response.base();
    // The redirect after a single sign-on also has an address, and removes a cookie.
    EXPECT_LE(head.str().size() - ticket.size() + Access::kMaxTicketBytes + 950, 4096);
  }
}

TEST(Access, SubprotocolsMayComeInSeveralHeaders) {
  Site site{true};
  const std::string ticket = "ticket." + ticket_for(site.cluster, site.now() + 1h);
  for (const auto& offers : {std::array<std::string, 2>{"comove", ticket},
                             std::array<std::string, 2>{ticket, "chat,\tcomove"}}) {
    const Response opened =
        site.get("/v1/stream", kUpgrade + header("Sec-WebSocket-Protocol", offers[0]) +
                                   header("Sec-WebSocket-Protocol", offers[1]));
    EXPECT_EQ(opened.result(), Status::switching_protocols);
    EXPECT_EQ(opened[Field::sec_websocket_protocol], "comove");
  }
}

TEST(Access, ATicketExpiresAndCannotBeExtended) {
  const Cluster cluster{.credentials = {.authority = "set", .view_token = "secret"}};
  const auto check = [&](const std::string& ticket, std::int64_t now) {
    const Catalog catalog;
    return users::Keyring{cluster}.identify(ticket, &catalog, to_version(now));
  };
  const std::string ticket = ticket_for(cluster, to_version(2000));
  const std::string longer = ticket_for(cluster, to_version(9000));
  EXPECT_EQ(check(ticket, 1999).caller.until, to_version(2000));
  EXPECT_EQ(check(ticket, 2000).verdict, users::Verdict::kUnknown);
  EXPECT_EQ(
      check(longer.substr(0, longer.find('.')) + ticket.substr(ticket.find('.')), 1999).verdict,
      users::Verdict::kUnknown);
}

}  // namespace
}  // namespace comove::http
