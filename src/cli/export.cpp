#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <iostream>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <utility>

#include "base/csv.hpp"
#include "cli/commands.hpp"
#include "cli/doubled_rows.hpp"
#include "cli/export_events.hpp"
#include "cli/logs.hpp"
#include "cli/table_output.hpp"
#include "cli/version_flag.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "files/lists/symbol_list.hpp"
#include "files/read/price_text.hpp"
#include "files/read/time_text.hpp"
#include "market/prices.hpp"
#include "market/splits.hpp"
#include "replay/site_ties.hpp"
#include "replay/site_versions.hpp"
#include "replay/stored_quotes.hpp"
#include "replay/sure_records.hpp"
#include "replay/tie_order.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

void write_rows(std::string_view text) {
  if (!(std::cout << text)) throw Error("cannot write to standard output");
}

/// The quotes to print.
struct Wanted {
  /// The versions that they counted for in their own log.
  std::int64_t from = count(Version::min());
  std::int64_t to = count(Version::max());
  /// Their symbols as cells, or none for all.
  std::set<std::string> cells;

  bool has(Version version) const { return from <= count(version) && count(version) <= to; }
};

/// Prints the quotes of one log's records, which it takes in order. The main log's records also
/// tell for which versions the sites' quotes counted, so it must come first.
class QuotePrinter {
 public:
  /// By the line that stands for the site.
  using Sites = std::map<std::string, SiteVersions>;

  /// `site` is the one whose log this is, or empty. `main` is the head of the main log.
  /// `ties` is null if only one log is printed.
  QuotePrinter(const wire::Head& main, Sites& sites, const std::string& site, bool prints,
               bool has_splits, const Wanted& wanted, SiteTies* ties, DoubledRows& doubled)
      : wanted_(wanted),
        doubled_(doubled),
        step_(wire::step_of(main.settings())),
        newest_(to_version(main.version())),
        sites_(sites),
        own_(site.empty() ? nullptr : &sites[line_of_site(site)]),
        where_(site.empty() ? "" : fmt::format("site {}: ", site)),
        prints_(prints),
        row_end_(has_splits ? ",\n" : "\n"),
        ties_(ties),
        order_(main.settings(), write_rows) {}

  void start(const Archive::RecordsStart& start) {
    const bool is_known = stored_.is_in_loss();
    const Version before = stored_.sealed();
    stored_.start(start);
    is_wanted_.clear();
    // A copy of the quotes before an outage does not show whether limits or damage left a gap in
    // it.
    if (start.is_start_lost || start.is_after_loss) is_undamaged_ = false;
    if (start.is_after_damage) {
      is_undamaged_ = false;
      spdlog::warn("{}no gateway has a sound copy of some quotes that came after version {}",
                   where_, count(before));
    } else if (start.is_after_loss && !is_known) {
      spdlog::warn("{}the log has lost some of the quotes that came after version {}", where_,
                   count(before));
    } else if (!start.is_whole) {
      spdlog::warn(where_ + start.describe_dropped());
    }
  }

  void print(const wire::Record& record) {
    if (record.has_prices()) passed_up_ = record.prices().part().number();
    const wire::QuotesRecord& batch = record.quotes();
    const std::span<const Quote> quotes = stored_.take(record);
    for (const std::uint32_t symbol : batch.new_ids()) {
      if (symbol < is_wanted_.size()) is_wanted_[symbol].reset();
    }
    if (ties_ != nullptr) ties_->take(record, quotes, stored_, own_ == nullptr);
    text_.clear();
    row_ends_.clear();
    if (batch.has_site()) {
      note_prices(batch, quotes);
    } else if (prints_) {
      format_rows(batch, quotes);
    }
    order_.take(record, quotes, text_, row_ends_);
  }

  void finish() {
    order_.finish();
    if (!order_.is_in_doubt()) return;
    spdlog::warn(
        "{}a twin filled a loss too long afterwards for its rows to be put in order: a file "
        "may break their ties otherwise than their source did",
        where_);
  }

  /// Whether the rest of the log has no wanted quote, and nothing to tell of one of `site_lines`.
  bool is_done(std::span<const std::string> site_lines) const {
    return count(stored_.sealed()) >= wanted_.to &&
           (own_ != nullptr ||
            std::ranges::all_of(site_lines, [&](auto& line) { return passed_.contains(line); }));
  }

  /// Those that another log owns too, and of which it has had wanted quotes.
  const std::set<std::string>& lines() const { return lines_; }

  /// Whether no damage has been passed over.
  bool is_undamaged() const { return is_undamaged_; }

 private:
  bool wants_symbol(const Quote& quote) {
    if (index(quote.symbol) >= is_wanted_.size()) is_wanted_.resize(index(quote.symbol) + 1);
    std::optional<bool>& known = is_wanted_[index(quote.symbol)];
    if (!known) known = wanted_.cells.empty() || wanted_.cells.contains(stored_.cell(quote));
    return *known;
  }

