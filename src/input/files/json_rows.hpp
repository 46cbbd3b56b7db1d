#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "files/read_options.hpp"
#include "files/read_report.hpp"

namespace comove {

/// Whether the first line that is not empty starts a JSON object, by itself or after a time.
bool is_json_lines(std::string_view start);

/// Turns JSON lines into CSV rows, so that both are read and checked in one way. Each line gives
/// one line, which is empty if the message is left out.
///
/// The columns are the fields that ReadOptions::header lists, or else those of the first message
/// that passes ReadOptions::where. A nested field is named `data.bid` or `bids.0.0`, and a time
/// before the object `prefix`.
class JsonRows {
 public:
  /// What is left out is counted in `report`, which must outlive this.
  JsonRows(std::string name, const ReadOptions& options, ReadReport& report);
  ~JsonRows();

  /// Appends the rows of whole `lines`. Throws Error at a bad one, after those before it.
  void convert(std::string_view lines, std::string& rows);

  /// Whether a line with no line end is a whole message all the same.
  bool is_whole(std::string_view line);

  bool has_columns() const;
  /// Changes the options, so that they are for the rows.
  void describe(ReadOptions& options) const;

 private:
  class Converter;
  std::unique_ptr<Converter> converter_;
};

}  // namespace comove
