#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <cstddef>
#include <filesystem>
#include <fstream>
#include <string>

namespace comove::crowd {

/// A file that is written on a thread of its own. A screen that waited for the disk would read its
/// next result late, and the wait would be reported as the cluster's.
class RecordFile {
 public:
  /// The most that may wait for the disk.
  static constexpr std::size_t kMaxWaitingBytes = 256 << 20;

  /// Throws Error if the file cannot be created.
  explicit RecordFile(std::filesystem::path path);

  /// Never waits, and any thread may call it. Throws Error if an earlier write failed, or too much
  /// is waiting.
  void append(std::string lines);

  /// Waits for what was appended. Throws Error if it could not be written.
  void finish();

 private:
  void check() const;

  std::filesystem::path path_;
  std::ofstream file_;
  std::atomic<std::size_t> waiting_bytes_ = 0;
  std::atomic<bool> failed_ = false;
  boost::asio::thread_pool writer_{1};
};

}  // namespace comove::crowd
