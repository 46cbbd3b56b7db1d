#pragma once

#include <archive.h>
#include <archive_entry.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "files/quote_file.hpp"
#include "files/read/price_text.hpp"

namespace comove {

/// Gives each test a folder, and reads files in it.
class FileTest : public testing::Test {
 protected:
  using Lines = std::vector<std::string>;
  using Members = std::vector<std::pair<std::string, std::string>>;

  FileTest() {
    std::string name = testing::TempDir() + "comove-files-XXXXXX";
    folder = mkdtemp(name.data());
    // Most tests here write a bid of 1 and an ask of 2.
    options.max_spread_e4 = 9'999;
  }
  ~FileTest() override { std::filesystem::remove_all(folder); }

  std::filesystem::path write(const std::string& name, std::string_view text) const {
    std::filesystem::create_directories((folder / name).parent_path());
    std::ofstream{folder / name, std::ios::binary} << text;
    return folder / name;
  }

  /// The name's ending chooses the format.
  std::filesystem::path pack(const std::string& name, const Members& members) const {
    archive* out = archive_write_new();
    archive_write_set_format_filter_by_ext(out, name.c_str());
    archive_write_open_filename(out, (folder / name).c_str());
    for (const auto& [member, text] : members) {
      archive_entry* entry = archive_entry_new();
      archive_entry_set_pathname(entry, member.c_str());
      archive_entry_set_filetype(entry, AE_IFREG);
      archive_entry_set_size(entry, static_cast<la_int64_t>(text.size()));
      archive_write_header(out, entry);
      archive_write_data(out, text.data(), text.size());
      archive_entry_free(entry);
    }
    archive_write_free(out);
    return folder / name;
  }

  std::string bytes_of(const std::string& name) const {
    std::ifstream file{folder / name, std::ios::binary};
    return {std::istreambuf_iterator<char>{file}, {}};
  }

  /// Each quote as "seconds symbol bid ask". It leaves the file's report in `report`.
  Lines read(const std::filesystem::path& path) {
    const auto file = open_quote_file(path, options);
    Lines lines;
    for (auto quotes = file->next(); !quotes.empty(); quotes = file->next()) {
      for (const Quote& quote : quotes) {
        std::string& line = lines.emplace_back();
        append_price(line, Price{count(quote.time)});
        line += ' ' + file->symbols()[index(quote.symbol)] + ' ';
        append_price(line, quote.bid);
        append_price(line += ' ', quote.ask);
      }
    }
    report = file->report();
    return lines;
  }

  Lines read_text(std::string_view text) { return read(write("quotes.csv", text)); }

  std::string error_of(const std::filesystem::path& path) {
    try {
      read(path);
    } catch (const Error& error) {
      return error.what();
    }
    return "no error";
  }

  std::string error_in(std::string_view text) { return error_of(write("quotes.csv", text)); }

  std::filesystem::path folder;
  ReadOptions options;
  ReadReport report;
};

}  // namespace comove
