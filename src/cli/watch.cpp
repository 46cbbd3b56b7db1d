#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <cstring>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/error.hpp"
#include "cli/alert_reader.hpp"
#include "cli/collection.hpp"
#include "cli/commands.hpp"
#include "cli/gap_filler.hpp"
#include "cli/output.hpp"
#include "cli/version_flag.hpp"
#include "cli/watch_outputs.hpp"
#include "cluster/cluster_file.hpp"
#include "screen/client.hpp"
#include "screen/encode.hpp"
#include "screen/json.hpp"
#include "screen/text.hpp"
#include "system/open_files.hpp"

namespace comove::cli {
namespace {

constexpr Duration kSettlePeriod = 200ms;
constexpr Duration kAskingPeriod = 200ms;
constexpr Duration kCheckDelay = 1s;
/// No log is stopped, restored, founded and given new results so soon.
constexpr Duration kLogLifetime = 500ms;

struct WatchFlags {
  std::string cluster;
  std::vector<std::string> views{""};
  std::optional<std::int64_t> after;
  std::uint64_t count = 0;
  bool json = false;
  bool groups_first = false;
  bool fill = false;
  bool alerts = false;
  std::string position;
  kafka::Place topic;
};

bool may_have_history(const screen::Message& stale) {
  return stale.reason != "no quorum" && stale.reason != "no publisher";
}

std::string text_of(const boost::json::object& alert) {
  const std::string rule = cell_of(alert, "rule");
  const std::string origin = rule.empty() ? "" : rule + " in " + cell_of(alert, "view") + ": ";
  return fmt::format("{}  {}{}", cell_of(alert, "time"), origin, cell_of(alert, "text"));
}

class Watcher {
 public:
  explicit Watcher(const WatchFlags& flags) : flags_(flags) {
    if (!flags.position.empty()) position_.emplace(flags.position, cluster_.id);
    if (!flags.topic.url.empty()) writer_.emplace(flags.topic);
    if (position_ && writer_) position_->keep_partitions(*writer_);
    if (flags.alerts || flags.fill || position_ || writer_) publishers_.emplace(cluster_);
    if (flags.alerts) {
      follow_alerts();
      return;
    }
    if (const std::size_t sockets = 2 * flags.views.size(); reserve_sockets(sockets) < sockets) {
      throw Error("these views take {} connections; raise `ulimit -n`, or give fewer", sockets);
    }
    for (const std::string& view : flags.views) {
      if (results_.try_emplace(view).second) follow(view);
    }
  }

  void run() {
    const Handle interrupt = env_.on_interrupt([this] { env_.stop(); });
    settle();
    env_.run();
    settle();
  }

 private:
  /// One view's subscription, from its position on.
  struct Stream {
    std::optional<GapFiller> filler;
    std::optional<screen::Client> client;
    /// The log may have been restored since its last result.
    bool is_in_doubt = true;
    /// It is about to start again, and what it brings meanwhile is dropped.
    Handle restart;
    /// The check that a stale message has put off.
    Handle checking;
  };

  void follow(const std::string& view) {
    screen::Client::Options options{
        .view = view.empty() && position_ ? position_->first_view() : view,
        .publishers = screen::publisher_addresses(cluster_),
        .first = first_};
    // A saved position could not say which graphs are still to come.
    options.groups_first = flags_.groups_first || (!flags_.json && !position_ && !writer_);
    if (position_) options.after = position_->after(view);
    if (flags_.after && !options.after) options.after = to_version(*flags_.after);
    streams_.erase(view);
    Stream& stream = streams_[view];
    stream.client.emplace(
        env_, cluster_, options,
        screen::Client::Handlers{.on_message = std::bind_front(&Watcher::take, this, view),
                                 .on_close = std::bind_front(&Watcher::note_closed, this, view),
                                 .on_link = std::bind_front(&Watcher::note_link, this, view)});
  }

  /// No restore can happen without a break in the results, so only those lead to a check.
  void take(const std::string& view, const screen::Message& message) {
    using Type = screen::Message::Type;
    Stream& stream = streams_.at(view);
    if (stream.restart) return;
    if (!turn_) {
      turn_began_ = env_.now();
      turn_ = env_.after(0s, [this] { turn_.reset(); });
    }
    // History is asked about the stream's view by name, since another may become the first.
    const std::string& name = stream.client->view();
    if (name.empty()) return show(view, message);
    if (position_ && view.empty()) position_->set_first_view(name);
    if (publishers_ && !stream.filler) {
      stream.filler.emplace(env_, *publishers_, name, std::bind_front(&Watcher::show, this, view),
                            std::bind_front(&Watcher::restart_if_log_changed, this, view));
    }
    const bool is_stale = message.type == Type::kStale;
    stream.is_in_doubt |= is_stale || message.type == Type::kSkipped;
    stream.checking.reset();
    if (position_ && is_stale && may_have_history(message)) {
      // History may be out too, so every view's notice goes first.
      stream.checking = env_.after(kCheckDelay, [this, view] {
        if (check(view)) take_place(view);
      });
    } else if (position_ && !is_stale && stream.is_in_doubt) {
      if (!check(view)) return restart(view);
      stream.is_in_doubt = false;
    }
    screen::Message aged = message;
    if (message.type == Type::kResult && position_) {
      aged.age += env_.now() - turn_began_;
      aged.late |= aged.age > screen::kLateAfter;
    }
    stream.filler ? stream.filler->take(aged) : show(view, aged);
  }