  void format_rows(const wire::QuotesRecord& batch, std::span<const Quote> quotes) {
    const bool is_shared = doubled_.is_shared(batch.line());
    for (const Quote& quote : quotes) {
      const bool is_wanted = wants_symbol(quote);
      Version version = is_wanted ? first_version(quote.time, stored_.sealed(), step_) : Version{};
      const bool is_due = is_wanted && wanted_.has(version);
      if (is_due && is_shared) lines_.insert(batch.line());
      if (!is_due || (is_shared && doubled_.repeats(batch.line(), stored_.cell(quote), quote))) {
        row_ends_.push_back(text_.size());
        continue;
      }
      const std::size_t begin = text_.size();
      text_ += fmt::format_int(count(quote.time)).c_str();
      text_.append(1, ',').append(stored_.cell(quote)).append(1, ',');
      append_price(text_, quote.bid);
      text_ += ',';
      append_price(text_, quote.ask);
      text_ += ',';
      if (own_ != nullptr) {
        version = own_->find(version, passed_up_, to_time(batch.arrived_ns()), stored_.cell(quote))
                      .value_or(Version::max());
      }
      if (version <= newest_) text_ += fmt::format_int(count(version)).c_str();
      text_ += row_end_;
      const std::string_view row = std::string_view(text_).substr(begin);
      if (ties_ != nullptr && ties_->holds(row_ends_.size(), quote, stored_.cell(quote), row)) {
        text_.resize(begin);
      }
      row_ends_.push_back(text_.size());
    }
  }

  void note_prices(const wire::QuotesRecord& batch, std::span<const Quote> quotes) {
    const wire::SitePart& part = batch.site();
    if (part.number() == 0) return;
    if (part.version() > wanted_.to) passed_.insert(batch.line());
    std::vector<std::string> symbols;
    for (const Quote& quote : quotes) symbols.push_back(stored_.cell(quote));
    const Version counted = std::max(to_version(part.version()), stored_.sealed() + step_);
    sites_[batch.line()].add(part, counted, std::move(symbols));
  }

  const Wanted& wanted_;
  DoubledRows& doubled_;
  std::set<std::string> passed_;  ///< The sites whose prices have gone beyond what is wanted.
  std::set<std::string> lines_;
  std::chrono::seconds step_;
  Version newest_;
  Sites& sites_;
  const SiteVersions* own_;
  std::string where_;
  bool prints_;
  std::string_view row_end_;
  bool is_undamaged_ = true;
  std::int64_t passed_up_ = 0;  ///< In the log of a site, the number of the last part.
  StoredQuotes stored_;
  /// By a symbol's number, which the log may give to another.
  std::vector<std::optional<bool>> is_wanted_;
  SiteTies* ties_;
  TieOrder order_;
  std::string text_;
  std::vector<std::size_t> row_ends_;
};

struct Options {
  std::string cluster;
  std::string site;
  std::string symbols;
  std::string out;
  Wanted wanted;
};

/// One log, and where it ended when the export began.
struct OpenLog {
  OpenLog(SystemEnv& env, const Cluster& cluster) try
      : site(cluster.site),
        archive(env, cluster, "export"),
        summary(read_summary(env, archive, true)) {
    archive.keep_to(summary);
  } catch (const Error& error) {
    if (cluster.site.empty()) throw;
    throw Error("site {}: {}; --site exports any other site alone", cluster.site, error.what());
  }

  std::string site;
  Archive archive;
  wire::Summary summary;
};

/// Prints the headings, and a row for each split. Only logs with a split have the column for that,
/// and it returns whether these do.
bool print_opening(const std::list<OpenLog>& logs) {
  // Such a split of a site's has counted for no result, and never will.
  const auto is_too_late = [&](const wire::Split& split) {
    return std::ranges::any_of(logs.front().summary.last_prices(), [&](const auto& last) {
      return last.time_ns() >= split.time_ns() && last.symbol() == split.symbol();
    });
  };
  Splits known;
  std::string rows;
  for (const OpenLog& log : logs) {
    for (const wire::Split& split : log.summary.splits()) {
      if (known.find(split) != nullptr || (!log.site.empty() && is_too_late(split))) continue;
      // Earlier releases took such a mistyped time, which no reader of files does.
      const UnixNanos time = to_time(split.time_ns());
      if (time < kEarliestRealTime || time >= kEndOfRealTime) continue;
      const bool may_repeat =
          !split.is_definite() && !known.between(split.symbol(), 0, split.time_ns()).empty();
      known.put(split);
      rows += fmt::format("{},{},0,0,,{}:{}{}\n", split.time_ns(), csv_cell(split.symbol()),
                          split.shares(), split.per(), may_repeat ? "?" : "");
    }
  }
  write_rows(fmt::format("ts,symbol,bid,ask,version{}\n{}", rows.empty() ? "" : ",split", rows));
  return !rows.empty();
}

