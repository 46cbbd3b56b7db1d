#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <iostream>
#include <list>
#include <map>
#include <memory>
#include <utility>

#include "base/csv.hpp"
#include "cli/commands.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "files/price_text.hpp"
#include "market/prices.hpp"
#include "market/quote_codec.hpp"
#include "replay/site_versions.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

/// Prints the quotes of one log's records, which it takes in order. The main log's records also
/// tell for which versions the sites' quotes counted, so it must come first.
class QuotePrinter {
 public:
  /// By the line that stands for the site.
  using Sites = std::map<std::string, SiteVersions>;

  /// `site` is the one whose log this is, or empty. `main` is the head of the main log.
  QuotePrinter(const wire::Head& main, Sites& sites, const std::string& site, bool prints)
      : step_(wire::step_of(main.settings())),
        newest_(to_version(main.version())),
        sites_(sites),
        own_(site.empty() ? nullptr : &sites[line_of_site(site)]),
        where_(site.empty() ? "" : fmt::format("site {}: ", site)),
        prints_(prints) {}

  void start(const Archive::RecordsStart& start) {
    if (unconfirmed_quotes_) {
      throw Error("the log has lost the seal that would confirm the symbols of the last quotes");
    }
    if (start.is_after_loss && !std::exchange(is_in_loss_, true)) {
      spdlog::warn("{}the log has lost some of the quotes that came after version {}", where_,
                   count(sealed_));
    } else if (!start.is_whole) {
      spdlog::warn(where_ + start.describe_dropped());
    }
    awaits_seal_ = start.is_after_loss || !start.is_whole;
    sealed_ = start.sealed;
    cells_.clear();
    for (const std::string& symbol : start.symbols) cells_.push_back(csv_cell(symbol));
  }

  void print(const wire::Record& record) {
    if (record.has_seal()) sealed_ = to_version(record.seal().version());
    if (record.has_prices()) passed_up_ = record.prices().part().number();
    const wire::QuotesRecord& batch = record.quotes();
    for (int i = 0; i < std::min(batch.new_ids_size(), batch.new_symbols_size()); ++i) {
      if (batch.new_ids(i) >= cells_.size()) cells_.resize(batch.new_ids(i) + 1);
      cells_[batch.new_ids(i)] = csv_cell(batch.new_symbols(i));
    }
    unpack_quotes(batch.packed(), cells_.size(), quotes_);
    is_in_loss_ = false;
    awaits_seal_ = awaits_seal_ && !record.has_seal();
    unconfirmed_quotes_ = awaits_seal_ && (unconfirmed_quotes_ || !quotes_.empty());
    if (batch.has_site()) return note_prices(batch);
    if (!prints_) return;
    text_.clear();
    for (const Quote& quote : quotes_) {
      text_ += fmt::format_int(count(quote.time)).c_str();
      text_.append(1, ',').append(cells_[index(quote.symbol)]).append(1, ',');
      append_price(text_, quote.bid);
      text_ += ',';
      append_price(text_, quote.ask);
      text_ += ',';
      Version version = first_version(quote.time, sealed_, step_);
      if (own_ != nullptr) {
        version = own_->find(version, passed_up_, to_time(batch.arrived_ns()),
                             cells_[index(quote.symbol)])
                      .value_or(Version::max());
      }
      if (version <= newest_) text_ += fmt::format_int(count(version)).c_str();
      text_ += '\n';
    }
    if (!(std::cout << text_)) throw Error("cannot write to standard output");
  }

 private:
  void note_prices(const wire::QuotesRecord& batch) {
    const wire::SitePart& part = batch.site();
    if (part.number() == 0) return;
    std::vector<std::string> symbols;
    for (const Quote& quote : quotes_) symbols.push_back(cells_[index(quote.symbol)]);
    const Version counted = std::max(to_version(part.version()), sealed_ + step_);
    sites_[batch.line()].add(part, counted, std::move(symbols));
  }

  std::chrono::seconds step_;
  Version newest_;
  Sites& sites_;
  const SiteVersions* own_;
  std::string where_;
  bool prints_;
  std::int64_t passed_up_ = 0;  ///< In the log of a site, the number of the last part.
  Version sealed_;
  /// A long loss takes several pages, and is reported once.
  bool is_in_loss_ = false;
  /// Names for a start in the middle of the log come from the next seal on. If entries are lost
  /// before that seal, the names may have changed unseen.
  bool awaits_seal_ = false;
  bool unconfirmed_quotes_ = false;
  std::vector<std::string> cells_;
  std::vector<Quote> quotes_;
  std::string text_;
};

struct Options {
  std::string cluster;
  std::string site;
};

/// One log, and where it ended when the export began.
struct OpenLog {
  OpenLog(SystemEnv& env, const Cluster& cluster) try
      : site(cluster.site), archive(env, cluster, "export"), summary(read_summary(env, archive)) {
  } catch (const Error& error) {
    if (cluster.site.empty()) throw;
    throw Error("site {}: {}; --site exports any other site alone", cluster.site, error.what());
  }

  std::string site;
  Archive archive;
  wire::Summary summary;
};

void export_quotes(const Options& options) {
  const Cluster cluster = load_cluster(options.cluster);
  if (!options.site.empty()) require_site(cluster.sites, options.site);
  SystemEnv env(cluster.credentials);
  // The sites are asked last, so they have every quote that a version of the main log has counted.
  std::list<OpenLog> logs;
  const wire::Head& main = logs.emplace_back(env, cluster).summary.head();
  for (const Site& site : cluster.sites) {
    if (options.site.empty() || site.name == options.site) {
      logs.emplace_back(env, cluster.at_site(site.name));
    }
  }
  QuotePrinter::Sites sites;
  std::cout << "ts,symbol,bid,ask,version\n";
  for (OpenLog& log : logs) {
    QuotePrinter printer(main, sites, log.site, options.site.empty() || !log.site.empty());
    await_query(env, [&](Archive::Done done) {
      return log.archive.records(
          log.summary, [&](const wire::Record& record) { printer.print(record); }, std::move(done),
          [&](const Archive::RecordsStart& start) { printer.start(start); }, true);
    });
  }
  if (!std::cout.flush()) throw Error("cannot write to standard output");
  for (const Site& site : cluster.sites) sites.erase(line_of_site(site.name));
  for (const auto& [line, versions] : sites) {
    spdlog::warn("the quotes behind {} are left out: {} does not list that site", line,
                 options.cluster);
  }
}

}  // namespace

void add_export(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("export", "Write quotes, a graph or correlations");
  command.require_subcommand(1);
  const auto options = std::make_shared<Options>();
  CLI::App& quotes = *command.add_subcommand("quotes", "The log's quotes, in its order, as CSV");
  quotes.add_option("--cluster", options->cluster, "The cluster file")->required();
  quotes.add_option("--site", options->site, "Only this site's [the main log's, then each site's]");
  quotes.callback([options] { export_quotes(*options); });
  add_window_exports(command);
}

}  // namespace comove::cli
