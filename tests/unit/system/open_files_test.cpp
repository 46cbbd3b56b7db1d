#include "system/open_files.hpp"

#include <gtest/gtest.h>

#include <fstream>
#include <string>

namespace comove {
namespace {

std::size_t table_size() {
  std::ifstream status("/proc/self/status");
  std::string word;
  while (status >> word && word != "FDSize:") continue;
  std::size_t size = 0;
  status >> size;
  return size;
}

TEST(OpenFiles, TheKernelMakesRoomForReservedSocketsBeforeAnyIsOpened) {
  const std::size_t reserved = reserve_sockets(3000);
  EXPECT_GE(table_size(), reserved);
}

}  // namespace
}  // namespace comove
