#include "cli/table_output.hpp"

#include <absl/cleanup/cleanup.h>

#include <iostream>

#include "cli/output.hpp"
#include "files/table_file.hpp"

namespace comove::cli {
namespace {

class TableBuffer final : public std::streambuf {
 public:
  explicit TableBuffer(TableFile& table) : table_(table) {}

 private:
  std::streamsize xsputn(const char* rows, std::streamsize size) override {
    table_.write({rows, static_cast<std::size_t>(size)});
    return size;
  }

  TableFile& table_;
};

}  // namespace

void add_out_flag(CLI::App& command, std::string& out) {
  out = "-";
  command.add_option("--out", out,
                     "A .parquet or .csv file, the latter perhaps with .gz, .xz or .zst");
}

void print_table(const std::string& out, const std::function<void()>& print) {
  if (out == "-") {
    print();
    return flush_output();
  }
  const auto table = create_table(out);
  TableBuffer buffer(*table);
  const absl::Cleanup restore = [standard = std::cout.rdbuf(&buffer)] {
    std::cout.exceptions(std::ios::goodbit);
    std::cout.rdbuf(standard);
  };
  std::cout.exceptions(std::ios::badbit);
  print();
  table->close();
}

}  // namespace comove::cli