  /// False if no publisher can say.
  bool read_log(const std::string& name) {
    if (!log_.empty() && env_.now() < log_read_at_ + kLogLifetime) return true;
    const Publishers::Answer range =
        publishers_->ask({.path = "/v1/range", .query = {{"view", name}}});
    log_ = cell_of(range.body, "log");
    log_read_at_ = env_.now();
    return range.is_ok() || !range.may_pass;
  }

  /// Whether the view's results and its stream are known to stand. It tells of void results.
  bool check(const std::string& view) {
    if (streams_.at(view).restart) return false;
    const std::string& name = streams_.at(view).client->view();
    // It is read first, so that a restore during the check is not taken for checked.
    if (!read_log(name)) return false;
    const std::string stood_in = position_->trail(view).log();
    const ResultTrail::Verdict verdict = position_->trail(view).check(*publishers_, name, log_);
    if (!verdict.is_known) return false;
    if (verdict.void_after) {
      show_restored(view, *verdict.void_after);
    } else if (stood_in.empty() || log_.empty() || stood_in == log_) {
      return true;
    }
    // What the stream has queued may be of the former log.
    restart(view);
    return false;
  }

  /// For a view that is stale from the start: whatever comes next is to be recorded.
  void take_place(const std::string& view) {
    if (position_->after(view) || flags_.after) return;
    const Publishers::Answer range = publishers_->ask(
        {.path = "/v1/range", .query = {{"view", streams_.at(view).client->view()}}});
    if (!range.is_ok()) return;
    const std::int64_t* last = range.body.at("last").if_int64();
    position_->rewind(view, to_version(last != nullptr ? *last : 0));
  }

  /// Results of a restored log would vouch for the void ones before them.
  void restart_if_log_changed(const std::string& view) {
    if (!position_) return;
    const bool is_known = read_log(streams_.at(view).client->view());
    if (!is_known || log_ != position_->trail(view).log()) restart(view);
  }

  void restart(const std::string& view) {
    Stream& stream = streams_.at(view);
    stream.restart = env_.after(0s, [this, view] { follow(std::string{view}); });
  }

  void show_restored(const std::string& view, Version after) {
    if (writer_) {
      write_restored(*writer_, view, after);
    } else if (flags_.json) {
      print(view, restored_json(after));
    } else {
      print(view, fmt::format("RESTORED: the results after version {} are void\n", count(after)));
    }
    position_->rewind(view, after);
  }

  /// With several views, each message says which it is for.
  void print(const std::string& view, std::string text) const {
    const bool is_tagged = flags_.views.size() > 1;
    if (is_tagged && flags_.json) {
      text.insert(1, fmt::format(R"("for":{},)", screen::compact(view.c_str())));
    }
    fmt::print("{}{}{}", is_tagged && !flags_.json ? view + ": " : "", text,
               flags_.json ? "\n" : "");
    flush_output();
  }

  void show(const std::string& view, const screen::Message& message) {
    using Type = screen::Message::Type;
    if (streams_.at(view).restart || (flags_.count > 0 && results_[view] == flags_.count)) return;
    const bool moves =
        position_ && (message.type == Type::kResult || message.type == Type::kSkipped);
    if (moves && !position_->after(view)) {
      // Or a kill would make it start anew, at a later version.
      position_->rewind(view, message.from - 1s);
      settle();
    }
    if (message.type == Type::kStale && message.to == Version{} && position_) {
      // The stream knows only the results of this run.
      if (const Version last = position_->trail(view).newest(); last != Version{}) {
        return show(view,
                    {.type = Type::kStale, .from = last, .to = last, .reason = message.reason});
      }
    }
    if (writer_) {
      write_to_topic(*writer_, view, message);
    } else {
      print(view, flags_.json ? screen::encode(message) : screen::to_text(message));
    }
    if (moves) position_->advance(view, message);
    if (message.type == Type::kResult && ++results_[view] == flags_.count &&
        ++finished_ == results_.size()) {
      env_.stop();
    }
  }

  void follow_alerts() {
    // An alert's id is its time in microseconds, and --after may be a second.
    constexpr std::int64_t kLeastId = 100'000'000'000;
    std::optional<std::int64_t> after = flags_.after;
    if (after && *after < kLeastId) *after *= 1'000'000;
    if (position_ && position_->last_alert()) after = position_->last_alert();
    alerts_.emplace(*publishers_, after);
    if (position_) position_->pass_alert(alerts_->after());
    asking_ = env_.after(0s, [this] { show_alerts(); });
  }

