#include <spdlog/spdlog.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <memory>
#include <optional>

#include "base/error.hpp"
#include "cli/commands.hpp"
#include "cli/gen_lines.hpp"
#include "cli/roughness_flags.hpp"
#include "cli/send.hpp"
#include "cluster/cluster_file.hpp"
#include "feeding/log_head.hpp"
#include "files/quote_writer.hpp"
#include "generator/describe.hpp"
#include "generator/generator.hpp"
#include "screen/json.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

using std::chrono::seconds;

/// A file starts at 2026-03-10 14:35:00 UTC and lasts a minute, unless told otherwise.
constexpr Version kFileStart = to_version(1'773'153'300);
constexpr seconds kFileLength = 60s;

struct GenFlags {
  std::string profile = "desk";
  bool crash = false;
  std::optional<std::uint32_t> crash_at_s;
  std::uint64_t seed = 1;
  std::optional<std::uint32_t> instruments;
  std::optional<std::uint32_t> rate;
  std::optional<std::uint32_t> length_s;
  std::optional<std::uint32_t> start;
  std::uint32_t history_s = generator::kWindow;
  std::pair<std::uint32_t, std::uint32_t> part{1, 1};
  std::string out;
  std::string truth;
  std::string names;
  RoughnessFlags roughness;
  SendFlags send;
};

/// Flushed at each write, so that others can follow it while a feed runs.
class TextFile {
 public:
  explicit TextFile(const std::string& path) : path_(path), file_(path) { write(""); }

  void write(std::string_view text) {
    if (!(file_ << text << std::flush)) {
      throw Error("{}: cannot be written: {}", path_, std::strerror(errno));
    }
  }

 private:
  std::string path_;
  std::ofstream file_;
};

/// All but the start.
generator::Options to_options(const GenFlags& flags) {
  generator::Options options{.profile = generator::find_profile(flags.profile),
                             .seed = flags.seed,
                             .history = seconds{flags.history_s},
                             .part = flags.part.first - 1,
                             .parts = flags.part.second};
  if (flags.instruments) {
    options.profile = scaled(options.profile, *flags.instruments);
  }
  options.profile.rate = flags.rate.value_or(options.profile.rate);
  options.profile.crashes |= flags.crash;
  if (flags.crash_at_s) {
    options.crash_at = seconds{*flags.crash_at_s};
  }
  flags.roughness.apply_to(options.profile);
  if (options.profile.instruments > kMaxInstruments) {
    throw Error("a market has at most {} instruments; give fewer with --instruments",
                kMaxInstruments);
  }
  if (flags.length_s) {
    options.length = seconds{*flags.length_s};
  }
  if (options.part >= options.parts || options.lines() > options.profile.instruments) {
    throw Error("--part I/N needs 1 <= I <= N, and no more parts than instruments");
  }
  const std::size_t lags = options.profile.delivery.lags.size();
  if (lags > 1 && lags != options.lines()) {
    throw Error("the market has {0} lines, one for each --lag, so a part is --part I/{0}", lags);
  }
  if (options.parts > 1 && !flags.send.cluster.empty() && !flags.start) {
    throw Error("--part needs --start, the same for every part, such as a second from `date +%s`");
  }
  if (!flags.truth.empty()) {
    options.on_planted = [file = std::make_shared<TextFile>(flags.truth)](const auto& group) {
      file->write(to_json(group) + '\n');
    };
  }
  return options;
}

/// When a run may begin on a log that is in use. MarketStart says why.
UnixNanos earliest_time(const wire::Head& head, bool same_market) {
  const seconds gap = wire::step_of(head.settings()) * (head.settings().max_gap() + 2);
  return to_version(head.version()) + (same_market ? 0s : gap);
}

void generate_to_cluster(const GenFlags& flags, generator::Options options) {
  const Cluster cluster = load_cluster(flags.send.cluster);
  SendFlags send = flags.send;
  if (send.line.empty() && options.parts > 1) {
    send.line = fmt::format("part-{}", flags.part.first);
  }
  const wire::Head head = feeding::read_log_head(cluster, send.line_name());
  const UnixNanos earliest = earliest_time(head, flags.start.has_value());
  const Version now =
      std::chrono::floor<seconds>(feeding::time_of(head)) - options.profile.delivery.delay;
  options.start = flags.start ? to_version(*flags.start) : now;
  if (earliest > options.start - options.history) {
    const Version resumes = std::chrono::floor<seconds>(earliest);
    spdlog::info("the log already holds quotes, so these begin at version {}", count(resumes));
    options.start = flags.start ? options.start : std::max(now, resumes);
  }
  const feeding::MarketStart market{options.start, earliest, earliest_time(head, false)};
  if (!options.profile.delivery.is_prompt() || options.profile.silence.length > 0s) {
    return send_lines(send, cluster, options, market);
  }
  generator::Generator source{options};
  send_to_cluster(send, cluster, source, {.market = market, .twin = send.twin});
}

void generate_to_file(const GenFlags& flags, generator::Options options) {
  options.start = flags.start ? to_version(*flags.start) : kFileStart;
  options.length = options.length.value_or(kFileLength);
  const std::int64_t start = count(options.start);
  generator::Generator source{options};
  const std::uint64_t quotes = write_quote_file(flags.out, source);
  if (flags.send.json && flags.out != "-") {
    fmt::print("{}\n", screen::compact({{"quotes", quotes}, {"start", start}}));
  } else {
    fmt::print(stderr, "wrote {} quotes; history ends at {}\n", fmt::group_digits(quotes), start);
  }
}

void generate(const GenFlags& flags) {
  if (flags.send.cluster.empty() && flags.out.empty() && flags.names.empty()) {
    throw Error("say where the quotes go: --cluster FILE or --out FILE");
  }
  generator::Options options = to_options(flags);
  if (!flags.names.empty()) {
    TextFile{flags.names}.write(names_csv(generator::Generator{options}.listings()));
  }
  if (!flags.send.cluster.empty()) {
    generate_to_cluster(flags, std::move(options));
  } else if (!flags.out.empty()) {
    generate_to_file(flags, std::move(options));
  }
}

}  // namespace

