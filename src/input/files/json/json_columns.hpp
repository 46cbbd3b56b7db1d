#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "files/json/json_body.hpp"
#include "files/json/json_shape.hpp"
#include "files/read/headings.hpp"

namespace comove {

/// The messages are being misread, which skipping one would hide.
class LacksColumn : public Error {
 public:
  using Error::Error;
};

/// The columns that the fields of JSON messages go into, headed as in a CSV file of the same.
class JsonColumns {
 public:
  /// kShape: it has no price where the JsonShape has one.
  enum class Lack { kNothing, kPrice, kSide, kTime, kSymbol, kShape };

  /// They are those of ReadOptions::header, or else of this first record. With `earlier`, that
  /// stands in for an earlier first one, and is refused where write() would have refused it.
  JsonColumns(JsonFields::Record first, JsonBody body, ReadOptions options,
              const std::optional<JsonShape>& earlier);

  /// What keeps that record from being a quote.
  Lack lack() const { return lack_; }
  const JsonBody& body() const { return body_; }
  JsonShape shape() const;

  /// Appends a row of CSV, unless the record has nothing for any column, or is a trade among
  /// quotes. Throws LacksColumn for a field that would have been read, had the first record had it,
  /// and for a quote that has one of its parts in another place than the first had.
  bool write(JsonFields::Record record, std::string& rows);

  /// Changes the options, so that they are for the rows.
  void describe(ReadOptions& options) const;

 private:
  /// The time, the symbol or the price, without which a row is passed over.
  struct Part {
    const char* name = nullptr;
    /// Any one of them will do.
    std::vector<std::size_t> columns;
    /// The headings that it may have elsewhere.
    std::vector<Keys> usual;
    /// The unread fields that look like it.
    absl::flat_hash_set<std::string> elsewhere;
  };

  std::string heading_of(const std::string& path) const;
  bool has_usual_name(const std::string& path) const;
  bool is_named_by_flag(const std::string& path) const;
  void add_columns_like(const JsonShape& earlier, JsonFields::Record first);
  void add_column(const std::string& path);
  bool has_price() const;
  bool is_trade(JsonFields::Record record) const;
  void hide_outer(Keys keys);
  std::optional<std::size_t> find(const std::string& flag, Keys usual) const;
  Lack find_lack(JsonFields::Record first);
  Lack add_other_side(bool has_bid);
  void find_parts();
  void note_unread(const std::string& path);
  void require_no_part_elsewhere(JsonFields::Record record) const;
  std::size_t column_of(const std::string& path);
  bool is_other_price(const std::string& path) const;
  bool would_be_read(const std::string& heading) const;

  JsonBody body_;
  /// Their columns are named by headings.
  ReadOptions options_;
  std::vector<std::string> paths_;
  std::vector<std::string> headings_;
  absl::flat_hash_map<std::string, std::size_t> places_;
  /// The column of a side that no record has had yet.
  std::optional<std::size_t> absent_side_;
  /// The price comes first.
  std::vector<Part> parts_;
  bool has_sides_ = false;
  bool is_databento_ = false;
  bool is_alpaca_ = false;
  Lack lack_ = Lack::kNothing;
  std::vector<std::string_view> cells_;
};

}  // namespace comove
