#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace comove::http {

/// A report as one table, with a row for each note, alert, book, group and event. Its text is as
/// safe in a spreadsheet as that of history::results_csv().
std::string report_csv(const boost::json::value& report);

}  // namespace comove::http
