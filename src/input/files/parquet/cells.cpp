#include "files/parquet/cells.hpp"

#include <absl/time/time.h>
#include <arrow/array.h>
#include <arrow/extension_type.h>
#include <arrow/scalar.h>
#include <arrow/type_traits.h>
#include <arrow/util/decimal.h>
#include <arrow/util/string.h>
#include <arrow/visit_type_inline.h>
#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>

#include "base/text.hpp"
#include "files/parquet/outcome.hpp"
#include "files/read/price_text.hpp"
#include "files/read/time_text.hpp"

namespace comove::parquet_files {
namespace {

constexpr std::int64_t kSecond = 1'000'000'000;

std::int64_t ticks_a_second(arrow::TimeUnit::type unit) {
  constexpr std::array<std::int64_t, 4> kTicks{1, 1000, 1'000'000, kSecond};
  return kTicks.at(unit);
}

struct Seconds {
  Seconds(std::int64_t ticks, std::int64_t per_second)
      : whole(ticks / per_second - (ticks % per_second < 0 ? 1 : 0)),
        nanos((ticks - whole * per_second) * (kSecond / per_second)) {}

  void append_fraction(std::string& text) const {
    if (nanos == 0) return;
    // The added one keeps the leading zeros.
    (text += '.').append(fmt::format_int(kSecond + nanos).data() + 1, 9);
  }

