#include "sim/cluster/promises.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <optional>

#include "sim/cluster/oracle.hpp"

namespace comove::sim {
namespace {

namespace json = boost::json;

constexpr Duration kLateAfter = 2s;
constexpr Duration kStaleAfter = 2s;
/// A publisher keeps this many results for screens that resume.
constexpr int kKeptResults = 64;
/// A screen looks at its own timer this often.
constexpr Duration kScreenTick = 100ms;

/// A sighting, parsed.
struct Message {
  Message(const Sighting& sighting, std::string view_name)
      : at(sighting.at),
        newest(count(sighting.newest)),
        view(std::move(view_name)),
        fields(json::parse(sighting.text).as_object()),
        type(fields.at("type").as_string()) {}

  std::int64_t number(const char* key) const { return fields.at(key).to_number<std::int64_t>(); }
  bool is_result() const { return type == "result"; }

  UnixNanos at;
  std::int64_t newest;
  std::string view;
  json::object fields;
  std::string type;
};

std::vector<Message> parse(const Stream& stream) {
  std::vector<Message> messages;
  messages.reserve(stream.messages.size());
  for (const Sighting& sighting : stream.messages) messages.emplace_back(sighting, stream.view);
  return messages;
}

std::vector<std::vector<std::string>> groups_of(const Message& result) {
  std::vector<std::vector<std::string>> groups;
  for (const json::value& group : result.fields.at("groups").as_array()) {
    groups.push_back(json::value_to<std::vector<std::string>>(group.at("members")));
  }
  return groups;
}

class Checker {
 public:
  explicit Checker(const History& history) : history_(history), oracle_(history.log) {
    for (const wire::Result& result : history.looked_up) {
      stored_[{result.view(), result.version()}] = &result;
    }
  }

  std::vector<std::string> run() {
    check_durable();
    check_returns();
    for (const auto& [id, stream] : history_.written) check_publisher(parse(stream), true);
    check_publisher(parse({"default", history_.polled}), false);
    for (const auto& [name, stream] : history_.shown) {
      const std::vector<Message> messages = parse(stream);
      check_ordered(messages);
      check_goes_stale(messages);
      for (const Message& message : messages) check_result(message);
    }
    return breaches_;
  }

 private:
  using Key = std::pair<std::string, std::int64_t>;

