#include "base/trace.hpp"

#include <atomic>
#include <boost/interprocess/file_mapping.hpp>
#include <boost/interprocess/mapped_region.hpp>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <span>

namespace comove::trace {
namespace {

struct Mark {
  std::int64_t unix_us;
  Point point;
  std::uint32_t count;
};

constexpr std::size_t kFileBytes = 1 << 30;

struct Trace {
  std::span<Mark> marks;
  std::atomic<std::size_t> used = 0;
};

Trace& own_trace() {
  static Trace trace;
  return trace;
}

}  // namespace

void start(const char* path) {
  namespace files = boost::interprocess;
  std::ofstream(path).close();
  std::filesystem::resize_file(path, kFileBytes);
  static const files::mapped_region region(files::file_mapping{path, files::read_write},
                                           files::read_write);
  own_trace().marks = {static_cast<Mark*>(region.get_address()), kFileBytes / sizeof(Mark)};
}

void mark(Point point, std::uint32_t count) {
  Trace& trace = own_trace();
  if (trace.marks.empty()) return;
  const std::size_t place = trace.used.fetch_add(1, std::memory_order_relaxed);
  if (place >= trace.marks.size()) return;
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  trace.marks[place] = {now / std::chrono::microseconds{1}, point, count};
}

}  // namespace comove::trace
