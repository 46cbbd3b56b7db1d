#include "sim/cluster/promises.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <deque>
#include <optional>
#include <set>

#include "sim/cluster/log_audit.hpp"
#include "wire/result.hpp"

namespace comove::sim {
namespace {

namespace json = boost::json;

constexpr Duration kLateAfter = 2s;
constexpr Duration kStaleAfter = 2s;
/// A publisher keeps this many results for screens that resume.
constexpr int kKeptResults = 64;
/// A screen that leaves more results than this unread is moved to the newest.
constexpr int kMaxUnread = 16;
/// A screen looks at its own timer this often.
constexpr Duration kScreenTick = 100ms;

/// A sighting, parsed.
struct Message {
  Message(const Sighting& sighting, const Stream& stream)
      : at(sighting.at),
        newest(count(sighting.newest)),
        view(stream.view),
        groups_first(stream.groups_first),
        fields(json::parse(sighting.text).as_object()),
        type(fields.at("type").as_string()) {}

  std::int64_t number(const char* key) const { return fields.at(key).to_number<std::int64_t>(); }
  bool is_result() const { return type == "result"; }
  bool is_skip() const { return type == "skipped"; }
  bool gives_up_graphs() const { return type == "graph" && fields.contains("not_kept"); }
  /// The versions that a result or a skip covers.
  std::int64_t from() const { return number(is_result() ? "version" : "from"); }
  std::int64_t to() const { return number(is_result() ? "version" : "to"); }

  UnixNanos at;
  std::int64_t newest;
  std::string view;
  bool groups_first;
  json::object fields;
  std::string type;
};

std::vector<Message> parse(const Stream& stream) {
  std::vector<Message> messages;
  messages.reserve(stream.messages.size());
  for (const Sighting& sighting : stream.messages) messages.emplace_back(sighting, stream);
  return messages;
}

/// Whether a whole result or a `graph` message says of the graph what the stored result does.
bool has_graph_of(const Message& shown, const wire::Result* stored) {
  if (stored == nullptr) return false;
  if (shown.fields.contains("graph_missing")) return stored->graph_missing();
  return wire::is_whole(*stored) && shown.fields.contains("digest") &&
         shown.fields.at("digest").as_string() == fmt::format("{:016x}", stored->digest()) &&
         std::cmp_equal(shown.number("edges"), stored->edges());
}

/// Whether a screen's result says what the stored one does.
bool is_copy_of(const Message& shown, const wire::Result* stored) {
  if (stored == nullptr) return false;
  json::array groups;
  for (const wire::Group& group : stored->groups()) {
    groups.emplace_back(json::array(group.members().begin(), group.members().end()));
  }
  json::array shown_groups;
  for (const json::value& group : shown.fields.at("groups").as_array()) {
    shown_groups.push_back(group.at("members"));
  }
  const json::object& stages = shown.fields.at("stages_ms").as_object();
  const auto is_at = [&](const char* stage, std::int64_t time_ns) {
    const double stored_ms = to_millis(to_time(time_ns) - to_version(stored->version()));
    return std::abs(stages.at(stage).to_number<double>() - stored_ms) < 0.1;
  };
  // A log that loses its tail may keep an early result, and make it whole a second time.
  return shown_groups == groups && is_at("decided", stored->decided_at_ns()) &&
         (!stages.contains("whole") || is_at("whole", stored->whole_at_ns())) &&
         (shown.groups_first ? shown.fields.contains("graph_pending")
                             : has_graph_of(shown, stored)) &&
         shown.fields.contains("unaided") == stored->unaided() &&
         shown.fields.at("threshold").to_number<double>() == stored->threshold_e4() / 1e4;
}

json::value late_quotes_of(const wire::Result& result) {
  json::object counts;
  for (const wire::LineReport& line : result.lines()) {
    if (line.late_quotes() > 0) counts[line.name()] = line.late_quotes();
  }
  return counts;
}

/// Whether the message lists exactly the stored result's overdue lines, and has no empty list.
bool has_overdue_lines_of(const Message& shown, const wire::Result& stored) {
  json::array names;
  for (const wire::LineReport& line : stored.lines()) {
    if (line.overdue()) names.emplace_back(line.name());
  }
  const json::value* told = shown.fields.if_contains("overdue_lines");
  return names.empty() ? told == nullptr : told != nullptr && *told == names;
}

/// Whether a publisher need no longer hold the version at the time of `message`. It keeps none of
/// the results of a view that has been removed.
bool may_have_dropped(const LogAudit& log, const Message& message, std::int64_t version) {
  return log.results_from(message.view, version + 1, message.at) >= kKeptResults ||
         log.has_removed(message.view, version, message.at);
}

/// Judges what publishers wrote and screens showed, against the audited log.
class Checker : Breaches {
 public:
  explicit Checker(const History& history) : history_(history) {
    for (const LogCopy& log : history.logs) audits_.emplace_back(log);
  }

