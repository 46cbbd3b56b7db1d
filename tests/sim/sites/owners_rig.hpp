#pragma once

#include <set>

#include "roles/gateway/sites/line_owners.hpp"
#include "sim/sites/expectations.hpp"
#include "wire/settings.hpp"

namespace comove::sim {

class LineOwners : public testing::Test {
 protected:
  explicit LineOwners(std::uint64_t seed = 1) : sites(seed) {}

  /// Offers that log a quote of the line, with the count of runs as its cursor.
  FeedClient& offer(const std::string& line, const std::string& log, Duration stay = 2s) {
    sites.kill_producer(line);
    SiteProducer& producer =
        sites.run({.options = {.line = line, .history = true}, .stays_past = true, .log = log});
    FeedClient& client = producer.client();
    const Quote quote{sites.world.true_time(), client.symbol("A"), {1}, {1}};
    client.send({&quote, 1}, std::to_string(++runs));
    producer.end();
    sites.world.run_for(stay);
    return client;
  }

  bool takes(const std::string& line, const std::string& log) {
    return offer(line, log).acked() == 1;
  }

  void expect_refused(const std::string& line, const std::string& log, const std::string& owner) {
    const FeedClient& client = offer(line, log);
    EXPECT_EQ(client.acked(), 0U);
    EXPECT_THAT(client.trouble(), testing::HasSubstr("belongs to " + owner));
  }

  void give_lines(const std::string& site, const std::vector<std::string>& lines) {
    sites.give_lines(site, lines);
    sites.world.run_for(4s);
  }

  /// As `comove retire site.east --gone`.
  void call_east_gone(std::string_view cursor = kGoneCursor) {
    SiteProducer& command =
        sites.run({.options = {.line = "site.east", .history = true, .existing = true},
                   .stays_past = true,
                   .log = "",
                   .machine = "remover"});
    command.client().send({}, cursor);
    command.end();
    sites.world.run_for(2s);
  }

  /// Nothing but its cursor is left of an earlier line of that log.
  void displace_at(const std::string& log) {
    for (int i = 0; i < wire::kMaxLines + 260; ++i) {
      const std::string line = fmt::format("{}-other-{}", log.empty() ? "home" : log, i);
      offer(line, log, 50ms);
      sites.kill_producer(line);
    }
  }

  /// The lines that have quotes in several logs.
  std::vector<std::string> split_lines() {
    std::map<std::string, std::set<std::string>> logs;
    for (const std::string& log : SiteWorld::kLogs) {
      for (const wire::Record& record : sites.read_log(log)) {
        if (!record.quotes().packed().empty()) logs[record.quotes().line()].insert(log);
      }
    }
    std::vector<std::string> split;
    for (const auto& [line, its] : logs) {
      if (its.size() > 1) split.push_back(line);
    }
    return split;
  }

  SiteWorld sites;
  int runs = 0;
};

}  // namespace comove::sim