/// Returns whether it has left out quotes whose symbols are in doubt.
bool print_log(SystemEnv& env, OpenLog& log, std::int64_t first_version,
               std::span<const std::string> site_lines, QuotePrinter& printer) {
  std::int64_t from = 0;
  if (first_version > 0) {
    await_query(env, [&](Archive::Done done) {
      return log.archive.position(
          to_version(first_version), [&](std::int64_t found) { from = found; }, std::move(done));
    });
  }
  SureRecords sure([&](const Archive::RecordsStart& start) { printer.start(start); },
                   [&](const wire::Record& record) { printer.print(record); });
  const auto take = [&](const wire::Record& record) {
    sure.take(record);
    if (printer.is_done(site_lines)) env.stop();
  };
  await_query(env, [&](Archive::Done done) {
    return log.archive.records(
        log.summary, take, std::move(done),
        [&](const Archive::RecordsStart& start) { sure.start(start); }, true, nullptr, from);
  });
  sure.finish();
  printer.finish();
  return sure.has_left_out();
}

/// Returns what may be wrong with the export, or empty text.
std::string print_quotes(Options options) {
  Wanted& wanted = options.wanted;
  if (wanted.from > wanted.to) throw Error("--from {} is after --to {}", wanted.from, wanted.to);
  for (const auto& symbol : parse_symbol_list(options.symbols).symbols)
    wanted.cells.insert(csv_cell(symbol));
  const Cluster cluster = load_cluster(options.cluster);
  if (!options.site.empty()) require_site(cluster.sites, options.site);
  SystemEnv env(cluster.credentials);
  // The sites are asked last, so they have every quote that a version of the main log has counted.
  std::list<OpenLog> logs;
  std::vector<std::string> site_lines;
  const wire::Summary& summary = logs.emplace_back(env, cluster).summary;
  const wire::Head& main = summary.head();
  const std::string unlisted = describe_unlisted(cluster, summary.sites());
  if (options.site.empty() && !unlisted.empty()) throw Error("{}", unlisted);
  for (const Site& site : cluster.sites) {
    if (!options.site.empty() && site.name != options.site) continue;
    try {
      logs.emplace_back(env, cluster.at_site(site.name));
      site_lines.push_back(line_of_site(site.name));
    } catch (const Error&) {
      if (!options.site.empty() || std::ranges::count(summary.gone_sites(), site.name) == 0) throw;
      spdlog::warn("the quotes of site {} are left out: it is gone", site.name);
    }
  }
  QuotePrinter::Sites sites;
  const bool has_splits = print_opening(logs);
  std::string shortfall;
  std::string doubled;
  std::map<std::string, std::string> logs_by_line;
  DoubledRows rows;
  for (const OpenLog& log : logs) {
    if (logs.size() == 1 || !options.site.empty()) break;
    for (const std::string& line : read_lines(env, cluster.at_site(log.site), Archive::kPatience)) {
      rows.add_owner_of(line);
    }
  }
  SiteTies ties(main.settings(), write_rows);
  for (OpenLog& log : logs) {
    QuotePrinter printer(main, sites, log.site, options.site.empty() || !log.site.empty(),
                         has_splits, wanted,
                         options.site.empty() && logs.size() > 1 ? &ties : nullptr, rows);
    rows.begin_log();
    const bool has_left_out = print_log(env, log, wanted.from, site_lines, printer);
    if (!printer.is_undamaged()) shortfall = "damaged parts of the log are left out";
    if (has_left_out) shortfall = "those whose symbols are in doubt are left out";
    for (const std::string& line : printer.lines()) {
      const auto [first, is_new] = logs_by_line.emplace(line, log.site);
      if (is_new) continue;
      doubled = fmt::format("line {} is stored by {} and by {}", line, name_log(first->second),
                            name_log(log.site));
    }
    if (log.summary.doubt().empty()) continue;
    spdlog::warn(log.summary.doubt());
    shortfall = fmt::format("site {} is not linked", log.site);
  }
  ties.finish();
  for (const Site& site : cluster.sites) sites.erase(line_of_site(site.name));
  for (const auto& [line, versions] : sites) {
    spdlog::warn("the quotes behind {} are left out: {} does not list that site", line,
                 options.cluster);
  }
  if (!shortfall.empty()) return "may lack quotes: " + shortfall;
  if (doubled.empty()) return {};
  return fmt::format("may have quotes twice: {}. The {} that are alike in both are printed once",
                     doubled, rows.repeated());
}

void export_quotes(const Options& options) {
  std::string doubt;
  print_table(options.out, [&] { doubt = print_quotes(options); });
  if (!doubt.empty()) throw Error("the export {}", doubt);
}

}  // namespace

void add_export(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("export", "Write quotes, results, events, a graph or correlations");
  command.require_subcommand(1);
  const auto options = std::make_shared<Options>();
  CLI::App& quotes = *command.add_subcommand("quotes", "The log's quotes, in its order");
  quotes.add_option("--cluster", options->cluster, "The cluster file")->required();
  quotes.add_option("--site", options->site, "Only this site's [the main log's, then each site's]");
  quotes.add_option("--from", options->wanted.from, "The first version that they counted for")
      ->transform(second_or_time());
  quotes.add_option("--to", options->wanted.to, "The last")->transform(second_or_time());
  quotes.add_option("--symbols", options->symbols, "Only theirs")->type_name("A,B,...");
  add_out_flag(quotes, options->out);
  quotes.callback([options] { export_quotes(*options); });
  add_event_export(command);
  add_window_exports(command);
}

}  // namespace comove::cli