  std::int64_t whole;
  std::int64_t nanos;
};

template <typename Number>
void append_number(std::string& text, Number value) {
  if constexpr (std::is_integral_v<Number>) {
    const fmt::format_int digits(+value);
    text.append(digits.data(), digits.size());
  } else if (!std::isnan(value)) {
    std::array<char, 400> digits;  // NOLINT(cppcoreguidelines-pro-type-member-init)
    text.append(digits.data(),
                std::to_chars(digits.begin(), digits.end(), value, std::chars_format::fixed).ptr);
  }
}

CellWriter times_of(const arrow::TimestampArray& column, CellStyle style) {
  const auto& type = static_cast<const arrow::TimestampType&>(*column.type());
  if (style.is_plain && type.unit() == arrow::TimeUnit::NANO && type.timezone() == "UTC") {
    return
        [&column](std::string& text, std::int64_t row) { append_number(text, column.Value(row)); };
  }
  const bool has_zone = style.is_in_utc || !type.timezone().empty();
  return [&column, has_zone, per_second = ticks_a_second(type.unit()),
          zone = type.timezone().empty() ? absl::UTCTimeZone() : parse_zone(type.timezone()),
          second = std::optional<std::int64_t>(), clock = std::string(),
          offset = std::string()](std::string& text, std::int64_t row) mutable {
    const Seconds time(column.Value(row), per_second);
    if (std::exchange(second, time.whole) != time.whole) {
      const absl::TimeZone::CivilInfo local = zone.At(absl::FromUnixSeconds(time.whole));
      const absl::CivilSecond& at = local.cs;
      clock = fmt::format(FMT_COMPILE("{:04}-{:02}-{:02} {:02}:{:02}:{:02}"), at.year(), at.month(),
                          at.day(), at.hour(), at.minute(), at.second());
      const int minutes = std::abs(local.offset) / 60;
      if (has_zone) {
        offset = fmt::format(FMT_COMPILE("{}{:02}:{:02}"), local.offset < 0 ? '-' : '+',
                             minutes / 60, minutes % 60);
      }
    }
    time.append_fraction(text += clock);
    text += offset;
  };
}

template <typename Column>
CellWriter clocks_of(const Column& column, arrow::TimeUnit::type unit) {
  return [&column, per_second = ticks_a_second(unit)](std::string& text, std::int64_t row) {
    const Seconds time(column.Value(row), per_second);
    fmt::format_to(std::back_inserter(text), FMT_COMPILE("{:02}:{:02}:{:02}"), time.whole / 3600,
                   time.whole / 60 % 60, time.whole % 60);
    time.append_fraction(text);
  };
}

CellWriter decimals_of(const arrow::Decimal128Array& column, CellStyle style) {
  const int missing_places = 9 - static_cast<const arrow::DecimalType&>(*column.type()).scale();
  const auto factor = static_cast<std::int64_t>(std::pow(10, std::clamp(missing_places, 0, 18)));
  return [&column, style, factor, is_price = missing_places >= 0 && missing_places <= 18](
             std::string& text, std::int64_t row) {
    const arrow::Decimal128 value(column.GetValue(row));
    const auto units = static_cast<std::int64_t>(value.low_bits());
    Price price;
    if (!is_price || value != units || __builtin_mul_overflow(units, factor, &price.nanos)) {
      text += column.FormatValue(row);
    } else if (units == 0 && style.is_plain) {
      text += kEmptySide;
    } else {
      append_price(text, price);
    }
  };
}

/// Zeros at the end pad a cell of fixed width. No time, symbol or price is very long, so such a
/// cell only has to be refused if it is read, as a digit and a control character see to.
void append_bytes(std::string& text, std::string_view bytes, bool is_known_utf8) {
  constexpr std::size_t kMostBytes = 256;
  const std::string_view word = bytes.substr(0, bytes.find_last_not_of('\0') + 1);
  if (word.size() > kMostBytes) {
    text += "over_256_bytes\x1f_";
  } else if (word.find('\0') == word.npos && (is_known_utf8 || is_utf8(word))) {
    append_text(text, word);
  } else {
    (text += "0x") += arrow::HexEncode(bytes.substr(0, kMostBytes));
  }
}

/// Makes the writer for a column of each type.
struct Chooser {
  template <typename Type>
  arrow::Status Visit(const Type& type) {  // NOLINT(readability-identifier-naming)
    using std::is_same_v;
    if constexpr (is_same_v<Type, arrow::TimestampType>) {
      writer = times_of(as<Type>(), style);
    } else if constexpr (arrow::is_time_type<Type>::value || arrow::is_duration_type<Type>::value) {
      writer = clocks_of(as<Type>(), type.unit());
    } else if constexpr (is_same_v<Type, arrow::Decimal128Type>) {
      writer = decimals_of(as<Type>(), style);
    } else if constexpr (arrow::is_integer_type<Type>::value || is_same_v<Type, arrow::FloatType> ||
                         is_same_v<Type, arrow::DoubleType>) {
      writer = [&values = as<Type>()](std::string& text, std::int64_t row) {
        append_number(text, values.Value(row));
      };
    } else if constexpr (arrow::is_base_binary_type<Type>::value ||
                         arrow::is_binary_view_like_type<Type>::value ||
                         is_same_v<Type, arrow::FixedSizeBinaryType>) {
      writer = [&values = as<Type>(), is_utf8 = arrow::is_string(type.id())](std::string& text,
                                                                             std::int64_t row) {
        append_bytes(text, values.GetView(row), is_utf8);
      };
    } else if constexpr (is_same_v<Type, arrow::ExtensionType>) {
      writer = cells_of(*static_cast<const arrow::ExtensionArray&>(column).storage(), style);
    } else if constexpr (is_same_v<Type, arrow::DictionaryType>) {
      const auto& codes = as<Type>();
      writer = [&codes, word = cells_of(*codes.dictionary(), style)](
                   std::string& text, std::int64_t row) { word(text, codes.GetValueIndex(row)); };
    } else {
      writer = [&values = column](std::string& text, std::int64_t row) {
        append_text(text, take(values.GetScalar(row), "a cell cannot be read")->ToString());
      };
    }
    return arrow::Status::OK();
  }

  template <typename Type>
  const auto& as() const {
    return static_cast<const typename arrow::TypeTraits<Type>::ArrayType&>(column);
  }

  const arrow::Array& column;
  CellStyle style;
  CellWriter writer;
};

}  // namespace

bool is_flat(const arrow::DataType& type) { return !arrow::is_nested(type.storage_id()); }

CellWriter cells_of(const arrow::Array& column, CellStyle style) {
  Chooser chooser{column, style};
  check(arrow::VisitTypeInline(*column.type(), &chooser), "a column cannot be read");
  return std::move(chooser.writer);
}

void append_text(std::string& text, std::string_view cell) {
  const auto is_special = [](char c) {
    return c <= ' ' || c == '"' || c == ',' || c == ';' || c == '|';
  };
  if (std::ranges::none_of(cell, is_special)) {
    text += cell;
    return;
  }
  text += '"';
  for (const char c : cell) text.append(c == '"' ? 2 : 1, c);
  text += '"';
}

}  // namespace comove::parquet_files
