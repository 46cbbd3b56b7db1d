#include "files/parquet/parquet_text.hpp"

#include <arrow/array.h>
#include <arrow/io/file.h>
#include <arrow/record_batch.h>
#include <parquet/arrow/reader.h>
#include <parquet/exception.h>
#include <parquet/file_reader.h>
#include <parquet/metadata.h>
#include <parquet/statistics.h>

#include <algorithm>
#include <deque>
#include <future>
#include <span>

#include "base/cores.hpp"
#include "base/scratch_file.hpp"
#include "files/parquet/cells.hpp"
#include "files/parquet/outcome.hpp"
#include "files/parquet/table_shape.hpp"

namespace comove {
namespace {

using parquet_files::check;
using parquet_files::take;
using Batch = std::shared_ptr<arrow::RecordBatch>;

constexpr int kCellsInABatch = 1 << 17;
constexpr unsigned kMostBatchesAhead = 8;

/// A footer describes one file, so of two that were joined it may well fit the first. The other's
/// start then lies after the pages that it lists.
bool is_joined(arrow::io::ReadableFile& file, const parquet::FileMetaData& footer) {
  constexpr std::string_view kSeam = "PAR1PAR1";
  constexpr std::int64_t kBlockBytes = 1 << 16;
  std::int64_t at = 0;
  for (int group = 0; group < footer.num_row_groups(); ++group) {
    const auto chunk = footer.RowGroup(group)->ColumnChunk(footer.num_columns() - 1);
    at = std::max(at, chunk->data_page_offset());
    at = std::max(at, (chunk->has_dictionary_page() ? chunk->dictionary_page_offset()
                                                    : chunk->data_page_offset()) +
                          chunk->total_compressed_size());
  }
  for (const std::int64_t end = file.GetSize().ValueOr(0) - footer.size(); at < end;
       at += kBlockBytes) {
    const auto block = take(file.ReadAt(at, kBlockBytes + kSeam.size()), "it cannot be read");
    if (std::string_view{*block}.substr(0, end - at).find(kSeam) != kSeam.npos) return true;
  }
  return false;
}

/// Texts that recur are stored once. Written out, the long ones of a batch could fill the memory.
/// Keeping a dictionary of many short ones is slow, though.
bool keeps_dictionary(const parquet::ColumnChunkMetaData& chunk) {
  constexpr std::size_t kShortBytes = 60;  // Some writers cut their statistics at 64.
  if (chunk.type() != parquet::Type::BYTE_ARRAY || !chunk.has_dictionary_page()) return false;
  const auto is_plain = [](const parquet::PageEncodingStats& pages) {
    return pages.page_type != parquet::PageType::DICTIONARY_PAGE &&
           pages.encoding == parquet::Encoding::PLAIN;
  };
  const auto range = chunk.encoded_statistics();
  const bool are_short = range && range->has_max && range->max().size() <= kShortBytes &&
                         range->min().size() <= kShortBytes;
  const bool are_few = chunk.total_uncompressed_size() < 8 * chunk.num_values();
  return are_few || (!are_short && std::ranges::none_of(chunk.encoding_stats(), is_plain));
}

class ParquetText final : public Decompressor {
 public:
  ParquetText(const std::string& name, arrow::Result<std::shared_ptr<arrow::io::ReadableFile>> file)
      : name_(name),
        failure_(name + ": cannot be read as Parquet, and may be damaged or cut short") {
    try {
      open(take(std::move(file), name));
    } catch (const parquet::ParquetException& error) {
      throw Error("{}: {}", failure_, error.what());
    }
  }

  std::string_view read() override {
    if (!batches_) return {};
    if (!last_decoded_.valid()) {
      for (unsigned i = std::min(count_cores(), kMostBatchesAhead); i > 0; --i) start_batch();
      return shape_.headings;
    }
    std::int64_t rows = 0;
    std::tie(text_, rows) = ahead_.front().get();
    ahead_.pop_front();
    rows_read_ += rows;
    start_batch();
    if (rows == 0 && rows_read_ != rows_) throw Error("{}: rows are missing", failure_);
    return text_;
  }

  std::optional<double> share_read() const override {
    return rows_ == 0 ? 1 : static_cast<double>(rows_read_) / static_cast<double>(rows_);
  }

  const TableTypes* types() const override { return &shape_.types; }