  std::vector<std::string> run() {
    for (const LogAudit& audit : audits_) audit.check(history_, *this);
    for (const auto& [id, stream] : history_.written) {
      const std::vector<Message> messages = parse(stream);
      check_ordered(messages);
      check_publisher(messages);
      check_written_skips(messages);
      check_graphs_given_up(messages);
    }
    check_publisher(parse({"default", history_.polled}));
    for (const auto& [name, stream] : history_.shown) {
      const std::vector<Message> messages = parse(stream);
      check_ordered(messages);
      check_goes_stale(messages);
      check_graphs(messages);
      check_graphs_given_up(messages);
      for (const Message& message : messages) {
        check_result(message);
        if (message.is_skip()) check_shown_skip(message);
      }
    }
    return found;
  }

 private:
  /// The log of the time of `message`, and then the ones before it, whose results a publisher may
  /// still be passing on.
  std::vector<const LogAudit*> logs_until(const Message& message) const {
    std::vector<const LogAudit*> logs;
    for (std::size_t i = 0; i < audits_.size(); ++i) {
      if (i == 0 || history_.logs[i - 1].read_at <= message.at)
        logs.insert(logs.begin(), &audits_[i]);
    }
    return logs;
  }

  void check_publisher(const std::vector<Message>& messages) {
    for (const Message& message : messages) {
      if (!message.is_result()) continue;
      check_result(message);
      // After a loss, two logs may each have decided the publisher's newest version.
      std::vector<Duration> idle;
      for (const LogAudit* log : logs_until(message)) {
        const wire::Result* newest = log->result(message.view, message.newest);
        if (newest == nullptr) continue;
        const std::int64_t whole_at_ns = message.groups_first ? 0 : newest->whole_at_ns();
        idle.push_back(message.at - to_time(std::max(newest->decided_at_ns(), whole_at_ns)));
      }
      const auto is_recent = [](Duration time) { return 0s <= time && time <= kStaleAfter; };
      require(idle.empty() || std::ranges::any_of(idle, is_recent),
              "stale: {} was served {:.0f} ms after the last new version", message.from(),
              idle.empty() ? 0 : to_millis(idle.front()));
    }
  }

  void check_ordered(const std::vector<Message>& messages) {
    std::optional<std::int64_t> covered;
    for (const Message& message : messages) {
      if (!message.is_result() && !message.is_skip()) continue;
      const std::int64_t from = message.from();
      require(from <= message.to() && from == covered.value_or(from - 1) + 1,
              "ordered: {} to {} came after {}", from, message.to(), covered.value_or(0));
      covered = message.to();
    }
  }

  void check_written_skips(const std::vector<Message>& messages) {
    bool has_begun = false;
    for (const Message& message : messages) {
      if (!message.is_result() && !message.is_skip()) continue;
      if (!std::exchange(has_begun, true)) beginnings_.emplace(message.view, message.from());
      if (!message.is_skip()) continue;
      const std::string reason{message.fields.at("reason").as_string()};
      for (std::int64_t version = message.from(); version <= message.to(); ++version) {
        written_skips_.emplace(message.view, version, reason);
        const auto is_true_of = [&](const LogAudit* log) {
          if (reason == "not kept") return may_have_dropped(*log, message, version);
          if (reason == "slow reader") {
            return log->results_from(message.view, message.from(), message.at) > kMaxUnread;
          }
          if (reason == "no graph" && message.groups_first) return false;
          return log->explains(reason, message.view, version);
        };
        require(std::ranges::any_of(logs_until(message), is_true_of),
                "ordered: {} in {} was skipped as \"{}\", which is not so", version, message.view,
                reason);
      }
    }
  }