  template <typename... Args>
  void require(bool holds, fmt::format_string<Args...> format, Args&&... args) {
    if (!holds) breaches_.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  /// Each run's quotes are in the log once and in order, at least as far as was acknowledged.
  void check_durable() {
    std::map<SentQuote, std::size_t> places;
    for (const SentQuote& quote : oracle_.quotes()) {
      require(places.emplace(quote, places.size()).second, "durable: a quote is stored twice");
    }
    for (const auto& [id, run] : history_.runs) {
      std::size_t last_place = 0;
      for (std::uint64_t number = 1; number <= run.quotes.size(); ++number) {
        const auto place = places.extract(run.quotes[number - 1]);
        const bool refused = std::ranges::any_of(run.refusals, [&](const auto& range) {
          return range.first() <= number && number <= range.last();
        });
        require(number > run.acked || place.empty() == refused, "durable: quote {} of {} is {}",
                number, run.line, refused ? "refused but stored" : "acknowledged but lost");
        if (place.empty()) continue;
        require(std::exchange(last_place, place.mapped()) <= place.mapped(),
                "durable: quote {} of {} is out of order", number, run.line);
      }
    }
    require(places.empty(), "durable: {} stored quotes were never sent", places.size());
  }

  void check_returns() {
    std::vector<std::string> symbols;
    for (const wire::Record& record : history_.log) {
      if (!record.has_seal()) continue;
      const wire::Step& step = record.seal();
      symbols.insert(symbols.end(), step.new_symbols().begin(), step.new_symbols().end());
      Oracle::Returns logged;
      for (int i = 0; i < step.returns_size(); ++i) logged[symbols.at(i)] = step.returns(i);
      require(logged == oracle_.returns(step.version()), "replayable: the returns of {} differ",
              step.version());
    }
  }

  void check_publisher(const std::vector<Message>& messages, bool is_stream) {
    if (is_stream) check_ordered(messages);
    for (const Message& message : messages) {
      check_result(message);
      const auto newest = stored_.find({message.view, message.newest});
      if (!message.is_result() || newest == stored_.end()) continue;
      const Duration idle = message.at - to_time(newest->second->decided_at_ns());
      require(idle <= kStaleAfter, "stale: {} was served {:.0f} ms after the last new version",
              message.number("version"), to_millis(idle));
      require(newest->second->decided_at_ns() <= count(message.at),
              "stale: {} claims to be decided in the future", message.newest);
    }
  }

  void check_ordered(const std::vector<Message>& messages) {
    std::optional<std::int64_t> covered;
    for (const Message& message : messages) {
      if (!message.is_result() && message.type != "skipped") continue;
      const std::int64_t from = message.number(message.is_result() ? "version" : "from");
      const std::int64_t to = message.number(message.is_result() ? "version" : "to");
      require(from <= to && from == covered.value_or(from - 1) + 1,
              "ordered: {} to {} came after {}", from, to, covered.value_or(0));
      covered = to;
      if (message.is_result() || message.fields.at("reason") != "not kept") continue;
      require(message.at - to_version(to) >= kKeptResults * 1s,
              "ordered: {} was not kept, though it is recent", to);
    }
  }

  /// A screen never sits on a result for longer than it takes to go stale.
  void check_goes_stale(const std::vector<Message>& messages) {
    std::optional<UnixNanos> showing_since;
    const auto check_at = [&](UnixNanos now) {
      require(!showing_since || now - *showing_since <= kStaleAfter + kScreenTick,
              "stale: a screen showed one result for {:.0f} ms",
              to_millis(now - showing_since.value_or(now)));
    };
    for (const Message& message : messages) {
      check_at(message.at);
      if (message.is_result()) showing_since = message.at;
      if (message.type == "stale") showing_since.reset();
    }
    check_at(history_.ended_at);
  }

  void check_result(const Message& message) {
    if (!message.is_result()) return;
    const std::int64_t version = message.number("version");
    const Duration age = message.at - to_version(version);
    require(age <= kLateAfter || message.fields.at("late").as_bool(),
            "timely: {} was {:.0f} ms old and not marked", version, to_millis(age));
    require(age >= 0s && message.number("age_ms") + 1 >= to_millis(age),
            "timely: {} was {:.0f} ms old, not {}", version, to_millis(age),
            message.number("age_ms"));

    json::object answer = message.fields;
    answer.erase("late");
    answer.erase("age_ms");
    const Key key{message.view, version};
    const auto [first, is_new] = answers_.emplace(key, answer);
    require(first->second == answer, "one-answer: screens disagree on {}", version);
    if (!is_new) return;

    std::vector<std::vector<std::string>> stored;
    if (stored_.contains(key)) {
      for (const wire::Group& group : stored_.at(key)->groups()) {
        stored.emplace_back(group.members().begin(), group.members().end());
      }
    }
    require(stored_.contains(key) && stored == groups_of(message),
            "one-answer: looking up {} gives something else", version);
    require(oracle_.is_sealed(version), "replayable: {} is not in the log", version);
    if (oracle_.is_sealed(version)) check_true(message, oracle_.graph(version, message.view));
  }

  void check_true(const Message& result, const Oracle::Graph& graph) {
    const std::int64_t version = result.number("version");
    require(result.fields.at("digest").as_string() == fmt::format("{:016x}", graph.digest) &&
                2 * result.number("edges") == std::ssize(graph.edges),
            "replayable: the graph of {} in {} differs", version, result.view);
    require(result.fields.at("threshold").to_number<double>() == graph.threshold_e4 / 1e4,
            "true: {} has the wrong threshold", version);

    std::set<std::string> left = graph.symbols;
    const auto joins = [&](const std::string& symbol, const std::vector<std::string>& members) {
      return std::ranges::all_of(members, [&](const std::string& member) {
        return member == symbol || graph.edges.contains({symbol, member});
      });
    };
    std::size_t largest = left.size();
    const auto groups = groups_of(result);
    for (const auto& members : groups) {
      require(members.size() >= 3 && std::exchange(largest, members.size()) >= members.size(),
              "true: the groups of {} have the wrong sizes", version);
      for (const std::string& member : members) {
        require(left.erase(member) == 1 && joins(member, members),
                "true: {} is no member of its clique in {}", member, version);
      }
      for (const std::string& other : left) {
        require(!joins(other, members), "true: {} extends a group of {}", other, version);
      }
    }
    if (groups.size() == 3) return;
    for (const auto& [a, b] : graph.edges) {
      const auto completes = [&](const auto& c) { return c != a && c != b && joins(c, {a, b}); };
      require(!left.contains(a) || !left.contains(b) || std::ranges::none_of(left, completes),
              "true: {} leaves out a clique", version);
    }
  }

  const History& history_;
  Oracle oracle_;
  std::map<Key, const wire::Result*> stored_;
  std::map<Key, json::object> answers_;
  std::vector<std::string> breaches_;
};

}  // namespace

std::vector<std::string> find_breaches(const History& history) { return Checker(history).run(); }

Duration worst_latency(const Stream& screen, Version from, Version to) {
  std::map<Version, Duration> waits;
  for (const Message& message : parse(screen)) {
    if (!message.is_result()) continue;
    const Version version = to_version(message.number("version"));
    waits[version] = message.at - version;
  }
  Duration worst{};
  for (Version version = from; version <= to; version += 1s) {
    worst = std::max<Duration>(worst, waits.contains(version) ? waits[version] : 1h);
  }
  return worst;
}

}  // namespace comove::sim
