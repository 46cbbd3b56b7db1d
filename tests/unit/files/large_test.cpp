#include <algorithm>

#include "base/random.hpp"
#include "files/bytes/input.hpp"
#include "files/quote_writer.hpp"
#include "unit/files/fixture.hpp"

namespace comove {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Files of several blocks, and several times the memory allowed.
class Large : public FileTest {
 protected:
  struct Sample {
    std::string text = "ts,symbol,bid,ask,note\n";
    Lines expected;
  };

  Large() { options.memory_mib = 1; }

  /// The rows from `disorder_from` on have random times, many of them equal.
  static Sample make(int rows, int disorder_from) {
    Random random{7};
    Sample sample;
    for (int row = 0; row < rows; ++row) {
      const auto time = 1'739'284'200 + (row < disorder_from ? row / 100 : random.below(2'000));
      const auto symbol = random.below(500);
      sample.text +=
          fmt::format("{},S{},{},{},\"two\nlines of padding\"\n", time, symbol, row, row);
      sample.expected.push_back(fmt::format("{} S{} {} {}", time, symbol, row, row));
    }
    std::ranges::stable_sort(sample.expected, {},
                             [](std::string_view line) { return line.substr(0, 10); });
    return sample;
  }
};

TEST_F(Large, SortsStablyOnDiskWhereverTheDisorderStarts) {
  for (const int disorder_from : {0, 199'000}) {
    const Sample sample = make(200'000, disorder_from);
    EXPECT_TRUE(read_text(sample.text) == sample.expected) << disorder_from;
    EXPECT_EQ(report.quotes, 200'000);
    EXPECT_GT(report.steps_back, 0);
  }
}

TEST_F(Large, ASortedFileNeedsNoTemporaryFolder) {
  const Sample sorted = make(200'000, 200'000);
  const auto sorted_path = write("sorted.csv", sorted.text);
  const auto shuffled_path = write("shuffled.csv", make(200'000, 0).text);
  const std::string usual = std::filesystem::temp_directory_path();
  setenv("TMPDIR", (folder / "absent").c_str(), 1);
  EXPECT_TRUE(read(sorted_path) == sorted.expected);
  EXPECT_THAT(error_of(shuffled_path), HasSubstr("TMPDIR"));
  setenv("TMPDIR", usual.c_str(), 1);
}

TEST_F(Large, LinesAreCountedAcrossBlocks) {
  const std::string text = make(100'000, 100'000).text;
  EXPECT_THAT(error_in(text + "oops\n"), HasSubstr("quotes.csv:200002: "));
  options.in_order = true;
  EXPECT_THAT(error_in(text + "1739284200,A,1,2,\n"),
              HasSubstr("quotes.csv:200002: the time steps back"));
}

TEST_F(Large, SymbolsAreNumberedInOrderOfFirstUse) {
  const auto file = open_quote_file(
      write("quotes.csv", "ts,symbol,price\n1739284201,LATE,1\n1739284200,EARLY,1\n"));
  EXPECT_EQ(index(file->next().front().symbol), 0);
  EXPECT_THAT(file->symbols(), ElementsAre("EARLY", "LATE"));
}

TEST_F(Large, WhatIsWrittenReadsBackInEveryCompression) {
  const Sample sample = make(2'000, 2'000);
  const auto source = write("source.csv", sample.text);
  for (const std::string name : {"q.csv", "q.csv.gz", "q.csv.xz", "q.csv.zst"}) {
    EXPECT_EQ(write_quote_file(folder / name, *open_quote_file(source)), 2'000);
    EXPECT_TRUE(read(folder / name) == sample.expected) << name;
  }
  EXPECT_TRUE(read(pack("nested.tar.bz2", {{"q.csv.gz", bytes_of("q.csv.gz")}})) ==
              sample.expected);
  for (const std::string name : {"q.csv.gz", "q.csv.xz", "q.csv.zst"}) {
    const std::string bytes = bytes_of(name);
    EXPECT_THAT(error_of(write("cut", bytes.substr(0, bytes.size() / 2))), HasSubstr("cut short"))
        << name;
  }
}

TEST_F(Large, AFlippedBitNeverChangesAQuote) {
  const Sample sample = make(300, 300);
  const auto source = write("source.csv", sample.text);
  pack("q.tar.gz", {{"q.csv", sample.text}});
  pack("q.zip", {{"q.csv", sample.text}});
  Random random{3};
  // Not zstd: its checksum is optional, and libarchive writes none.
  for (const std::string name : {"q.csv.gz", "q.csv.xz", "q.tar.gz", "q.zip"}) {
    if (name.starts_with("q.csv")) {
      write_quote_file(folder / name, *open_quote_file(source));
    }
    for (int trial = 0; trial < 100; ++trial) {
      std::string bytes = bytes_of(name);
      bytes[random.below(bytes.size())] ^= static_cast<char>(1 << random.below(8));
      const auto damaged = write("damaged", bytes);
      EXPECT_TRUE(error_of(damaged) != "no error" || read(damaged) == sample.expected) << name;
    }
  }
}

TEST_F(Large, TheBlocksOfAFedFileEndBetweenTwoTimes) {
  constexpr int kSymbols = 23;
  constexpr int kRows = 10'000 * kSymbols;
  std::string text = "ts,symbol,bid,ask\n";
  for (int row = 0; row < kRows; ++row) {
    text += std::to_string(1'700'000'000 + row / kSymbols) + ",S" + std::to_string(row % kSymbols) +
            ",1,2\n";
  }
  options.has_sequel = true;
  for (const std::uint32_t memory_mib : {1, 1024}) {
    options.memory_mib = memory_mib;
    const auto file = open_quote_file(write("q.csv", text), options);
    std::size_t quotes = 0;
    for (auto block = file->next(); !block.empty(); block = file->next()) {
      quotes += block.size();
      ASSERT_EQ(quotes % kSymbols, 0);
    }
    EXPECT_EQ(quotes, kRows);
  }
}

TEST_F(Large, JoinedGzipFilesAreOneFile) {
  const Sample sample = make(10, 10);
  write_quote_file(folder / "q.gz", *open_quote_file(write("source.csv", sample.text)));
  const std::string twice = bytes_of("q.gz") + bytes_of("q.gz") + std::string(100, '\0');
  EXPECT_EQ(read(write("twice.gz", twice)).size(), 20);
}

TEST_F(Large, LinesMaySpanReads) {
  const std::string long_line(1'000'000, 'x');
  LineReader lines{write("lines", "a\r\n\n" + long_line + "\nlast")};
  for (const std::string& expected : Lines{"a", "", long_line, "last"}) {
    EXPECT_TRUE(lines.next() == expected);
  }
  EXPECT_EQ(lines.line(), 4);
  EXPECT_FALSE(lines.next());
  EXPECT_THAT(error_of(folder / "absent"), HasSubstr("No such file"));
}

TEST_F(Large, DamagedTextGivesQuotesOrAnErrorAndNothingWorse) {
  constexpr std::string_view kAlphabet = "\",;\t|\n\r .-:+eE0199TZ/\xff";
  const std::string clean =
      "Title\nDate,Time,Symbol,Bid,Ask\n2025-02-11,9:30:00.5,\"A\",1.5,2e3\n"
      "13/02/2025,09:31 PM -05:00,B,\"1,234.5\",\n20250211,1739284200,C,1,2\n";
  Random random{1};
  int refused = 0;
  for (int trial = 0; trial < 3'000; ++trial) {
    std::string text = clean;
    for (auto edits = 1 + random.below(4); edits > 0; --edits) {
      text.replace(random.below(text.size()), random.below(3), random.below(3),
                   kAlphabet[random.below(kAlphabet.size())]);
    }
    options.skip_bad_rows = trial % 2 == 0;
    options.zone = "UTC";
    const std::string outcome = error_in(text);
    refused += outcome == "no error" ? 0 : 1;
    EXPECT_TRUE(outcome == "no error" || outcome.starts_with(folder.string())) << outcome;
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, 3'000);
}

}  // namespace
}  // namespace comove
