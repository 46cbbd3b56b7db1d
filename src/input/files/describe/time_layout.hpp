#pragma once

#include <set>
#include <vector>

#include "files/read/layout.hpp"

namespace comove {

/// Whether the headings are those of NYSE's Daily TAQ or of its export from WRDS.
bool is_taq(const Header& header);

/// Recognises the times that are numbers, and are neither epoch times nor dates.
void prove_time_form(Schema& schema, const Header& header);

/// The times of a table's sample, as they are written.
class TimeSample {
 public:
  /// The last two must outlive this. `options` are as the user gave them.
  TimeSample(const Layout& layout, const Header& header, const ReadOptions& options);

  /// Adds the order of dates and of rows, whether the rows are bars, and how those are stamped.
  void prove(Schema& schema, const Layout& layout) const;

  /// Chooses how the rows are checked. Throws Error if the sample is at odds with the layout.
  void choose_checks(Layout& layout) const;

 private:
  void read(const Layout& layout, const TimeStyle& style);
  bool is_snapshot(const Layout& layout) const;
  /// Returns whether the rows are to be checked as daily bars.
  bool check_calendar(Layout& layout) const;

  const Header& header_;
  const ReadOptions& options_;
  std::vector<Stamp> stamps_;
  TimeEvidence seen_;
  DateOrder date_order_ = DateOrder::kUnknown;
  std::set<UnixNanos> times_;
  std::size_t midnights_ = 0;
  Duration gap_{};
  /// These are judged only at a step of a day.
  bool one_a_day_ = true;
  bool is_intraday_ = false;
  std::size_t dates_ = 0;
};

}  // namespace comove