  void show_alerts() {
    for (const boost::json::value& each : alerts_->next()) {
      const boost::json::object& alert = each.as_object();
      if (writer_) {
        writer_->write("alerts", "alerts/" + cell_of(alert, "id"), screen::compact(each));
      } else {
        fmt::print("{}\n", flags_.json ? screen::compact(each) : text_of(alert));
        flush_output();
      }
      if (position_) position_->pass_alert(alert.at("id").as_int64());
      if (++alerts_shown_ == flags_.count) return env_.stop();
    }
    asking_ = env_.after(kAskingPeriod, [this] { show_alerts(); });
  }

  /// The position never passes what is safely out, so a kill leads to repeats and not to a gap.
  void settle() {
    if (writer_) writer_->flush();
    if (position_ && position_->has_moved()) {
      // A pipe or a terminal has nothing to sync.
      if (!writer_ && fdatasync(STDOUT_FILENO) != 0 && errno != EINVAL) {
        throw Error("cannot write the output: {}", std::strerror(errno));
      }
      position_->save();
    }
    timer_ = env_.after(kSettlePeriod, [this] { settle(); });
  }

  void note_link(const std::string& view, std::size_t /*publisher*/, bool is_up) {
    served_.insert(view);
    if (is_up) lost_.erase(view);
  }

  void note_closed(const std::string& view, const Address& publisher, std::string_view reason,
                   bool refused) {
    if (refused) {
      const bool is_new = lost_.insert(view).second;
      if (!served_.contains(view) || lost_.size() + finished_ >= results_.size()) {
        throw Error("{} refused: {}", to_string(publisher), reason);
      }
      if (is_new) spdlog::warn("view {} is refused, and the others go on: {}", view, reason);
      return;
    }
    // Until there is a result, the cause is more likely a mistake than a failover.
    const bool is_news = results_[view] == 0 && warned_.insert(to_string(publisher)).second;
    spdlog::log(is_news ? spdlog::level::warn : spdlog::level::debug, "left {}: {}",
                to_string(publisher), reason);
  }

  const WatchFlags& flags_;
  const Cluster cluster_ = load_cluster(flags_.cluster);
  SystemEnv env_{cluster_.credentials};
  const std::size_t first_ = env_.entropy() % cluster_.nodes.size();
  std::optional<PositionFile> position_;
  std::optional<kafka::Writer> writer_;
  std::optional<Publishers> publishers_;
  std::map<std::string, std::uint64_t> results_;
  std::size_t finished_ = 0;
  std::set<std::string> warned_;
  std::set<std::string> served_;
  std::set<std::string> lost_;  ///< The views that were served, and are refused now.
  std::map<std::string, Stream> streams_;
  std::optional<AlertReader> alerts_;
  std::uint64_t alerts_shown_ = 0;
  Handle asking_;
  Handle timer_;
  /// A check holds up the loop, and with it the messages that were given their ages in this turn.
  Handle turn_;
  Instant turn_began_;
  /// As /v1/range gave it. One reading serves all views, since their breaks come together.
  std::string log_;
  Instant log_read_at_;
};

}  // namespace

void add_watch(CLI::App& app) {
  const auto flags = std::make_shared<WatchFlags>();
  CLI::App* command = app.add_subcommand("watch", "Show the live groups in the terminal");
  command->add_option("--cluster", flags->cluster, "The cluster file")->required();
  command->add_option("--view", flags->views, "The views to show (default: the first)")
      ->delimiter(',');
  command
      ->add_option("--after", flags->after,
                   "Resume after this version or time, or this id of an alert")
      ->transform(second_or_time())
      ->check(CLI::NonNegativeNumber);
  command->add_option("--count", flags->count, "Stop after this many results of each view")
      ->check(CLI::PositiveNumber);
  command->add_flag("--json", flags->json, "Print each message as a line of JSON");
  command->add_flag("--groups-first", flags->groups_first,
                    "With --json, print groups at once and their graph later, as the table does");
  command->add_flag("--fill", flags->fill, "Get the versions that the stream skips from history");
  command
      ->add_option("--position", flags->position,
                   "Keep the last version in this file, and go on from there; implies --fill")
      ->excludes("--groups-first");
  command->add_option("--to", flags->topic.url,
                      "Write to kafka://BROKERS/TOPIC and print nothing; implies --fill");
  command
      ->add_option("--kafka-properties", flags->topic.properties,
                   "A file of librdkafka's settings, such as those for TLS and SASL")
      ->needs("--to");
  command->add_flag("--alerts", flags->alerts, "Give your rules' alerts from now on, not groups")
      ->excludes("--view", "--groups-first", "--fill");
  command->callback([flags, command] {
    if (!flags->topic.url.empty() && !flags->alerts && command->count("--view") == 0) {
      throw CLI::RequiresError("--to", "--view or --alerts");
    }
    Watcher{*flags}.run();
  });
}

}  // namespace comove::cli
