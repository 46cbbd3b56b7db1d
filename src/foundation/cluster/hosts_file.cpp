#include "cluster/hosts_file.hpp"

#include <charconv>
#include <set>
#include <sstream>

#include "base/error.hpp"
#include "cluster/small_file.hpp"

namespace comove {
namespace {

unsigned parse_cores(const std::string& text) {
  unsigned cores = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, cores).ptr != end || cores < 1 || cores > kMaxCores) {
    throw Error("\"{}\" must be the machine's cores, from 1 to {}", text, kMaxCores);
  }
  return cores;
}

}  // namespace

std::vector<Machine> read_hosts(const std::filesystem::path& path, unsigned default_cores) {
  std::istringstream lines(read_small_file(path));
  std::vector<Machine> machines;
  std::set<std::string> seen;
  std::string line;
  for (int number = 1; std::getline(lines, line); ++number) {
    try {
      std::string host;
      std::string cores;
      std::string rest;
      std::istringstream(line.substr(0, line.find('#'))) >> host >> cores >> rest;
      if (host.empty()) continue;
      require_host(host);
      if (!rest.empty()) throw Error("a line has a host and its cores, and nothing else");
      if (!seen.insert(host).second) throw Error("{} is listed twice", host);
      if (seen.size() > kMaxMachines) throw Error("a plan has at most {} hosts", kMaxMachines);
      machines.push_back({host, cores.empty() ? default_cores : parse_cores(cores)});
    } catch (const Error& error) {
      throw Error("{}:{}: {}", path.string(), number, error.what());
    }
  }
  if (machines.empty()) throw Error("{} lists no host; write one a line", path.string());
  return machines;
}

}  // namespace comove
