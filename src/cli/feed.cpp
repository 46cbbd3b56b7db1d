#include <fmt/format.h>

#include <memory>
#include <optional>

#include "cli/commands.hpp"
#include "cli/read_flags.hpp"
#include "cli/send.hpp"
#include "cli/version_flag.hpp"
#include "cluster/cluster_file.hpp"
#include "feeding/log_head.hpp"
#include "screen/encode.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

struct FeedFlags {
  std::string file;
  std::optional<std::int64_t> live_from;
  ReadOptions read;
  SendFlags send;
};

/// The most whole steps that leave `moment` in the past.
std::chrono::seconds shift_to_now(Version moment, std::chrono::seconds step) {
  const auto ahead =
      std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()) - moment;
  return ahead - (ahead % step + step) % step;
}

void feed(const FeedFlags& flags) {
  const Cluster cluster = load_cluster(flags.send.cluster);
  const auto file = open_quote_file(flags.file, flags.read);
  const auto show_report = [&] { fmt::print(stderr, "{}", to_string(file->report())); };
  if (!flags.read.in_order) {
    show_report();
  }

  const wire::Head head = feeding::read_log_head(cluster);
  feeding::Schedule schedule{.live = flags.live_from.has_value()};
  if (flags.live_from) {
    schedule.shift = shift_to_now(to_version(*flags.live_from), wire::step_of(head.settings()));
  }
  if (!flags.read.in_order && file->report().first + schedule.shift < to_version(head.version())) {
    fmt::print(stderr,
               "  the cluster has sealed version {}; earlier quotes are stored, and change "
               "no past window\n",
               head.version());
  }
  send_to_cluster(flags.send, cluster, *file, schedule);
  if (flags.read.in_order) {
    show_report();
  }
}

}  // namespace

void add_feed(CLI::App& app) {
  auto flags = std::make_shared<FeedFlags>();
  CLI::App& command = *app.add_subcommand("feed", "Send a file of quotes to a cluster");
  command.add_option("file", flags->file, "A file, an archive, a folder, or - for standard input")
      ->required();
  flags->send.add_to(command)->required();
  command
      .add_option("--live-from", flags->live_from,
                  "Shift all times so that this second is now, and pace what follows it")
      ->transform(second_or_time())
      ->check(CLI::Range(std::int64_t{0}, screen::kMaxVersion));
  add_read_flags(command, flags->read);
  command.callback([flags] { feed(*flags); });
}

}  // namespace comove::cli