 private:
  void open(const std::shared_ptr<arrow::io::ReadableFile>& file) {
    parquet::ReaderProperties stored;
    stored.set_page_checksum_verification(true);
    // Otherwise a whole group of rows is held, which may be the whole file.
    stored.enable_buffered_stream();
    parquet::arrow::FileReaderBuilder builder;
    check(builder.Open(file, stored), failure_);
    const auto footer = builder.raw_reader()->metadata();
    if (footer->num_columns() == 0) return;
    // A table's _metadata only lists the rows of its other files.
    const bool has_groups = footer->num_row_groups() != 0;
    if (has_groups && !footer->RowGroup(0)->ColumnChunk(0)->file_path().empty()) return;
    if (is_joined(*file, *footer)) {
      throw Error("{}: is several Parquet files joined end to end; give their folder", name_);
    }
    if (!has_groups || footer->num_rows() == 0) return;
    parquet::ArrowReaderProperties decoded(true);
    decoded.set_pre_buffer(false);
    decoded.set_batch_size(std::max(kCellsInABatch / footer->num_columns(), 64));
    decoded.set_use_threads(count_cores() > kMostBatchesAhead && footer->num_columns() < 64);
    const auto group = footer->RowGroup(0);
    for (int column = 0; column < footer->num_columns(); ++column) {
      decoded.set_read_dictionary(column, keeps_dictionary(*group->ColumnChunk(column)));
    }
    file_ = take(builder.properties(decoded)->Build(), failure_);
    rows_ = footer->num_rows();
    batches_ = take(file_->GetRecordBatchReader(), failure_);
    shape_ = parquet_files::shape_of(*batches_->schema(), *footer, name_);
    if (shape_.columns.empty()) throw Error("{}: has only nested columns; flatten them", name_);
  }

  /// Batches are decoded in turn, and written out side by side.
  void start_batch() {
    std::packaged_task<Batch()> decode([this, before = last_decoded_]() mutable -> Batch {
      if (before.valid() && !std::exchange(before, {}).get()) return nullptr;
      return take(batches_->Next(), failure_);
    });
    last_decoded_ = decode.get_future();
    ahead_.push_back(std::async(
        std::launch::async, [this, decode = std::move(decode), batch = last_decoded_]() mutable {
          decode();
          return batch.get() ? std::pair(text_of(*batch.get()), batch.get()->num_rows())
                             : std::pair(std::string(), std::int64_t{0});
        }));
  }

  std::string text_of(const arrow::RecordBatch& batch) const try {
    check(batch.ValidateFull(), "it is damaged");
    std::vector<std::pair<const arrow::Array*, parquet_files::CellWriter>> columns;
    for (const auto& [place, style] : shape_.columns) {
      const arrow::Array& column = *batch.columns()[place];
      columns.emplace_back(&column, parquet_files::cells_of(column, style));
    }
    std::string text;
    text.reserve(std::size_t{16} * kCellsInABatch);
    for (std::int64_t row = 0; row < batch.num_rows(); ++row) {
      for (const auto& [column, write] : columns) {
        if (column->IsValid(row)) write(text, row);
        text += ',';
      }
      text.back() = '\n';
    }
    return text;
  } catch (const Error& error) {
    throw Error("{}: {}", name_, error.what());
  }

  std::string name_;
  std::string failure_;
  std::unique_ptr<parquet::arrow::FileReader> file_;
  std::unique_ptr<arrow::RecordBatchReader> batches_;
  parquet_files::TableShape shape_;
  std::int64_t rows_ = 0;
  std::int64_t rows_read_ = 0;
  std::string text_;
  std::shared_future<Batch> last_decoded_;
  /// Last, since their threads use the rest.
  std::deque<std::future<std::pair<std::string, std::int64_t>>> ahead_;
};

}  // namespace

bool is_parquet(std::string_view start) { return start.starts_with("PAR1\x15"); }

std::unique_ptr<Decompressor> open_parquet(const std::string& name,
                                           const std::filesystem::path& file) {
  return std::make_unique<ParquetText>(name, arrow::io::ReadableFile::Open(file.string()));
}

std::unique_ptr<Decompressor> open_parquet(const std::string& name,
                                           const std::function<std::string_view()>& source) {
  ScratchFile copy("unpack Parquet");
  for (std::string_view bytes = source(); !bytes.empty(); bytes = source()) {
    copy.append(std::as_bytes(std::span(bytes)));
  }
  return std::make_unique<ParquetText>(name, arrow::io::ReadableFile::Open(copy.share()));
}

}  // namespace comove
