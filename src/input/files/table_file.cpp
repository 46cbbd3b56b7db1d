#include "files/table_file.hpp"

#include <absl/strings/ascii.h>
#include <archive.h>
#include <archive_entry.h>
#include <zstd.h>

#include <cstring>
#include <regex>

#include "base/error.hpp"
#include "files/output_file.hpp"
#include "files/parquet/parquet_writer.hpp"

namespace comove {
namespace {

class TextFile final : public TableFile {
 public:
  TextFile(const std::filesystem::path& path, std::string_view extension) : file_(path) {
    const int filter = extension == ".gz"   ? ARCHIVE_FILTER_GZIP
                       : extension == ".xz" ? ARCHIVE_FILTER_XZ
                                            : ARCHIVE_FILTER_NONE;
    if (extension == ".zst") {
      // libarchive's own writer adds no checksum, so a flipped bit would become a wrong price.
      zstd_.reset(ZSTD_createCCtx());
      ZSTD_CCtx_setParameter(zstd_.get(), ZSTD_c_checksumFlag, 1);
    }
    check(archive_write_add_filter(archive_.get(), filter));
    check(archive_write_set_format_raw(archive_.get()));
    check(archive_write_set_bytes_in_last_block(archive_.get(), 1));
    check(archive_write_open_fd(archive_.get(), file_.descriptor()));
    const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> entry{archive_entry_new(),
                                                                              &archive_entry_free};
    archive_entry_set_filetype(entry.get(), AE_IFREG);
    check(archive_write_header(archive_.get(), entry.get()));
  }

  void write(std::string_view text) override {
    zstd_ ? compress(text, ZSTD_e_continue) : store(text);
  }

  void close() override {
    if (zstd_) compress({}, ZSTD_e_end);
    check(archive_write_close(archive_.get()));
    file_.publish();
  }

 private:
  void store(std::string_view bytes) {
    if (!bytes.empty()) check(archive_write_data(archive_.get(), bytes.data(), bytes.size()));
  }

  void compress(std::string_view text, ZSTD_EndDirective mode) {
    packed_.resize(ZSTD_CStreamOutSize());
    ZSTD_inBuffer input{text.data(), text.size(), 0};
    std::size_t left = 0;
    do {
      ZSTD_outBuffer output{packed_.data(), packed_.size(), 0};
      left = ZSTD_compressStream2(zstd_.get(), &output, &input, mode);
      if (ZSTD_isError(left) != 0) {
        throw Error("{}: {}", file_.failure(), ZSTD_getErrorName(left));
      }
      store({packed_.data(), output.pos});
    } while (input.pos < input.size || (mode == ZSTD_e_end && left != 0));
  }

  void check(la_ssize_t status) const {
    if (status < 0) {
      throw Error("{}: {}", file_.failure(), std::strerror(archive_errno(archive_.get())));
    }
  }

  OutputFile file_;
  std::unique_ptr<archive, decltype(&archive_write_free)> archive_{archive_write_new(),
                                                                   &archive_write_free};
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd_{nullptr, &ZSTD_freeCCtx};
  std::string packed_;
};

}  // namespace

std::unique_ptr<TableFile> create_table(const std::filesystem::path& path) {
  static const std::regex kOtherKind{
      R"(\.(zip|7z|tar|tgz|bz2|lz4|gzip|zstd|xlsx?|ods|json|jsonl|ndjson|arrow|feather|h5)$|)"
      R"(\.(tar|parquet|parq|pq|json|jsonl)\.(gz|xz|zst)$)"};
  const std::filesystem::path name = absl::AsciiStrToLower(path.filename().string());
  if (std::regex_search(name.string(), kOtherKind)) {
    throw Error(
        "{}: cannot be written in the form that its name says; end it in .csv, .csv.gz, .csv.xz, "
        ".csv.zst or .parquet",
        path.string());
  }
  const std::string extension = name.extension();
  if (extension == ".parquet" || extension == ".parq" || extension == ".pq")
    return create_parquet(path);
  return std::make_unique<TextFile>(path, extension);
}

}  // namespace comove
