#include "crowd/record_file.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <string>

#include "base/error.hpp"

namespace comove::crowd {
namespace {

TEST(RecordFile, TakesLinesWhileTheDiskStalls) {
  // A pipe that nobody reads is a disk that has stalled.
  const std::string path = fmt::format("{}record-{}", testing::TempDir(), ::getpid());
  ASSERT_EQ(::mkfifo(path.c_str(), 0600), 0);
  const int held_open = ::open(path.c_str(), O_RDONLY | O_NONBLOCK);
  RecordFile record{path};
  std::ifstream pipe{path};
  ::close(held_open);
  ::unlink(path.c_str());

  const std::string first(1 << 20, 'a');
  record.append(first + '\n');
  record.append("second\n");

  std::string line;
  std::getline(pipe, line);
  EXPECT_EQ(line, first);
  std::getline(pipe, line);
  EXPECT_EQ(line, "second");
  record.finish();
}

TEST(RecordFile, ReportsAFullDisk) {
  RecordFile record{"/dev/full"};
  record.append("line\n");
  EXPECT_THROW(record.finish(), Error);
}

}  // namespace
}  // namespace comove::crowd
