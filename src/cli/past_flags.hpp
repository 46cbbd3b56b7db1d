#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "files/read_options.hpp"
#include "replay/windows.hpp"

namespace comove::cli {

/// How `replay` and `export` name a file or a cluster, and the settings to look at it with.
class PastFlags {
 public:
  /// This must outlive `command`.
  void add_to(CLI::App& command);

  /// Adds the flags that make the view one over a list.
  void add_list_to(CLI::App& command);

  /// Puts every instrument that has moved at all in the windows, whatever its edges would need.
  void include_every_mover() { selection_.min_moves = 1; }

  /// For one who makes other windows out of these: see Selection::has_every_mover and lead_in.
  void include_all_returns(std::uint32_t lead_in) {
    selection_.has_every_mover = true;
    selection_.lead_in = lead_in;
  }

  /// For one who makes results: see Selection::lead_in and recalls_past.
  void lead_in(std::uint32_t places) {
    selection_.lead_in = places;
    selection_.recalls_past = true;
  }

  void show_market(const decltype(Selection::on_step)& on_step,
                   const decltype(Selection::on_tape)& on_tape) {
    selection_.on_step = on_step;
    selection_.on_tape = on_tape;
  }

  bool reads_cluster() const { return !cluster_.empty(); }

  /// The files that read() reads. Some may be empty.
  std::vector<std::string> files() const;

  /// As read_windows(). What was read from a file is reported on standard error.
  void read(Version from, Version to, LogReturns returns, const EachWindow& each,
            decltype(Selection::on_market) on_market = {}) const;

 private:
  wire::Settings file_settings() const;
  bool has_list() const { return !symbols_.empty() || !symbols_files_.empty(); }
  std::vector<std::string> list(std::span<const std::string> market) const;

  std::string file_;
  std::string cluster_;
  std::vector<std::string> symbols_;
  std::vector<std::string> symbols_files_;
  std::string column_;
  std::string factors_file_;
  ReadOptions read_options_;
  Selection selection_;
  std::optional<std::string> threshold_;
  std::optional<std::uint32_t> step_s_;
  std::optional<std::uint32_t> max_gap_;
  std::optional<std::string> max_spread_;
};

}  // namespace comove::cli
