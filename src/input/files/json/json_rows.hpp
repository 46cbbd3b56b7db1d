#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/error.hpp"
#include "files/json/json_shape.hpp"
#include "files/read/row_lines.hpp"
#include "files/read_options.hpp"
#include "files/read_report.hpp"

namespace comove {

/// Whether the first line that is not empty starts a JSON object or a list of them, by itself or
/// after a time.
bool is_json_lines(std::string_view start);

/// No message so far is a quote, and this one lacks a part of one.
class NoQuote : public Error {
 public:
  using Error::Error;
};

/// Turns JSON lines into CSV rows, so that both are read and checked in one way. Each line gives a
/// row for each of its quotes, or an empty line.
///
/// The first quote that passes ReadOptions::where decides the JsonBody and the JsonColumns. A
/// nested field is named `data.bid` or `bids.0.0`, and a time before the object `prefix`.
class JsonRows {
 public:
  /// What is left out is counted in `report`, which must outlive this. `earlier` is another
  /// reader's shape(), which holds wherever the options do not say otherwise.
  JsonRows(std::string name, const ReadOptions& options, ReadReport& report,
           std::optional<JsonShape> earlier = {});
  ~JsonRows();

  /// Appends the rows of whole `lines`. Throws Error at a bad one, after those before it.
  void convert(std::string_view lines, std::string& rows);

  /// Whether a line with no line end is a whole message all the same.
  bool is_whole(std::string_view line);

  void skip_bad_rows(bool skips);

  bool has_columns() const;
  /// Nothing until it has columns.
  std::optional<JsonShape> shape() const;
  /// Changes the options, so that they are for the rows.
  void describe(ReadOptions& options) const;
  std::shared_ptr<const RowLines> lines() const;

 private:
  class Converter;
  std::unique_ptr<Converter> converter_;
};

}  // namespace comove
