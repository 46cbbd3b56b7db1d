#include "log/storage/segment.hpp"
#include "replay/stored_quotes.hpp"
#include "replay/sure_records.hpp"
#include "sim/gateway/rig.hpp"

namespace comove {
namespace {

/// A step a minute, in which one of eight symbols is replaced, for four segments.
/// The parameter says whether the log is restored as by 0.7.0, which left the damage in place.
class DamagedExport : public testing::TestWithParam<bool> {
 protected:
  struct Exported {
    std::map<std::int64_t, std::string> symbol_of_bid;
    int skips = 0;
    bool is_start_lost = false;
    bool has_left_out_sound = false;
  };

  DamagedExport()
      : rig(1, [](Cluster& cluster) {
          cluster.settings.set_step_s(60);
          cluster.settings.set_window(4);
          cluster.settings.set_min_moves(2);
          cluster.settings.set_max_gap(2);
          cluster.tuning.election_timeout = 1500ms;
        }) {
    Producer& producer = rig.produce("a", {});
    producer.ticker.reset();
    rig.world.run_for(1s);
    for (int turn = 0; turn < 3 * 35; ++turn) {
      for (int i = turn / 3; i < turn / 3 + 8; ++i) {
        producer.send(producer.env.wall_clock(), "S" + std::to_string(i));
        sent[producer.next_bid] = "S" + std::to_string(i);
      }
      rig.world.run_for(20s);
    }
  }

  std::unique_ptr<File> second_segment(const std::string& gateway) {
    sim::Disk& disk = rig.world.machine(gateway).sim_disk();
    return disk.open(log::list_segments(disk).at(1).text());
  }

  /// Damages the entry of g1's second segment that has the `n`th record which `fits`.
  void damage(const std::function<bool(const wire::Record&)>& fits, int n) {
    const auto file = second_segment("g1");
    const std::string content = file->read(0, file->size());
    for (const wire::Record& record : records_) {
      const std::size_t at = content.find(record.SerializeAsString());
      if (at == std::string::npos || !fits(record) || n-- > 0) continue;
      return file->write(at, std::string(1, static_cast<char>(content[at] ^ 4)));
    }
    FAIL() << "the segment has no such record";
  }

  /// Stops every gateway, lets `harm` change g1's disk, and gives the others a copy or nothing.
  void restore(bool copies, const std::function<void()>& harm) {
    const wire::Summary summary = summarize();
    records_ = rig.query<wire::Record>([&](Archive& from, auto each, auto done) {
                    return from.records(summary, each, done);
                  })
                   .value();
    for (const auto& [name, node] : rig.gateways) rig.world.machine(name).kill();
    harm();
    second_segment("g1")->sync();
    const auto backup = rig.world.machine("g1").sim_disk().durable_image();
    for (const char* name : {"g2", "g3"}) {
      rig.world.machine(name).sim_disk().restore(copies ? backup : decltype(backup){});
    }
    GetParam() ? found_with_holes() : rig.restore();
    rig.world.run_for(1min);
  }

  void found_with_holes() {
    sim::Disk& first = rig.world.machine("g1").sim_disk();
    sim::Disk whole(rig.world.random());
    const Restored restored = restore_from_folders(
        whole, rig.cluster, std::array{log::NamedDisk{"g1", &first}}, RestoreUse::kTakeOver, 2, {});
    for (const auto& [name, node] : rig.gateways) {
      sim::Disk& disk = rig.world.machine(name).sim_disk();
      if (!disk.list().empty())
        sim::accept_holes(disk, whole, restored.joined, rig.cluster.log_id());
      rig.world.machine(name).reboot();
    }
    rig.found();
  }

  /// The number of those records in that segment.
  int count_of(const std::function<bool(const wire::Record&)>& fits) {
    const auto file = second_segment("g1");
    const std::string content = file->read(0, file->size());
    return static_cast<int>(std::ranges::count_if(records_, [&](const wire::Record& record) {
      return fits(record) && content.find(record.SerializeAsString()) != std::string::npos;
    }));
  }

  void remove_segment(std::size_t n) {
    sim::Disk& disk = rig.world.machine("g1").sim_disk();
    disk.remove(log::list_segments(disk).at(n).text());
    disk.sync_names();
  }

  void refill_each() {
    for (const auto& [name, node] : rig.gateways) {
      rig.world.machine(name).kill();
      rig.world.machine(name).sim_disk().restore({});
      rig.world.machine(name).reboot();
      rig.world.run_for(1min);
    }
  }

  wire::Summary summarize() {
    return rig
        .query<wire::Summary>(
            [](Archive& from, auto each, auto done) { return from.summary(each, done); })
        .value()[0];
  }

