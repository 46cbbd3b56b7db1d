#include "cli/send.hpp"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <exception>
#include <thread>
#include <vector>

#include "base/error.hpp"
#include "screen/json.hpp"
#include "system/system_env.hpp"

namespace comove::cli {
namespace {

/// How long an interrupted feed waits for its last acknowledgements.
constexpr Duration kLastWait = 3s;

void print_totals(std::span<const Sender> senders, bool json) {
  for (const Sender& sender : senders) {
    fmt::print("{}\n", json ? screen::compact(sender.tally.to_json()) : sender.tally.to_text());
  }
  std::fflush(stdout);
}

}  // namespace

CLI::Option* SendFlags::add_to(CLI::App& command) {
  command.add_option("--line", line, "The feed line's name; a new run of it fences the old");
  command
      .add_option("--twin", twin,
                  "Share the line with other producers that give this name, such as the date")
      ->type_name("NAME");
  command.add_flag("--json", json, "Print the totals as JSON");
  return command.add_option("--cluster", cluster, "The cluster file");
}

void run_senders(std::span<const Sender> senders, bool json) {
  // A sender blocks, so each has a thread, and this one watches for signals.
  SystemEnv env;
  std::stop_source stop;
  Handle deadline;
  const Handle interrupt = env.on_interrupt([&] {
    if (stop.request_stop()) {
      deadline = env.after(kLastWait, [&] {
        print_totals(senders, json);
        spdlog::error("gave up waiting for the cluster; the line did not end cleanly");
        std::_Exit(EXIT_FAILURE);
      });
    }
  });
  std::exception_ptr failure;
  std::size_t running = senders.size();
  const auto on_end = [&](const std::exception_ptr& error) {
    if (error && !failure) {
      failure = error;
      stop.request_stop();
    }
    if (--running == 0) env.stop();
  };
  std::vector<std::jthread> threads;
  for (const Sender& sender : senders) {
    threads.emplace_back([&] {
      std::exception_ptr error;
      try {
        sender.run(stop.get_token());
      } catch (...) {
        error = std::current_exception();
      }
      env.post([&on_end, error] { on_end(error); });
    });
  }
  env.run();

  print_totals(senders, json);
  if (failure) std::rethrow_exception(failure);
  std::uint64_t refused = 0;
  for (const Sender& sender : senders) refused += sender.tally.refused();
  if (refused != 0) throw Error("the cluster refused {} quotes", refused);
}

void send_to_cluster(const SendFlags& flags, const Cluster& cluster, QuoteSource& source,
                     const feeding::Schedule& schedule) {
  feeding::Tally tally;
  feeding::Pacer pacer{cluster, flags.line_name(), source, schedule, tally};
  const Sender sender{tally, [&](const std::stop_token& stop) { pacer.run(stop); }};
  run_senders({&sender, 1}, flags.json);
}

}  // namespace comove::cli
