#include "files/parquet/parquet_writer.hpp"

#include <arrow/array/builder_binary.h>
#include <arrow/array/builder_decimal.h>
#include <arrow/array/builder_primitive.h>
#include <arrow/io/file.h>
#include <arrow/table_builder.h>
#include <arrow/util/decimal.h>
#include <arrow/util/key_value_metadata.h>
#include <parquet/arrow/writer.h>
#include <unistd.h>

#include <charconv>
#include <tuple>

#include "base/csv.hpp"
#include "files/bytes/csv.hpp"
#include "files/output_file.hpp"
#include "files/parquet/outcome.hpp"
#include "files/parquet/table_shape.hpp"
#include "files/read/price_text.hpp"

namespace comove {
namespace {

using parquet_files::check;
using parquet_files::take;

constexpr std::int64_t kRowsInABatch = 1 << 17;

std::shared_ptr<arrow::DataType> type_of(std::string_view heading) {
  if (heading == "ts") return arrow::timestamp(arrow::TimeUnit::NANO, "UTC");
  if (heading == "bid" || heading == "ask") return arrow::decimal128(19, 9);
  if (heading == "version") return arrow::int64();
  return heading == "correlation" ? arrow::float64() : arrow::utf8();
}

template <typename Builder>
arrow::Status append_number(arrow::ArrayBuilder& column, std::string_view cell) {
  typename Builder::value_type number = 0;
  std::from_chars(cell.begin(), cell.end(), number);
  return static_cast<Builder&>(column).Append(number);
}

arrow::Status append(arrow::ArrayBuilder& column, arrow::Type::type type, std::string_view cell) {
  if (cell.empty()) return column.AppendNull();
  switch (type) {
    case arrow::Type::TIMESTAMP:
      return append_number<arrow::TimestampBuilder>(column, cell);
    case arrow::Type::INT64:
      return append_number<arrow::Int64Builder>(column, cell);
    case arrow::Type::DOUBLE:
      return append_number<arrow::DoubleBuilder>(column, cell);
    case arrow::Type::DECIMAL128:
      return static_cast<arrow::Decimal128Builder&>(column).Append(
          arrow::Decimal128(parse_price(cell, {}).price.nanos));
    default:
      return static_cast<arrow::StringBuilder&>(column).Append(without_apostrophe(cell));
  }
}

class ParquetFile final : public TableFile {
 public:
  explicit ParquetFile(const std::filesystem::path& path)
      : output_(path),
        failure_(output_.failure()),
        file_(take(arrow::io::FileOutputStream::Open(dup(output_.descriptor())), failure_)) {}

  // Arrow's writer would otherwise end the file as it goes.
  ~ParquetFile() override { std::ignore = file_->Close(); }

  void write(std::string_view rows) override {
    for (CsvRows csv(rows, ',', true); csv.next();) {
      const auto cells = csv.cells();
      if (!writer_) {
        start(cells);
        continue;
      }
      for (int i = 0; i < std::ssize(types_); ++i) {
        const std::string_view cell = i < std::ssize(cells) ? cells[i] : "";
        check(append(*batch_->GetField(i), types_[i], cell), failure_);
      }
      if (batch_->GetField(0)->length() == kRowsInABatch) flush();
    }
  }

  void close() override {
    flush();
    check(writer_->Close(), failure_);
    check(file_->Close(), failure_);
    output_.publish();
  }

 private:
  void start(std::span<const std::string_view> headings) {
    arrow::FieldVector fields;
    for (const std::string_view heading : headings) {
      fields.push_back(arrow::field(std::string(heading), type_of(heading)));
      types_.push_back(fields.back()->type()->id());
    }
    const auto schema = arrow::schema(
        fields, arrow::key_value_metadata({std::string(parquet_files::kOwnMark)}, {"1"}));
    parquet::WriterProperties::Builder stored;
    stored.compression(arrow::Compression::ZSTD)->enable_page_checksum();
    const auto typed = parquet::ArrowWriterProperties::Builder().store_schema()->build();
    arrow::MemoryPool* const pool = arrow::default_memory_pool();
    writer_ = take(parquet::arrow::FileWriter::Open(*schema, pool, file_, stored.build(), typed),
                   failure_);
    batch_ = take(arrow::RecordBatchBuilder::Make(schema, pool, kRowsInABatch), failure_);
  }

  void flush() { check(writer_->WriteRecordBatch(*take(batch_->Flush(), failure_)), failure_); }

  OutputFile output_;
  std::string failure_;
  std::shared_ptr<arrow::io::FileOutputStream> file_;
  std::unique_ptr<parquet::arrow::FileWriter> writer_;
  std::unique_ptr<arrow::RecordBatchBuilder> batch_;
  std::vector<arrow::Type::type> types_;
};

}  // namespace

std::unique_ptr<TableFile> create_parquet(const std::filesystem::path& path) {
  return std::make_unique<ParquetFile>(path);
}

}  // namespace comove
