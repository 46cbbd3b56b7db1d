#include <absl/time/time.h>
#include <fmt/chrono.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <optional>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/feed_history.hpp"
#include "cli/read_flags.hpp"
#include "cli/send.hpp"
#include "cli/version_flag.hpp"
#include "client/result_watch.hpp"
#include "cluster/cluster_file.hpp"
#include "feeding/followed_file.hpp"
#include "feeding/log_head.hpp"
#include "feeding/log_prices.hpp"
#include "feeding/topic_relay.hpp"
#include "screen/encode.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

struct FeedFlags {
  std::string file;
  std::optional<std::int64_t> live_from;
  bool follow = false;
  bool from_start = false;
  std::optional<UnixNanos> after;
  bool after_stored = false;
  bool numbered = false;
  std::string kafka_properties;
  bool skip_lost = false;
  ReadOptions read;
  SendFlags send;
};

/// The most whole steps that leave `moment` in the past.
std::chrono::seconds shift_to_now(Version moment, UnixNanos now, std::chrono::seconds step) {
  const auto ahead = std::chrono::floor<std::chrono::seconds>(now) - moment;
  return ahead - (ahead % step + step) % step;
}

/// Such a source cannot be read again, so it has no bookmark, and is not stopped for a question.
bool is_live_pipe(const FeedFlags& flags) {
  const std::string path = flags.file == "-" ? "/dev/stdin" : flags.file;
  return flags.follow && !std::filesystem::is_regular_file(path);
}

feeding::Bookmarks bookmarks_for(const FeedFlags& flags) {
  // Numbered rows need no bookmark, since the line knows them again by their numbers.
  if (flags.numbered || is_live_pipe(flags)) return feeding::Bookmarks::kNone;
  return flags.from_start ? feeding::Bookmarks::kStore : feeding::Bookmarks::kResume;
}

/// Says once that a live line's quotes are from a step before the newest version's. A quote that is
/// less late than that is an ordinary straggler.
auto warn_if_behind(const wire::Head& head) {
  return [sealed = to_version(head.version()), step = wire::step_of(head.settings()),
          has_warned = false](std::span<const Quote> quotes) mutable {
    if (has_warned || quotes.empty()) return;
    const Version newest =
        std::chrono::floor<std::chrono::seconds>(std::ranges::max(quotes, {}, &Quote::time).time);
    if (newest >= sealed - step) return;
    has_warned = true;
    spdlog::warn(
        "these quotes are older than the cluster's newest version, and change no past window: they "
        "reach {:%F %T} UTC, and it has sealed {:%F %T} UTC. If their times are local, give --zone",
        fmt::gmtime(count(newest)), fmt::gmtime(count(sealed)));
  };
}

/// A Unix second or a time with its zone. Either may have a fraction.
UnixNanos parse_after(std::string text) {
  absl::Time time;
  absl::Duration since_1970;
  if (!absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    const bool is_known =
        absl::ParseDuration(text + "s", &since_1970) ||
        (second_or_time()(text).empty() && absl::ParseDuration(text + "s", &since_1970));
    time = is_known ? absl::UnixEpoch() + since_1970 : absl::InfiniteFuture();
  }
  if (time < absl::UnixEpoch() || time > absl::FromUnixNanos(count(UnixNanos::max()))) {
    throw CLI::ValidationError{
        "--after",
        "must be `stored`, a Unix second, or a time with its zone such as 2022-02-11T15:30-05:00"};
  }
  return to_time(absl::ToUnixNanos(time));
}

feeding::Schedule schedule_for(const FeedFlags& flags) {
  return {.bookmarks = bookmarks_for(flags),
          .heeds_floor = !flags.from_start,
          .after = flags.after,
          .after_stored = flags.after_stored,
          .step = flags.read.step,
          .twin = flags.send.twin};
}

bool has_only_unusable_rows(const ReadReport& report) {
  // Others are not counted as quotes.
  std::uint64_t unusable = 0;
  for (const auto& [fault, found] : report.unusable) {
    if (fault == PriceFault::kNotPositive || fault == PriceFault::kWide) unusable += found.quotes;
  }
  return unusable >= report.quotes &&
         (!report.unusable.empty() || report.skipped.contains(Skip::kNoPrice));
}

void follow(const FeedFlags& flags, const Cluster& cluster, const wire::Head& head,
            feeding::Schedule schedule) {
  feeding::Tally tally;
  std::optional<feeding::Pacer> pacer;
  ReadOptions read = flags.read;
  read.is_passed = [&](UnixNanos time, std::string_view row, std::uint64_t place) {
    return pacer->is_passed(time, flags.numbered ? feeding::leading_number(row).first : place);
  };
  feeding::FollowedFile file{flags.file, read,
                             [&](bool has_more) { return pacer->keep_waiting(has_more); },
                             flags.numbered};
  schedule.pace = feeding::Pace::kArrival;
  schedule.bar_delay = [&] { return file.bar_delay(); };
  schedule.report = [&]() -> const ReadReport& { return file.report(); };
  schedule.on_send = warn_if_behind(head);
  const bool asks_at_end =
      is_live_pipe(flags) && !flags.from_start && !flags.after && !flags.after_stored;
  schedule.after_stored |= asks_at_end;
  if (flags.numbered) schedule.numbers = [&] { return file.numbers(); };
  pacer.emplace(cluster, flags.send.line_name(), file, schedule, tally);
  const Sender sender{tally, [&](const std::stop_token& stop) { pacer->run(stop); }};
  run_senders({&sender, 1}, flags.send.json);
  fmt::print(stderr, "{}", to_string(file.report()));
  if (has_only_unusable_rows(file.report()))
    throw Error("the input held no quotes that can be used");
  if (asks_at_end && pacer->newly_left_out() != 0) {
    throw Error(
        "{} quotes were left out, since the line has had their times from other input. --after "
        "stored accepts that, and --from-start sends all",
        fmt::group_digits(pacer->newly_left_out()));
  }
}

