#include "sim/cluster/faults.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

namespace comove::sim {
namespace {

template <typename Items>
auto pick(Random& random, const Items& items) {
  return items[random.below(items.size())];
}

}  // namespace

std::string_view to_string(Fault fault) {
  constexpr std::array kNames{"kill",         "stop",
                              "power_loss",   "pause",
                              "slow",         "delay",
                              "isolate",      "deaf",
                              "mute",         "disk_stall",
                              "disk_full",    "clock_ahead",
                              "clock_behind", "reset_connections",
                              "wipe",         "old_disk",
                              "bit_flip",     "sync_failure"};
  static_assert(kNames.size() == static_cast<std::size_t>(Fault::kCount));
  return kNames.at(static_cast<std::size_t>(fault));
}

Faults::Faults(World& world, Deployment& deployment, std::vector<std::string> producers)
    : world_(world), deployment_(deployment), all_hosts_(std::move(producers)) {
  for (const NodeSpec& spec : deployment.cluster().nodes) all_hosts_.push_back(spec.name);
  tend();
}

template <typename Value>
void Faults::set_for(Value& setting, Value value, Value usual, Duration duration) {
  setting = value;
  world_.after(duration, [&setting, usual] { setting = usual; });
}

void Faults::inject(Fault fault, const std::string& host, Duration duration) {
  Machine& machine = world_.machine(host);
  Network& network = world_.network();
  Disk& disk = machine.sim_disk();
  note(fmt::format("{} {}{}", to_string(fault), host,
                   host == deployment_.leader() ? " (leader)" : ""),
       duration);
  switch (fault) {
    case Fault::kKill:
    case Fault::kPowerLoss:
      return take_down(machine, fault == Fault::kPowerLoss, duration);
    case Fault::kStop:
      down_until_[host] = world_.elapsed() + duration;
      return host.starts_with("producer") ? machine.kill() : deployment_.stop_gracefully(host);
    case Fault::kPause:
      return machine.pause(duration);
    case Fault::kSlow:
      return set_for<Duration>(machine.conditions.slowness, world_.between(0ms, 2ms), 0s, duration);
    case Fault::kDelay:
      return set_for<Duration>(network.conditions.extra_delay[host], world_.between(5ms, 100ms), 0s,
                               duration);
    case Fault::kIsolate:
      network.isolate(host);
      return world_.after(duration, [&network, host] { network.rejoin(host); });
    case Fault::kDeaf:
    case Fault::kMute:
      for (const std::string& other : all_hosts_) {
        fault == Fault::kDeaf ? cut(other, host, duration) : cut(host, other, duration);
      }
      return;
    case Fault::kDiskStall:
      return set_for(machine.conditions.lanes_stalled, true, false, duration);
    case Fault::kDiskFull:
      return set_for<std::uint64_t>(disk.faults.capacity_bytes, 0, Disk::Faults{}.capacity_bytes,
                                    duration);
    case Fault::kClockAhead:
    case Fault::kClockBehind:
      if (wrong_clock_.empty()) wrong_clock_ = host;
      if (wrong_clock_ != host) return;
      return set_for<Duration>(machine.conditions.clock_error,
                               fault == Fault::kClockAhead ? 30s : -30s, 0s, duration);
    case Fault::kResetConnections:
      return network.reset_connections(host);
    default:
      return damage_disk(fault, machine, duration);
  }
}

void Faults::afflict(Ailment ailment, const std::vector<std::string>& hosts, Duration duration) {
  note(fmt::format("{} {}", to_string(ailment), fmt::join(hosts, " ")), duration);
  sim::afflict(world_, ailment, hosts, duration);
}

void Faults::damage_disk(Fault fault, Machine& machine, Duration duration) {
  const std::string& host = machine.host();
  if (!host.starts_with("gateway") || (!damaged_.empty() && damaged_ != host)) return;
  damaged_ = host;
  Disk& disk = machine.sim_disk();
  if (fault == Fault::kWipe || fault == Fault::kOldDisk) {
    take_down(machine, true, duration);
    disk.restore(fault == Fault::kWipe ? DiskImage() : pick(world_.random(), backups_.at(host)));
    return;
  }
  // Nothing tells when a node has found damage of these kinds, so it stays the damaged one.
  damage_is_hidden_ = true;
  if (fault == Fault::kSyncFailure) return set_for(disk.faults.syncs_fail, true, false, duration);
  flip_bit(machine);
  if (world_.random().chance(0.7)) take_down(machine, false, duration);
}

void Faults::flip_bit(Machine& machine) {
  Disk& disk = machine.sim_disk();
  if (disk.list().empty()) return;
  const std::string name = pick(world_.random(), disk.list());
  disk.flip_bit(name, world_.random().below(8 * disk.open(name)->size() + 1));
}

void Faults::take_down(Machine& machine, bool loses_power, Duration duration) {
  loses_power ? machine.lose_power() : machine.kill();
  down_until_[machine.host()] = world_.elapsed() + duration;
}

void Faults::cut(const std::string& from, const std::string& to, Duration duration) {
  world_.network().cut(from, to);
  world_.after(duration, [this, from, to] { world_.network().heal(from, to); });
}

void Faults::partition(Duration duration) {
  std::array<std::vector<std::string>, 2> sides;
  for (const std::string& host : all_hosts_) sides.at(world_.random().below(2)).push_back(host);
  const bool one_way = world_.random().chance(0.3);
  note(fmt::format("{}partition of {}", one_way ? "one-way " : "", fmt::join(sides[0], " ")),
       duration);
  for (const std::string& a : sides[0]) {
    for (const std::string& b : sides[1]) {
      cut(a, b, duration);
      if (!one_way) cut(b, a, duration);
    }
  }
}

void Faults::inject_any() {
  Random& random = world_.random();
  const Duration duration = world_.between(1ms, random.chance(0.5) ? 500ms : 5s);
  const auto fault = static_cast<Fault>(random.below(static_cast<int>(Fault::kCount)));
  const Fault crash = random.chance(0.5) ? Fault::kKill : Fault::kPowerLoss;
  const std::string gateway = pick(random, hosts(RoleKind::kGateway));
  const std::uint64_t draw = random.below(100);
  if (draw < 25) return inject(fault, deployment_.leader(), duration);
  if (draw < 45) return inject(fault, gateway, duration);
  if (draw < 75) return inject(fault, pick(random, all_hosts_), duration);
  if (draw < 82) return partition(duration);
  if (draw < 86) {
    note("packet loss", duration);
    return set_for(world_.network().conditions.loss, 0.05 * random.unit(), 0.0, duration);
  }
  if (draw < 91) {
    note("power fails during a disk call of " + gateway, 0s);
    return set_for<std::optional<int>>(
        world_.machine(gateway).sim_disk().faults.calls_until_power_cut,
        1 + static_cast<int>(random.below(200)), {}, 5s);
  }
  const auto role = draw < 94 ? RoleKind::kGateway : static_cast<RoleKind>(random.below(6));
  for (const std::string& host : draw < 98 ? hosts(role) : all_hosts_) {
    inject(crash, host, world_.between(1ms, duration));
  }
}

void Faults::tend() {
  for (const std::string& host : all_hosts_) {
    if (world_.elapsed() >= down_until_[host]) world_.machine(host).reboot();
  }
  if (!damaged_.empty() && !damage_is_hidden_ && deployment_.status(damaged_).ready()) {
    damaged_.clear();
  }
  for (const std::string& host : hosts(RoleKind::kGateway)) {
    if (backups_[host].empty() || world_.random().chance(0.005)) {
      backups_[host].push_back(world_.machine(host).sim_disk().durable_image());
    }
  }
  world_.after(world_.between(1ms, 40ms), [this] { tend(); });
}

void Faults::note(const std::string& what, Duration duration) {
  diary_ += fmt::format("{:9.3f} s: {} for {:.3f} s\n", to_millis(world_.elapsed()) / 1000, what,
                        to_millis(duration) / 1000);
}

std::vector<std::string> Faults::hosts(RoleKind role) const {
  std::vector<std::string> names;
  for (const NodeSpec* spec : deployment_.cluster().with_role(role)) names.push_back(spec->name);
  return names;
}

void make_liar(World& world, const std::string& host) {
  world.network().inspector = [&random = world.random(), host, earlier = wire::Cliques()](
                                  const std::string& from, auto&, wire::Message& message) mutable {
    if (from != host || !message.farm().has_report()) return true;
    wire::Cliques& report = *message.mutable_farm()->mutable_report();
    if (random.chance(0.3)) report.mutable_cliques()->Swap(earlier.mutable_cliques());
    if (random.chance(0.1)) report.set_version(report.version() + 2 - random.below(5));
    for (wire::PackedClique& clique : *report.mutable_cliques()) {
      while (random.chance(0.6)) clique.add_gaps(random.chance(0.99) ? random.below(3) : random());
    }
    return true;
  };
}

}  // namespace comove::sim