void add_gen(CLI::App& app) {
  auto flags = std::make_shared<GenFlags>();
  CLI::App& command = *app.add_subcommand("gen", "Make a synthetic market, live or in a file");
  command
      .add_option("--profile", flags->profile,
                  "small, desk, busy, shock, hard, even, market, stress, world or rough")
      ->capture_default_str();
  command.add_option("--seed", flags->seed, "The same seed gives the same market")
      ->capture_default_str();
  CLI::Option* cluster = flags->send.add_to(command);
  command
      .add_option("--out", flags->out,
                  "A .parquet file, a .csv file, perhaps with .gz, .xz or .zst, or -")
      ->excludes(cluster);
  command.add_option("--truth", flags->truth, "Write the planted groups here, as JSON lines");
  command.add_option("--names", flags->names, "Write the names and sectors here, as CSV");
  command.add_option("--instruments", flags->instruments, "Scale the profile, its rate included")
      ->check(CLI::Range(1U, kMaxInstruments));
  command.add_option("--rate", flags->rate, "Quotes a second")->check(CLI::Range(0, 100'000'000));
  command.add_option("--seconds", flags->length_s,
                     "After history. Default: endless, 60 for a file");
  command
      .add_option("--start", flags->start, "The Unix second at which history ends. Default: now")
      ->check(CLI::Range(100'000'000U, 4'000'000'000U));
  command.add_option("--history", flags->history_s, "Seconds of history")
      ->check(CLI::Range(0, 86'400))
      ->capture_default_str();
  command.add_flag("--crash", flags->crash, "Crash the market 20 s in, as the shock profile does");
  command.add_option("--crash-at", flags->crash_at_s, "Crash it this many seconds in instead")
      ->needs("--crash");
  command.add_option("--part", flags->part, "One of N lines that carry the market between them")
      ->delimiter('/')
      ->type_name("I/N");
  command.get_option("--twin")->needs("--start")->needs(cluster);
  flags->roughness.add_to(command);
  command.callback([flags] { generate(*flags); });
}

}  // namespace comove::cli
