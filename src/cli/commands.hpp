#pragma once

#include <CLI/CLI.hpp>

/// Each function adds one subcommand. Its callback throws Error to fail with a message, or
/// CLI::RuntimeError to choose the exit code.
namespace comove::cli {

void add_alerts(CLI::App& app);
void add_archive(CLI::App& app);
void add_audit(CLI::App& app);
void add_backup(CLI::App& app);
void add_books(CLI::App& app);
void add_calibrate(CLI::App& app);
void add_describe(CLI::App& app);
void add_destinations(CLI::App& app);
void add_export(CLI::App& app);
void add_factors(CLI::App& app);
void add_feed(CLI::App& app);
void add_gateways(CLI::App& app);
void add_gen(CLI::App& app);
void add_groups(CLI::App& app);
void add_machines(CLI::App& app);
void add_node(CLI::App& app);
void add_plan(CLI::App& app);
void add_read(CLI::App& app);
void add_report(CLI::App& app);
void add_restore(CLI::App& app);
void add_retire(CLI::App& app);
void add_rules(CLI::App& app);
void add_screens(CLI::App& app);
void add_settings(CLI::App& app);
void add_sites(CLI::App& app);
void add_solve(CLI::App& app);
void add_split(CLI::App& app);
void add_splits(CLI::App& app);
void add_replay(CLI::App& app);
void add_status(CLI::App& app);
void add_tokens(CLI::App& app);
void add_up(CLI::App& app);
void add_upgrade(CLI::App& app);
void add_views(CLI::App& app);
void add_watch(CLI::App& app);

/// Adds `graph` and `correlations` to the export command.
void add_window_exports(CLI::App& parent);

}  // namespace comove::cli
