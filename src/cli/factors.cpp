#include <memory>
#include <string>

#include "base/csv.hpp"
#include "base/error.hpp"
#include "cli/catalog_session.hpp"
#include "cli/commands.hpp"
#include "cli/factors_file.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "factors/entries.hpp"

namespace comove::cli {
namespace {

struct Options {
  std::string cluster;
  std::string file;
  bool csv = false;
};

/// The main log's catalog, as far as it concerns factors.
struct Connection {
  explicit Connection(const Options& options)
      : cluster(load_cluster(options.cluster).at_site({})),
        env(cluster.credentials),
        session(env, cluster, {factors::kPrefix}) {}

  const wire::CatalogEntry* find(const std::string& key) const { return session.copy().find(key); }

  Cluster cluster;
  SystemEnv env;
  CatalogSession session;
};

void print_csv(const wire::FactorTable& table) {
  fmt::print("symbol,weight,gain");
  for (std::uint32_t k = 1; k <= table.factors(); ++k) fmt::print(",loading_{}", k);
  const char* loading = table.loadings().data();
  for (int row = 0; row < table.symbols_size(); ++row) {
    fmt::print("\n{},{},{}", csv_cell(table.symbols(row)), table.weights(row), table.gains(row));
    for (std::uint32_t k = 0; k < table.factors(); ++k) {
      fmt::print(",{}", static_cast<std::int8_t>(*loading++));
    }
  }
  fmt::print("\n");
}

void show(const Options& options) {
  const Connection log(options);
  const wire::CatalogEntry* own = log.find(factors::kOwnKey);
  const wire::CatalogEntry* entry = own != nullptr ? own : log.find(factors::kFittedKey);
  factors::ParsedEntry parsed;
  parsed.follow(entry);
  if (entry == nullptr || parsed.table()->symbols().empty()) {
    const char* const reason =
        entry == nullptr ? "no table is loaded, and no view is residual"
        : parsed.table()->days() == 0
            ? "no table has been fitted yet; that takes an earlier day's prices"
            : "too few instruments moved in most steps of the earlier days to fit a table";
    if (options.csv) throw Error("{}", reason);
    return fmt::print("{}\n", reason);
  }
  const wire::FactorTable& table = *parsed.table();
  if (options.csv) return print_csv(table);
  fmt::print("{} factors of {} symbols, {}, for the versions after {}\n", table.factors(),
             table.symbols_size(),
             own != nullptr ? "loaded" : fmt::format("fitted on {} days", table.days()),
             entry->sealed());
}

void load(const Options& options) {
  const wire::FactorTable table = read_factors_file(options.file);
  wire::CatalogChange change;
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(factors::kOwnKey);
  entry.set_value(table.SerializeAsString());
  Connection log(options);
  Archive archive(log.env, log.cluster, "factors");
  const wire::Summary summary = read_summary(log.env, archive);
  require_match(table, std::vector(summary.symbols().begin(), summary.symbols().end()));
  const std::string what =
      fmt::format("{} factors of {} symbols", table.factors(), table.symbols_size());
  const wire::CatalogEntry* known = log.find(factors::kOwnKey);
  if (known == nullptr || known->value() != entry.value()) {
    log.session.change(change, "load " + what);
    known = log.find(factors::kOwnKey);
  }
  if (known == nullptr) throw Error("the table was loaded, and has been dropped since");
  fmt::print("{}, loaded, for the versions after {}\n", what, known->sealed());
}

void drop(const Options& options) {
  Connection log(options);
  if (log.find(factors::kOwnKey) == nullptr) return fmt::print("no table is loaded\n");
  wire::CatalogChange change;
  wire::CatalogEntry& entry = *change.add_writes();
  entry.set_key(factors::kOwnKey);
  entry.set_removed(true);
  log.session.change(change, "drop the loaded factors");
  fmt::print("the table is dropped, so the cluster fits its own\n");
}

}  // namespace

void add_factors(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& parent =
      *app.add_subcommand("factors", "Show or replace the factors that residual views take out");
  parent.require_subcommand(1);
  const auto add = [&](const char* name, const char* help, void (*run)(const Options&)) {
    CLI::App* command = parent.add_subcommand(name, help);
    command->add_option("--cluster", options->cluster, "The cluster file")->required();
    return command->callback([options, run] { run(*options); });
  };
  add("show", "Say which table is in force", show)
      ->add_flag("--csv", options->csv, "Print its integers");
  add("load", "Use your own table in place of the fitted ones", load)
      ->add_option("file", options->file, "CSV of symbol, volatility and each factor's exposure")
      ->required();
  add("drop", "Go back to the fitted tables", drop);
}

}  // namespace comove::cli
