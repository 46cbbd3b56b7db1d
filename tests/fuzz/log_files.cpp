// A replica starts from a folder of segments, a vote and a checkpoint that has been damaged in any
// way. It may refuse the folder or lose entries, but whatever it hands over is what was written.

#include <algorithm>

#include "fuzz/support/input.hpp"
#include "log/replicated_log.hpp"
#include "log/restore/join.hpp"
#include "sim/world/world.hpp"
#include "wire/roster.hpp"

namespace comove::fuzz {
namespace {

std::string payload_at(log::Index index) { return fmt::format("entry {}", index); }

log::Config config() {
  return {.replicas = {{"only", {"only", 1}}}, .cluster_id = "fuzz", .segment_bytes = 300};
}

struct Replica final : log::Listener {
  explicit Replica(Env& env) : log(log::ReplicatedLog::open(env, config(), *this)) {
    const wire::SeatReport report = log->report();
    if (!log->status().no_log.empty() && report.needs_restore().empty()) {
      log->found(wire::plan_founding({&report, 1}, env.entropy()));
    }
  }

  void on_restore(log::Index index, std::string_view state) override { on_apply(index, state); }
  void on_apply(log::Index index, std::string_view payload) override {
    invariant(payload == payload_at(index), "an entry is as it was written");
  }
  void on_leadership(bool /*leading*/) override {}

  std::unique_ptr<log::ReplicatedLog> log;
};

std::weak_ptr<Replica> start(sim::World& world, const sim::DiskImage& image) {
  auto started = std::make_shared<std::weak_ptr<Replica>>();
  world.machine("only").sim_disk().restore(image);
  world.machine("only").boot([started](Env& env) {
    auto replica = std::make_shared<Replica>(env);
    *started = replica;
    return replica;
  });
  world.run_for(300ms);
  return *started;
}

sim::DiskImage sound_image() {
  sim::World world(1);
  log::ReplicatedLog& log = *start(world, {}).lock()->log;
  for (log::Index index = log.status().committed + 1; index < 40; ++index) {
    const log::Mark mark{index % 2 == 0 ? "even" : "odd", static_cast<std::int64_t>(index)};
    invariant(log.append(payload_at(index), mark) == index, "a lone replica leads");
    world.run_for(20ms);
    if (index == 20) log.save_checkpoint(index, payload_at(index));
  }
  return world.machine("only").sim_disk().durable_image();
}

void damage(Input& input, sim::DiskImage& image) {
  const auto pick = [&](std::size_t most) { return input.ConsumeIntegralInRange({}, most); };
  const auto file = std::next(image.begin(), pick(image.size() - 1));
  std::string& bytes = file->second;
  const std::string other = std::next(image.begin(), pick(image.size() - 1))->second;
  const std::size_t at = pick(bytes.size());
  switch (pick(5)) {
    case 0:
      bytes.replace(at, pick(16), input.ConsumeRandomLengthString(16));
      return;
    case 1:
      bytes.resize(pick(2 * bytes.size()));
      return;
    case 2:
      bytes.replace(at, std::string::npos, other, pick(other.size()));
      return;
    case 3:
      bytes = other;
      return;
    case 4:
      if (at < bytes.size()) bytes[at] = static_cast<char>(bytes[at] ^ 1 << pick(7));
      return;
    default:
      image.erase(file);
  }
}

/// Goes on past any damage, so that what is left gets read.
sim::DiskImage restored(const sim::DiskImage& image) {
  Random random(1);
  sim::Disk from(random);
  sim::Disk into(random);
  from.restore(image);
  const log::Folder folder(into, "fuzz");
  try {
    const log::Joined joined =
        log::join_folders(std::array{log::NamedDisk{"old", &from}}, folder, config(), {});
    log::finish_folder(folder, joined, log::plan_restore(joined, config(), 2), config());
  } catch (const Error&) {
    return image;
  }
  return into.durable_image();
}

}  // namespace

void run(Input& input) {
  static const sim::DiskImage sound = sound_image();
  sim::DiskImage image = sound;
  for (int i = 0; i < 4 && input.remaining_bytes() > 0; ++i) damage(input, image);

  sim::World world(1);
  const std::weak_ptr<Replica> replica =
      start(world, input.ConsumeBool() ? image : restored(image));
  if (replica.expired()) return;
  const auto check = [&](const log::ReadResult& result) {
    for (const log::Record& record : result.records) {
      replica.lock()->on_apply(record.index, record.payload);
    }
  };
  log::ReplicatedLog& log = *replica.lock()->log;
  const Handle all = log.read(number_near(input, 0), number_near(input, 50), 1 << 20, check);
  const Handle odd = log.read_marked("odd", number_near(input, 0), 50, 1 << 20, check);
  world.run_for(100ms);
}

}  // namespace comove::fuzz
