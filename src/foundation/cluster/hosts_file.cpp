#include "cluster/hosts_file.hpp"

#include <cctype>
#include <charconv>
#include <set>
#include <sstream>
#include <utility>

#include "base/error.hpp"
#include "cluster/small_file.hpp"

namespace comove {
namespace {

/// Empty if `text` is.
std::optional<unsigned> parse_count(const std::string& text, std::string_view what, unsigned most) {
  if (text.empty()) return std::nullopt;
  unsigned count = 0;
  const char* end = text.data() + text.size();
  if (std::from_chars(text.data(), end, count).ptr != end || count < 1 || count > most) {
    throw Error("\"{}\" must be the machine's {}, from 1 to {}", text, what, most);
  }
  return count;
}

/// Removes "@PLACE" from the end of a line.
std::string take_place(std::string& line) {
  const std::size_t at = line.find('@');
  if (at == std::string::npos) return {};
  if (at > 0 && std::isspace(static_cast<unsigned char>(line[at - 1])) == 0) {
    throw Error("a host has no user name, and a place comes after a space, as in \"db1 8 @tokyo\"");
  }
  std::string place;
  std::string rest;
  std::istringstream(line.substr(at + 1)) >> place >> rest;
  if (!rest.empty()) throw Error("the place must come last, as in \"db1 8 @tokyo\"");
  require_site_name(place);
  line.resize(at);
  return place;
}

/// Removes the word "zone=NAME" from a line.
std::string take_zone(std::string& line) {
  constexpr std::string_view kKey = "zone=";
  std::istringstream words(std::exchange(line, {}));
  std::string zone;
  for (std::string word; words >> word;) {
    if (!word.starts_with(kKey)) {
      line += word + ' ';
      continue;
    }
    if (!zone.empty()) throw Error("a host is in one zone");
    zone = word.substr(kKey.size());
    require_zone_name(zone);
  }
  return zone;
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
      std::string memory;
      std::string rest;
      line = line.substr(0, line.find('#'));
      const std::string zone = take_zone(line);
      const std::string place = take_place(line);
      std::istringstream(line) >> host >> cores >> memory >> rest;
      if (host.empty() && place.empty() && zone.empty()) continue;
      require_host(host);
      if (!rest.empty()) throw Error("a line has a host, its cores and its gigabytes, and no more");
      if (!seen.insert(host).second) throw Error("{} is listed twice", host);
      if (seen.size() > kMaxMachines) throw Error("a plan has at most {} hosts", kMaxMachines);
      machines.push_back({host, parse_count(cores, "cores", kMaxCores).value_or(default_cores),
                          parse_count(memory, "gigabytes of memory", kMaxMemoryGb), place, zone});
    } catch (const Error& error) {
      throw Error("{}:{}: {}", path.string(), number, error.what());
    }
  }
  if (machines.empty()) throw Error("{} lists no host; write one a line", path.string());
  return machines;
}

}  // namespace comove
