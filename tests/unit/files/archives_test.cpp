/// However an archive is cut, damaged or joined, it gives all of its quotes or is refused.
#include <fmt/format.h>

#include "fixture.hpp"

namespace comove {
namespace {

using testing::HasSubstr;

std::string table(std::string_view symbol) {
  std::string text = "ts,symbol,price\n";
  for (int i = 0; i < 5; ++i) text += fmt::format("{},{},10{}\n", 1'739'284'200 + i, symbol, i);
  return text;
}

class Archives : public FileTest {
 protected:
  /// Two tables, with a file between them that is passed over.
  std::string packed(const std::string& ending, std::size_t filler = 600) {
    pack("packed." + ending,
         {{"a.csv", table("A")}, {".index", std::string(filler, 'x')}, {"b.csv", table("B")}});
    return bytes_of("packed." + ending);
  }

  /// As a file, and where libarchive cannot seek in it.
  void expect_whole_or_refused(const std::string& bytes, std::size_t quotes, std::size_t at) {
    for (const auto& path : {write("q", bytes), pack("outer.tar", {{"q", bytes}})}) {
      try {
        EXPECT_EQ(read(path).size(), quotes) << path << " at byte " << at;
      } catch (const Error& error) {
        EXPECT_THAT(error.what(), HasSubstr(path.string()));
      }
    }
  }
};

TEST_F(Archives, OneThatIsCutAnywhereLosesNoQuote) {
  for (const std::string ending : {"tar", "zip", "7z", "tar.gz", "tar.bz2", "tar.xz"}) {
    SCOPED_TRACE(ending);
    const std::string bytes = packed(ending);
    ASSERT_EQ(read(write("q", bytes)).size(), 10);
    for (std::size_t size = 0; size < bytes.size(); size += ending == "tar" ? 32 : 1) {
      expect_whole_or_refused(bytes.substr(0, size), 10, size);
    }
  }
}

TEST_F(Archives, ATarThatIsCutInALargeFileThatIsPassedOverIsRefused) {
  const std::string bytes = packed("tar", 1 << 20);
  EXPECT_THAT(error_of(write("q", bytes.substr(0, 900'000))), HasSubstr("cut short"));
}

TEST_F(Archives, AZipWhoseEntryHasLostItsMarkLosesNoQuote) {
  const std::string bytes = packed("zip");
  ASSERT_EQ(read(pack("outer.tar", {{"q", bytes}})).size(), 10);
  for (std::size_t at = bytes.find("PK"); at != bytes.npos; at = bytes.find("PK", at + 1)) {
    expect_whole_or_refused(std::string{bytes}.replace(at, 1, "Q"), 10, at);
  }
}

TEST_F(Archives, TwoThatWereJoinedLoseNoQuote) {
  for (const std::string ending : {"tar", "zip", "7z"}) {
    SCOPED_TRACE(ending);
    pack("more." + ending, {{"c.csv", table("C")}});
    expect_whole_or_refused(packed(ending) + bytes_of("more." + ending), 15, 0);
  }
}

TEST_F(Archives, A7zInsideAnotherArchiveIsNotCalledDamaged) {
  EXPECT_THAT(error_of(pack("outer.tar", {{"q", packed("7z")}})), HasSubstr("give its own file"));
}

TEST_F(Archives, A7zMayPassOverAFileOfAnySize) {
  for (const std::size_t size : {65'536, 131'072, 65'000}) {
    const auto path = pack("q.7z", {{".index", std::string(size, 'x')}, {"a.csv", table("A")}});
    EXPECT_EQ(read(path).size(), 5) << size;
  }
}

}  // namespace
}  // namespace comove
