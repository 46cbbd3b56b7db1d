#include "files/quote_writer.hpp"

#include <archive.h>
#include <archive_entry.h>
#include <fmt/compile.h>
#include <zstd.h>

#include <cstring>
#include <memory>
#include <vector>

#include "base/csv.hpp"
#include "base/error.hpp"
#include "files/read/price_text.hpp"

namespace comove {
namespace {

class Output {
 public:
  explicit Output(const std::filesystem::path& path) : name_(path.string()) {
    const auto extension = path.extension();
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
    check(archive_write_open_filename(archive_.get(), path == "-" ? nullptr : path.c_str()));
    const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> entry{archive_entry_new(),
                                                                              &archive_entry_free};
    archive_entry_set_filetype(entry.get(), AE_IFREG);
    check(archive_write_header(archive_.get(), entry.get()));
  }

  void write(std::string_view text) { zstd_ ? compress(text, ZSTD_e_continue) : store(text); }

  void close() {
    if (zstd_) compress({}, ZSTD_e_end);
    check(archive_write_close(archive_.get()));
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
        throw Error("{}: cannot be written: {}", name_, ZSTD_getErrorName(left));
      }
      store({packed_.data(), output.pos});
    } while (input.pos < input.size || (mode == ZSTD_e_end && left != 0));
  }

  void check(la_ssize_t status) const {
    if (status < 0) {
      throw Error("{}: cannot be written: {}", name_, std::strerror(archive_errno(archive_.get())));
    }
  }

  std::string name_;
  std::unique_ptr<archive, decltype(&archive_write_free)> archive_{archive_write_new(),
                                                                   &archive_write_free};
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> zstd_{nullptr, &ZSTD_freeCCtx};
  std::string packed_;
};

void append_side(std::string& text, Price side, Price other) {
  if (side.nanos == 0 && other.nanos != 0) {
    text += kEmptySide;
  } else {
    append_price(text, side);
  }
}

}  // namespace

std::uint64_t write_quote_file(const std::filesystem::path& path, QuoteSource& source) {
  Output output{path};
  output.write("ts,symbol,bid,ask\n");
  std::uint64_t written = 0;
  std::vector<std::string> cells;
  std::string text;
  for (auto quotes = source.next(); !quotes.empty(); quotes = source.next()) {
    for (const std::string& symbol : source.symbols().subspan(cells.size())) {
      cells.push_back(csv_cell(symbol));
    }
    text.clear();
    for (const Quote& quote : quotes) {
      fmt::format_to(std::back_inserter(text), FMT_COMPILE("{},{},"), count(quote.time),
                     cells[index(quote.symbol)]);
      append_side(text, quote.bid, quote.ask);
      text += ',';
      append_side(text, quote.ask, quote.bid);
      text += '\n';
    }
    output.write(text);
    written += quotes.size();
  }
  output.close();
  return written;
}

}  // namespace comove
