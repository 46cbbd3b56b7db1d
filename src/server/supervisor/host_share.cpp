#include "supervisor/host_share.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <iterator>
#include <thread>

#include "base/error.hpp"
#include "cluster/small_file.hpp"
#include "system/system_env.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

/// The nodes of an `up` that has just been killed take a moment to let their ports go.
constexpr Duration kPortPatience = 1s;

fs::path lock_path(const fs::path& data, const std::string& host) {
  return data / fmt::format("up-{}.lock", host);
}

fs::path note_path(const fs::path& cluster_file, const std::string& host, const std::string& site) {
  return cluster_file.parent_path() / fmt::format("up-{}-{}.data", host, site);
}

bool is_another_users(const fs::path& path) {
  return ::faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS) != 0 && errno == EACCES;
}

}  // namespace

std::vector<std::string> own_command(std::vector<std::string> arguments) {
  // The link changes once an upgrade has replaced the file.
  static const fs::path self = fs::read_symlink("/proc/self/exe");
  arguments.insert(arguments.begin(), self);
  return arguments;
}

void lock_share(const fs::path& data, const std::string& host) {
  std::error_code failure;
  fs::create_directories(data, failure);
  if (failure) throw Error("cannot make the folder {}: {}", data.string(), failure.message());
  const fs::path path = lock_path(data, host);
  const int file = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600);
  if (file < 0) throw Error("cannot write {}: {}", path.string(), std::strerror(errno));
  if (::flock(file, LOCK_EX | LOCK_NB) != 0) {
    throw Error("another `comove up` is using {}; stop it, or choose another --data",
                data.string());
  }
}

bool is_share_locked(const fs::path& data, const std::string& host) {
  const int file = ::open(lock_path(data, host).c_str(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return false;
  const bool is_locked = ::flock(file, LOCK_SH | LOCK_NB) != 0;
  ::close(file);
  return is_locked;
}

void note_run_apart(const fs::path& cluster_file, const fs::path& data, const std::string& host,
                    const std::string& site) try {
  write_small_file(note_path(cluster_file, host, site), fs::canonical(data).string(),
                   Readers::kEveryone);
} catch (const std::runtime_error& error) {
  if (fs::exists(lock_path(data, host))) return;
  throw Error(
      "{}; without that note, the other `up` of {} would start site {} on empty folders. Give "
      "both the same --data and start that one first, or make the folder writable",
      error.what(), host, site);
}

bool is_run_apart(const fs::path& cluster_file, const fs::path& data, const std::string& host,
                  const std::string& site) {
  const fs::path note = note_path(cluster_file, host, site);
  const std::string share = host + "-" + site;
  // The folders of another user's gateways would be closed to ours too.
  return is_another_users(note) || is_another_users(lock_path(data, share)) ||
         is_share_locked(data, share) ||
         (fs::exists(note) && read_small_file(note) != fs::canonical(data).string());
}

std::vector<NodeSpec> nodes_on(const Cluster& cluster, const std::string& host) {
  std::vector<NodeSpec> found;
  std::ranges::copy_if(cluster.nodes, std::back_inserter(found),
                       [&](const NodeSpec& node) { return node.address.host == host; });
  if (found.empty()) {
    throw Error("the cluster file has no node on \"{}\"; write --host as it does, such as {}, {}",
                host, cluster.nodes.front().address.host, "or first run `comove machines add`");
  }
  return found;
}

void require_free_ports(const std::vector<NodeSpec>& nodes) {
  SystemEnv env;
  const Instant deadline = env.now() + kPortPatience;
  for (std::size_t i = 0; i < nodes.size();) {
    try {
      for (const Address& address : listeners(nodes[i])) env.listen(address, {}).reset();
      ++i;
    } catch (const Error& error) {
      if (env.now() >= deadline) throw Error("{} {}", nodes[i].name, error.what());
      std::this_thread::sleep_for(kPortPatience / 20);
    }
  }
}

std::vector<Supervisor::Program> node_programs(const std::vector<NodeSpec>& nodes,
                                               const fs::path& cluster_file, const fs::path& data) {
  std::vector<Supervisor::Program> programs;
  programs.reserve(nodes.size());
  for (const NodeSpec& node : nodes) {
    programs.push_back({
        .name = node.name,
        .command = own_command({"node", "--cluster", fs::absolute(cluster_file), "--name",
                                node.name, "--data", fs::absolute(data / node.name)}),
        .stop_stage = static_cast<int>(kRoles.size()) - static_cast<int>(node.role) -
                      (node.site.empty() ? 0 : 1),
    });
  }
  return programs;
}

}  // namespace comove
