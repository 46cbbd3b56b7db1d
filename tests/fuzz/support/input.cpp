#include "fuzz/support/input.hpp"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <fstream>

namespace comove::fuzz {
namespace {

namespace fs = std::filesystem;

struct ScratchFolder {
  ScratchFolder() { fs::create_directory(path); }
  ~ScratchFolder() {
    std::error_code ignored;
    fs::remove_all(path, ignored);
  }
  fs::path path = fs::temp_directory_path() / fmt::format("comove-fuzz-{}", ::getpid());
};

}  // namespace

std::int64_t number_near(Input& input, std::int64_t usual) {
  const auto kind = input.ConsumeIntegralInRange(0, 7);
  if (kind == 0) return usual;
  if (kind == 7) return input.ConsumeIntegral<std::int64_t>();
  const std::uint64_t power = std::uint64_t{1} << input.ConsumeIntegralInRange(0, 63);
  const std::uint64_t base = usual;
  const std::uint64_t nudge = input.ConsumeIntegralInRange(-2, 2);
  const std::uint64_t choices[] = {0, base, base + power, base - power, power, 0 - power};
  return static_cast<std::int64_t>(choices[kind - 1] + nudge);
}

fs::path scratch_file(std::string_view name, std::string_view content) {
  static const ScratchFolder folder;
  fs::path path = folder.path / name;
  std::ofstream(path, std::ios::binary) << content;
  return path;
}

}  // namespace comove::fuzz

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) try {
  comove::fuzz::Input input(data, size);
  comove::fuzz::run(input);
  return 0;
} catch (const comove::Error&) {
  return 0;
}
