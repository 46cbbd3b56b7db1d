#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <iostream>
#include <memory>
#include <utility>

#include "base/csv.hpp"
#include "cli/commands.hpp"
#include "client/blocking.hpp"
#include "cluster/cluster_file.hpp"
#include "files/price_text.hpp"
#include "market/prices.hpp"
#include "market/quote_codec.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

/// Prints the quotes of the log's records, which it takes in order.
class QuotePrinter {
 public:
  explicit QuotePrinter(const wire::Summary& summary)
      : step_(wire::step_of(summary.head().settings())),
        newest_(to_version(summary.head().version())) {}

  void start(const Archive::RecordsStart& start) {
    if (unconfirmed_quotes_) {
      throw Error("the log has lost the seal that would confirm the symbols of the last quotes");
    }
    if (start.is_after_loss && !std::exchange(is_in_loss_, true)) {
      spdlog::warn("the log has lost some of the quotes that came after version {}",
                   count(sealed_));
    } else if (!start.is_whole) {
      spdlog::warn(start.describe_dropped());
    }
    awaits_seal_ = start.is_after_loss || !start.is_whole;
    sealed_ = start.sealed;
    cells_.clear();
    for (const std::string& symbol : start.symbols) cells_.push_back(csv_cell(symbol));
  }

  void print(const wire::Record& record) {
    if (record.has_seal()) sealed_ = to_version(record.seal().version());
    const wire::QuotesRecord& batch = record.quotes();
    for (int i = 0; i < std::min(batch.new_ids_size(), batch.new_symbols_size()); ++i) {
      if (batch.new_ids(i) >= cells_.size()) cells_.resize(batch.new_ids(i) + 1);
      cells_[batch.new_ids(i)] = csv_cell(batch.new_symbols(i));
    }
    unpack_quotes(batch.packed(), cells_.size(), quotes_);
    is_in_loss_ = false;
    awaits_seal_ = awaits_seal_ && !record.has_seal();
    unconfirmed_quotes_ = awaits_seal_ && (unconfirmed_quotes_ || !quotes_.empty());
    text_.clear();
    for (const Quote& quote : quotes_) {
      text_ += fmt::format_int(count(quote.time)).c_str();
      text_.append(1, ',').append(cells_[index(quote.symbol)]).append(1, ',');
      append_price(text_, quote.bid);
      text_ += ',';
      append_price(text_, quote.ask);
      text_ += ',';
      const Version version = first_version(quote.time, sealed_, step_);
      if (version <= newest_) text_ += fmt::format_int(count(version)).c_str();
      text_ += '\n';
    }
    if (!(std::cout << text_)) throw Error("cannot write to standard output");
  }

 private:
  std::chrono::seconds step_;
  Version newest_;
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

void export_quotes(const std::string& cluster_file) {
  const Cluster cluster = load_cluster(cluster_file);
  SystemEnv env(cluster.credentials);
  Archive archive(env, cluster, "export");
  const wire::Summary summary = read_summary(env, archive);
  QuotePrinter printer(summary);
  std::cout << "ts,symbol,bid,ask,version\n";
  await_query(env, [&](Archive::Done done) {
    return archive.records(
        summary, [&](const wire::Record& record) { printer.print(record); }, std::move(done),
        [&](const Archive::RecordsStart& start) { printer.start(start); }, true);
  });
  if (!std::cout.flush()) throw Error("cannot write to standard output");
}

}  // namespace

void add_export(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("export", "Write quotes, a graph or correlations");
  command.require_subcommand(1);
  const auto cluster = std::make_shared<std::string>();
  CLI::App& quotes = *command.add_subcommand("quotes", "The log's quotes, in its order, as CSV");
  quotes.add_option("--cluster", *cluster, "The cluster file")->required();
  quotes.callback([cluster] { export_quotes(*cluster); });
  add_window_exports(command);
}

}  // namespace comove::cli