feeding::RelayOptions relay_options(const FeedFlags& flags) {
  return {.place = {flags.file, flags.kafka_properties},
          .read = flags.read,
          .line = flags.send.line,
          .twin = flags.send.twin,
          .after = flags.after,
          .skips_lost = flags.skip_lost};
}

void relay(const FeedFlags& flags, const Cluster& cluster) {
  const feeding::RelayOptions options = relay_options(flags);
  feeding::Tally tally;
  const Sender sender{tally, [&](const std::stop_token& stop) {
                        feeding::relay_topic(cluster, options, tally, stop);
                      }};
  run_senders({&sender, 1}, flags.send.json);
}

bool is_topic(const FeedFlags& flags) { return flags.file.starts_with(kafka::kScheme); }

void check_source(const FeedFlags& flags) {
  if (is_topic(flags)) {
    if (flags.live_from || flags.from_start || flags.after_stored || flags.numbered) {
      throw CLI::ValidationError{
          "a topic goes on from its stored offsets, so it takes no --live-from, --from-start, "
          "--after stored or --numbered"};
    }
  } else if (!flags.kafka_properties.empty() || flags.skip_lost) {
    throw CLI::ValidationError{"--kafka-properties and --skip-lost need kafka://BROKERS/TOPIC"};
  } else if (!flags.send.twin.empty() && !flags.follow) {
    throw CLI::RequiresError{"--twin", "--follow"};
  }
}

void feed(FeedFlags& flags) {
  check_source(flags);
  const Cluster cluster = load_cluster(flags.send.cluster);
  const wire::Head head = feeding::read_log_head(
      cluster, is_topic(flags) ? relay_options(flags).line_of(0) : flags.send.line_name());
  const Duration correction = feeding::time_of(head) - std::chrono::system_clock::now();
  flags.read.takes_splits = flags.read.has_sequel = true;
  fit_to(flags.read, head.settings());
  if (is_topic(flags)) return relay(flags, cluster);
  feeding::Schedule schedule = schedule_for(flags);
  if (!flags.live_from && (head.version() != 0 || ResultWatch::is_allowed(cluster))) {
    feeding::compare_with_log(flags.read, cluster, flags.send.line_name());
  }
  if (flags.follow) return follow(flags, cluster, head, schedule);
  flags.read.may_be_unfinished = true;
  const auto file = open_quote_file(flags.file, flags.read);
  const bool has_report = !flags.read.in_order;
  if (has_report) fmt::print(stderr, "{}", to_string(file->report()));

  schedule.open_rows = [&] { return file->open_rows(); };
  schedule.bar_delay = [&] { return file->bar_delay(); };
  schedule.report = [&]() -> const ReadReport& { return file->report(); };
  schedule.is_unfinished = [&] { return file->report().skipped.contains(Skip::kUnfinished); };
  if (flags.live_from) {
    schedule.shift =
        shift_to_now(to_version(*flags.live_from), std::chrono::system_clock::now() + correction,
                     wire::step_of(head.settings()));
    schedule.playing = *flags.live_from + 1;
  }
  if (has_report && file->report().first + schedule.shift < to_version(head.version())) {
    fmt::print(stderr,
               "  the cluster has sealed version {}; earlier quotes change no past window\n",
               head.version());
  }
  if (flags.live_from) {
    send_to_cluster(flags.send, cluster, *file, schedule);
  } else {
    feed_history(flags.send, cluster, head, *file, schedule,
                 has_report ? file->report().quotes : 0);
  }
  if (!has_report) fmt::print(stderr, "{}", to_string(file->report()));
  if (schedule.is_unfinished()) {
    throw Error(
        "a last row may be cut short, and was not sent; run this again once it has its line end");
  }
}

}  // namespace

void add_feed(CLI::App& app) {
  auto flags = std::make_shared<FeedFlags>();
  CLI::App& command =
      *app.add_subcommand("feed", "Send a file or a Kafka topic of quotes to a cluster");
  command
      .add_option("file", flags->file,
                  "A file, an archive, a folder, - for standard input, or kafka://BROKERS/TOPIC")
      ->required();
  flags->send.add_to(command)->required();
  command
      .add_option("--live-from", flags->live_from,
                  "Shift all times so that this second is now, and pace what follows it")
      ->transform(second_or_time())
      ->check(CLI::Range(std::int64_t{0}, screen::kMaxVersion));
  command
      .add_flag("--follow", flags->follow,
                "Send the rows of a pipe or a growing file as they come, as a live line")
      ->excludes("--live-from");
  command
      .add_flag("--numbered", flags->numbered,
                "The first column numbers the rows, so that twins need not start at the same one")
      ->needs("--twin");
  command.add_flag("--from-start", flags->from_start,
                   "Send all of the file, even what an earlier run of the line has stored");
  const auto set_after = [flags](const std::string& text) {
    flags->after_stored = text == "stored";
    if (!flags->after_stored) flags->after = parse_after(text);
  };
  command
      .add_option_function<std::string>(
          "--after", set_after,
          "Leave out the quotes up to this time, or up to the newest that the line has stored")
      ->type_name("stored|TIME")
      ->excludes("--live-from", "--from-start");
  command.add_option("--kafka-properties", flags->kafka_properties,
                     "A file of librdkafka's settings, such as those for TLS and SASL");
  command.add_flag("--skip-lost", flags->skip_lost,
                   "Go on without the messages that Kafka has deleted, compacted or damaged");
  add_read_flags(command, flags->read);
  command.callback([flags] { feed(*flags); });
}

}  // namespace comove::cli
