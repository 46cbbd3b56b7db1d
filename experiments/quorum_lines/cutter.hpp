#pragma once

#include <deque>
#include <filesystem>
#include <map>
#include <thread>

#include "agreement.hpp"
#include "keeper.hpp"
#include "market/price_table.hpp"
#include "system/system_env.hpp"

namespace comove::quorum {

/// One replica. It runs a Keeper for each line, agrees on each version's cut with the other
/// replicas, and sends the step that this cut gives to every reader.
class Cutter {
 public:
  Cutter(SystemEnv& env, const Credentials& credentials, const std::filesystem::path& data,
         const Plan& plan, Seat seat);

 private:
  struct Line {
    Line(const Credentials& credentials, const std::filesystem::path& data)
        : env(credentials, data) {}
    ~Line() { env.stop(); }

    // These two belong to `thread`.
    SystemEnv env;
    std::optional<Keeper> keeper;

    std::uint64_t synced = 0;
    /// For each version from the first, the batch that passes it.
    std::vector<std::uint64_t> passes;
    std::deque<Part> parts;
    std::vector<std::string> symbols;
    SymbolMap numbers;
    std::jthread thread;
  };

  void start(Line& line, std::uint32_t number, const Plan& plan, Seat seat);
  void note_synced(Line& line, std::uint64_t number, UnixNanos reached);
  Holding holding(Version version) const;
  Agreement& agreement(Version version);
  Version next_version() const { return first_ + std::chrono::seconds(chosen_.size()); }

  void receive(Link& caller, const Note& note);
  void hear(const Note& note);
  void tell_all(const Note& note);
  void want(const Cut& cut, std::uint32_t source);
  void advance();
  void choose(const Cut& cut);
  void hedge_after(Duration delay);
  void ask_if_behind();
  void seal();

  SystemEnv& env_;
  std::uint32_t rank_;
  Version first_;
  PriceTable book_;
  std::deque<Line> lines_;
  std::map<Version, Agreement> agreements_;
  /// For each version from the first.
  std::vector<Cut> chosen_;
  std::size_t sealed_ = 0;
  SyncedFile file_;
  Callers callers_;
  std::vector<std::unique_ptr<Dialer>> peers_;
  Handle hedge_;
  Handle asker_;
};

}  // namespace comove::quorum
