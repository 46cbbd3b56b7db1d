#include <openssl/crypto.h>

#include <csignal>
#include <exception>

#include "cli/commands.hpp"
#include "cli/logging.hpp"
#include "cli/output.hpp"

int main(int argc, char** argv) try {
  // A shell starts its background jobs with SIGINT ignored. Our commands stop at it once they are
  // under way, so one that comes sooner must not be lost.
  std::signal(SIGINT, SIG_DFL);

  // A thread that is left in a call to a store may still use the library while the program exits.
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);

  comove::cli::start_logging();

  CLI::App app{"Finds the groups of instruments that move together, every second.", "comove"};
  app.set_version_flag("--version", COMOVE_VERSION);
  app.require_subcommand(1);
  // Someone who has named no command is shown which there are.
  app.failure_message([](const CLI::App* root, const CLI::Error& error) {
    return root->get_subcommands().empty()
               ? "comove: name one of the subcommands below\n\n" + root->help()
               : "comove: " + CLI::FailureMessage::simple(root, error);
  });
  comove::cli::add_alerts(app);
  comove::cli::add_archive(app);
  comove::cli::add_audit(app);
  comove::cli::add_backup(app);
  comove::cli::add_books(app);
  comove::cli::add_calibrate(app);
  comove::cli::add_describe(app);
  comove::cli::add_destinations(app);
  comove::cli::add_export(app);
  comove::cli::add_factors(app);
  comove::cli::add_feed(app);
  comove::cli::add_gateways(app);
  comove::cli::add_gen(app);
  comove::cli::add_groups(app);
  comove::cli::add_machines(app);
  comove::cli::add_node(app);
  comove::cli::add_plan(app);
  comove::cli::add_read(app);
  comove::cli::add_replay(app);
  comove::cli::add_report(app);
  comove::cli::add_restore(app);
  comove::cli::add_retire(app);
  comove::cli::add_rules(app);
  comove::cli::add_screens(app);
  comove::cli::add_settings(app);
  comove::cli::add_sites(app);
  comove::cli::add_solve(app);
  comove::cli::add_split(app);
  comove::cli::add_splits(app);
  comove::cli::add_status(app);
  comove::cli::add_tokens(app);
  comove::cli::add_up(app);
  comove::cli::add_upgrade(app);
  comove::cli::add_views(app);
  comove::cli::add_watch(app);

  int status = 0;
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    status = app.exit(error);
  }
  comove::cli::flush_output();
  return status;
} catch (const std::exception& error) {
  comove::cli::report_failure(error.what());
  return 1;
}
