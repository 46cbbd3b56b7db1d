#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "base/quote_source.hpp"
#include "files/read_options.hpp"
#include "files/read_report.hpp"

namespace comove {

/// A file's quotes in time order. Those with equal times keep the file's order, or its reverse if
/// the newest row comes first. The same input and options always give the same sequence.
///
/// The rows pass through these stages:
///
///     bytes/Input             unpacks archives and compression
///     json/JsonRows           turns messages into a table's rows, as any other source would
///     describe/               finds the headings, and completes the Schema with what they prove
///     read/apply_schema       finds the schema's columns, which gives the file's Layout
///     read/parse_batch        reads a block's times and prices, and puts daily bars on their dates
///     checks/Census           numbers the symbols, writes the report, and refuses what is unclear
///     read/Sorter             orders the rows by time
///     checks/BarCheck         refuses bars that repeat, jump or are stamped unlike the rest
///     read/MarketStages       moves bars to their end, and joins sides and venues into one quote
class QuoteFile : public QuoteSource {
 public:
  /// Complete from the start, or with ReadOptions::in_order once next() has reached the end.
  virtual const ReadReport& report() const = 0;
  /// In no particular order, and complete when the report is.
  virtual std::span<const std::string> all_symbols() const = 0;
  /// These two are known by the time that next() has given the quotes which they concern.
  virtual std::span<const OpenRow> open_rows() const = 0;
  /// How far each time has been moved, so that no bar counts before it ends.
  virtual Duration bar_delay() const = 0;
};

/// Opens a file, an archive or a folder of quotes. Unless `options.in_order` is set, it reads the
/// whole input before it returns, so that a mistake on the last line stops a job before it starts.
/// Throws Error with the file, line, cause and remedy, also if there is no usable quote.
std::unique_ptr<QuoteFile> open_quote_file(const std::filesystem::path& path,
                                           const ReadOptions& options = {});

}  // namespace comove