  /// What `export quotes` prints, which must be named rightly and reach from end to end.
  std::optional<Exported> export_quotes(bool has_start = true) {
    const wire::Summary summary = summarize();
    Exported exported;
    StoredQuotes stored;
    const auto start = [&](const Archive::RecordsStart& at) {
      exported.skips += (GetParam() ? at.is_after_damage : at.is_after_loss) ? 1 : 0;
      const bool is_first = exported.symbol_of_bid.empty();
      exported.is_start_lost |= GetParam() ? at.is_start_lost : is_first && at.is_after_loss;
      EXPECT_TRUE(at.is_whole || at.is_start_lost || at.is_after_damage || !is_first);
      stored.start(at);
    };
    const auto take = [&](const wire::Record& record) {
      for (const Quote& quote : stored.take(record)) {
        EXPECT_TRUE(exported.symbol_of_bid.emplace(quote.bid.nanos, stored.cell(quote)).second);
      }
    };
    SureRecords sure{start, take};
    if (!rig.query<wire::Record>([&](Archive& from, auto /*each*/, auto done) {
          return from.records(summary, std::bind_front(&SureRecords::take, &sure), done,
                              std::bind_front(&SureRecords::start, &sure), true);
        })) {
      return std::nullopt;
    }
    sure.finish();
    exported.has_left_out_sound = sure.has_left_out();
    EXPECT_FALSE(GetParam() && sure.has_left_out());
    EXPECT_TRUE(std::ranges::includes(sent, exported.symbol_of_bid));
    EXPECT_EQ(exported.symbol_of_bid.contains(sent.begin()->first), has_start);
    EXPECT_TRUE(exported.symbol_of_bid.contains(sent.rbegin()->first));
    return exported;
  }

  std::size_t count_left_out() {
    const Exported exported = export_quotes().value_or(Exported{});
    EXPECT_GT(exported.skips, 0);
    return sent.size() - exported.symbol_of_bid.size();
  }

  Rig rig;
  std::map<std::int64_t, std::string> sent;

 private:
  std::vector<wire::Record> records_;
};

bool has_quotes(const wire::Record& record) { return !record.quotes().packed().empty(); }
bool adds_symbol(const wire::Record& record) { return record.quotes().new_symbols_size() > 0; }

TEST_P(DamagedExport, LeavesOutOnlyTheEntryThatABackupHadDamaged) {
  restore(false, [&] { damage(adds_symbol, 3); });
  EXPECT_THAT(count_left_out(), testing::AllOf(testing::Ge(1U), testing::Le(8U)));
}

TEST_P(DamagedExport, PassesSeveralEntriesOfOneStepThatEveryGatewayHasDamaged) {
  restore(true, [&] {
    for (const int n : {12, 10, 8, 6}) damage(has_quotes, n);
  });
  EXPECT_THAT(count_left_out(), testing::AllOf(testing::Ge(4U), testing::Le(32U)));
  EXPECT_FALSE(export_quotes().value().has_left_out_sound);
}

TEST_P(DamagedExport, LeavesOutTheQuotesThatOnlyADamagedSealCouldName) {
  restore(true, [&] {
    damage(adds_symbol, 3);
    damage(&wire::Record::has_seal, 5);
  });
  EXPECT_THAT(count_left_out(), testing::AllOf(testing::Ge(24U), testing::Le(4U * 24)));
}

TEST_P(DamagedExport, PassesASegmentThatIsCutShort) {
  restore(true, [&] { second_segment("g1")->truncate(second_segment("g1")->size() / 2); });
  EXPECT_THAT(count_left_out(), testing::AllOf(testing::Ge(24U), testing::Le(8U * 24)));
}

TEST_P(DamagedExport, GivesTheSameOnceEveryGatewayHasBeenRefilled) {
  restore(false, [&] {
    for (const int n : {12, 10, 8, 6}) damage(has_quotes, n);
  });
  const std::size_t left_out = count_left_out();
  refill_each();
  EXPECT_EQ(count_left_out(), left_out);
}

TEST_P(DamagedExport, NamesNoQuoteByASealBeyondAMissingSegment) {
  restore(false, [&] {
    damage(has_quotes, count_of(has_quotes) - 2);
    remove_segment(2);
  });
  const std::size_t left_out = count_left_out();
  refill_each();
  EXPECT_EQ(count_left_out(), left_out);
}

TEST_P(DamagedExport, DoesNotBlameRetentionForALostStart) {
  restore(false, [&] { remove_segment(0); });
  EXPECT_TRUE(export_quotes(false).value().is_start_lost);
}

TEST_P(DamagedExport, PassesNothingWhileAGatewayThatMayHaveItIsAway) {
  restore(true, [&] { damage(adds_symbol, 3); });
  rig.world.machine("g3").kill();
  rig.world.run_for(10s);
  // A restore has taken all that it had.
  EXPECT_EQ(export_quotes().has_value(), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(WithHoles, DamagedExport, testing::Bool());

}  // namespace
}  // namespace comove
