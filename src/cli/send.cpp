#include "cli/send.hpp"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <future>
#include <thread>

#include "base/error.hpp"
#include "system/system_env.hpp"

namespace comove::cli {
namespace {

/// How long an interrupted feed waits for its last acknowledgements.
constexpr Duration kLastWait = 3s;

void print_totals(const feeding::Ledger& ledger, bool json) {
  fmt::print("{}\n", json ? ledger.to_json() : ledger.to_text());
  std::fflush(stdout);
}

}  // namespace

CLI::Option* SendFlags::add_to(CLI::App& command) {
  command.add_option("--line", line, "The feed line's name; a new run of it fences the old");
  command.add_flag("--json", json, "Print the totals as JSON");
  return command.add_option("--cluster", cluster, "The cluster file");
}

void send_to_cluster(const SendFlags& flags, const Cluster& cluster, QuoteSource& source,
                     const feeding::Schedule& schedule) {
  feeding::Ledger ledger;
  feeding::Pacer pacer{cluster, flags.line.empty() ? FeedOptions{}.line : flags.line, source,
                       schedule, ledger};

  // The pacer blocks, so it has a thread, and this one watches for signals.
  SystemEnv env;
  std::stop_source stop;
  Handle deadline;
  const Handle interrupt = env.on_interrupt([&] {
    if (stop.request_stop()) {
      deadline = env.after(kLastWait, [&] {
        print_totals(ledger, flags.json);
        spdlog::error("gave up waiting for the cluster; the line did not end cleanly");
        std::_Exit(EXIT_FAILURE);
      });
    }
  });
  std::packaged_task<void()> sending{[&] { pacer.run(stop.get_token()); }};
  const std::jthread thread{[&] {
    sending();
    env.post([&] { env.stop(); });
  }};
  env.run();

  print_totals(ledger, flags.json);
  sending.get_future().get();
  if (ledger.refused() != 0) {
    throw Error("the cluster refused {} quotes", ledger.refused());
  }
}

}  // namespace comove::cli
