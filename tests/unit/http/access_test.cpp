#include "http/access.hpp"

#include <gmock/gmock.h>

#include <boost/json.hpp>

#include "unit/http/site.hpp"

namespace comove::http {
namespace {

using testing::HasSubstr;

std::string header(std::string_view name, std::string_view value) {
  return fmt::format("{}: {}\r\n", name, value);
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
    const Access access{site.cluster};
    const std::string secret = secured ? access.ticket(site.now() + 1h) : access.pass();
    const auto open_with = [&](const std::string& headers) {
      return site.get("/v1/stream", std::string(kUpgrade).append(origin).append(headers), 1)
          .result();
    };
    const auto offer = [](const std::string& text) {
      return header("Sec-WebSocket-Protocol", "comove, ticket." + text);
    };
    const std::string cookie = access.cookie(site.now() + 1h, site.now());
    EXPECT_EQ(site.get("/main.js", origin).result(), Status::ok);
    EXPECT_EQ(open_with(offer(secret)), Status::switching_protocols);
    EXPECT_EQ(open_with(offer(secured ? access.pass() : site.cluster.id)), Status::forbidden);
    EXPECT_EQ(open_with(header("Cookie", cookie.substr(0, cookie.find(';')))), Status::forbidden);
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

TEST(Access, SubprotocolsMayComeInSeveralHeaders) {
  Site site{true};
  const std::string ticket = "ticket." + Access{site.cluster}.ticket(site.now() + 1h);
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
  const Access access{cluster};
  const auto check = [&](const std::string& ticket, std::int64_t now) {
    Request request;
    request.set(Field::authorization, "Bearer " + ticket);
    return access.authenticate(request, to_version(now));
  };
  const std::string ticket = access.ticket(to_version(2000));
  EXPECT_EQ(check(ticket, 1999), to_version(2000));
  EXPECT_THROW(check(ticket, 2000), Refusal);
  EXPECT_THROW(check("9" + ticket, 1999), Refusal);
}

}  // namespace
}  // namespace comove::http
