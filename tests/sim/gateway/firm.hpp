#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "sim/gateway/rig.hpp"
#include "users/entries.hpp"
#include "users/registry.hpp"
#include "users/trail_reader.hpp"

namespace comove {

/// A secured cluster, and an operator who makes and revokes tokens.
class Firm : public Rig {
 public:
  explicit Firm(std::uint64_t seed, const std::function<void(Cluster&)>& adjust = {})
      : Rig(seed,
            [&](Cluster& made) {
              if (adjust) adjust(made);
              made.credentials = {
                  .authority = "a", .node_token = "n", .feed_token = "f", .view_token = "v"};
            }),
        catalog(start<CatalogClient>("operator", world.machine("operator"), cluster, "operator",
                                     std::vector{users::kTokenPrefix}, CatalogClient::OnChange{})) {
    world.run_for(1s);
  }

  void make(const wire::CatalogChange& change) {
    std::optional<wire::CatalogOutcome> outcome;
    const Handle trying = catalog.change(change, [&](const auto& it) { outcome = it; });
    world.run_until([&] { return outcome.has_value(); }, 10s);
    EXPECT_EQ(outcome.value().verdict(), wire::CatalogOutcome::MADE);
  }

  std::string create(const std::string& name, const users::Rights& rights,
                     const std::vector<std::string>& lines = {}) {
    wire::CatalogChange change;
    const std::string secret = users::add_token(
        change, {.name = "token:" + name, .rights = rights, .lines = lines, .token = name},
        catalog.copy());
    make(change);
    return secret;
  }

  void revoke(const std::string& secret) {
    wire::CatalogChange change;
    users::revoke_token(change, {.token_key = users::token_key(secret)});
    make(change);
  }

  users::Registry& start_registry(const std::string& host) {
    auto& registry = start<users::Registry>(host, world.machine(host), cluster, host);
    registry.follow();
    return registry;
  }

  void end_all_sessions() {
    wire::CatalogChange change;
    users::end_sessions(change, "", world.true_time());
    make(change);
  }

  /// Whether the leader lets this token make the call and send the message, if there is one.
  bool admits(const std::string& token, wire::Hello::Purpose purpose,
              const wire::Message& message = {}) {
    wire::Hello hello = cluster.hello("caller", purpose);
    hello.set_token(token);
    bool is_refused = false;
    std::optional<Dialer> dialer;
    const auto on_open = [&] {
      if (message.kind_case() != wire::Message::KIND_NOT_SET) dialer->send(message);
    };
    const auto on_close = [&](std::string_view reason) {
      is_refused = is_refused || reason.find("token") != std::string_view::npos;
    };
    const auto on_message = [&](wire::Message& answer) {
      on_close(answer.archive().page().error());
    };
    dialer.emplace(
        world.machine("reader"), std::vector<Address>{{leader(), 1}}, hello,
        Dialer::Handlers{.on_open = on_open, .on_message = on_message, .on_close = on_close});
    world.run_for(300ms);
    return !is_refused;
  }

  users::TrailReader read_trail() {
    users::TrailReader reader;
    const auto records = query<wire::Record>(
        [](Archive& archive, auto each, auto done) { return archive.catalog_changes(each, done); });
    for (const wire::Record& record : records.value()) reader.take(record);
    return reader;
  }

  std::string trail() {
    std::string lines;
    for (const std::string& line : read_trail().lines()) lines += line + "\n";
    return lines;
  }

  CatalogClient& catalog;
};

}  // namespace comove