  /// A graph is `not_kept` only if its result need not be, or if the log has lost its tail.
  void check_graphs_given_up(const std::vector<Message>& messages) {
    for (const Message& message : messages) {
      if (!message.gives_up_graphs()) continue;
      const std::int64_t version = message.number("version");
      const std::vector<const LogAudit*> logs = logs_until(message);
      const auto excuses = [&](const LogAudit* log) {
        const wire::Result* had = log->result(message.view, version);
        const wire::Result* has = logs.front()->result(message.view, version);
        const bool is_lost =
            had != nullptr && (has == nullptr || has->decided_at_ns() != had->decided_at_ns());
        return is_lost || may_have_dropped(*log, message, version);
      };
      require(std::ranges::any_of(logs, excuses),
              "ordered: the graph of {} in {} was called not kept, which is not so", version,
              message.view);
    }
  }

  /// A screen passes on a publisher's reason. Its own one is that two began at different versions.
  void check_shown_skip(const Message& skip) {
    const std::string reason{skip.fields.at("reason").as_string()};
    for (std::int64_t version = skip.from(); version <= skip.to(); ++version) {
      require(reason == "changed publisher" ? beginnings_.contains({skip.view, skip.to() + 1})
                                            : written_skips_.contains({skip.view, version, reason}),
              "ordered: a screen made up \"{}\" for {} in {}", reason, version, skip.view);
    }
  }

  /// A screen that takes groups first is told of each graph once, after its groups. Unless the log
  /// has lost its tail, none is passed over.
  void check_graphs(const std::vector<Message>& messages) {
    std::set<std::int64_t> awaited;
    for (const Message& message : messages) {
      if (message.is_result() && message.groups_first) awaited.insert(message.to());
      if (message.type != "graph") continue;
      const std::int64_t version = message.number("version");
      require(awaited.erase(version) == 1, "ordered: the graph of {} came unawaited", version);
      if (message.gives_up_graphs()) continue;
      const auto agrees = [&](const LogAudit* log) {
        return has_graph_of(message, log->result(message.view, version));
      };
      require(std::ranges::any_of(logs_until(message), agrees),
              "one-answer: looking up the graph of {} gives something else", version);
    }
    if (audits_.size() > 1 || awaited.empty()) return;
    const std::string& view = messages.front().view;
    for (const std::int64_t version : awaited) {
      const auto is_later = [&](const Message& message) {
        return message.type == "graph" && message.number("version") == version + 1;
      };
      require(std::ranges::none_of(messages, is_later),
              "ordered: a screen was never told of the graph of {} in {}", version, view);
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

    const std::vector<const LogAudit*> logs = logs_until(message);
    const auto holder = std::ranges::find_if(logs, [&](const LogAudit* log) {
      return is_copy_of(message, log->result(message.view, version));
    });
    require(holder != logs.end(), "one-answer: looking up {} in {} gives something else", version,
            message.view);
    if (holder == logs.end()) return;
    const wire::Result& stored = *(*holder)->result(message.view, version);
    const json::value* told = message.fields.if_contains("late_quotes");
    require(told != nullptr && *told == late_quotes_of(stored),
            "faithful: a screen was not told the late quotes of {}", version);
    require(has_overdue_lines_of(message, stored),
            "faithful: a screen was not told the overdue lines of {}", version);
    require(!(*holder)->is_dead(version), "stale: {} was served, though the quotes had stopped",
            version);

    json::object answer = message.fields;
    // A publisher that has not read the results before this one leaves its events out.
    if (const json::value* events = answer.if_contains("events")) {
      require(events_.emplace(stored.SerializeAsString(), *events).first->second == *events,
              "one-answer: screens disagree on the events of {}", version);
    }
    for (const char* key : {"late", "age_ms", "events"}) answer.erase(key);
    const auto first =
        answers_.emplace(std::pair{stored.SerializeAsString(), message.groups_first}, answer).first;
    require(first->second == answer, "one-answer: screens disagree on {}", version);
  }

  const History& history_;
  std::deque<LogAudit> audits_;
  std::map<std::pair<std::string, bool>, json::object> answers_;
  std::map<std::string, json::value> events_;
  /// The view and the first version of each connection to a publisher.
  std::set<std::pair<std::string, std::int64_t>> beginnings_;
  std::set<std::tuple<std::string, std::int64_t, std::string>> written_skips_;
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
