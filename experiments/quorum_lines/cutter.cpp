#include "cutter.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/error.hpp"
#include "wire/settings.hpp"

namespace comove::quorum {
namespace {

/// How long after the close the first replica proposes to go without a line.
constexpr Duration kLineWait = 50ms;
/// Each further replica proposes this much later. Too short a delay costs ballots, never safety.
constexpr Duration kHedge = 15ms;
constexpr Duration kMaxBackOff = 1s;
constexpr Duration kAskPeriod = 40ms;

}  // namespace

Cutter::Cutter(SystemEnv& env, const Credentials& credentials, const std::filesystem::path& data,
               const Plan& plan, Seat seat)
    : env_(env),
      rank_(seat.rank),
      first_(plan.first_version()),
      book_(wire::default_settings()),
      file_(env,
            [this](Note& note) {
              if (note.has_chosen()) return chosen_.push_back(note.chosen());
              agreement(to_version(note.vote().version())).restore(note.vote());
            }),
      callers_(env, plan.cutter(seat.group, seat.rank),
               [this](Link& caller, Note& note) { receive(caller, note); }),
      asker_(env.every(kAskPeriod, [this] { ask_if_behind(); })) {
  for (std::uint32_t line = 0; line < plan.lines; ++line) {
    start(lines_.emplace_back(credentials, data / fmt::format("line-{}", line)), line, plan, seat);
  }
  for (std::uint32_t rank = 0; rank < kReplicas; ++rank) {
    if (rank == rank_) continue;
    peers_.push_back(dial(env, plan.cutter(seat.group, rank), wire::Hello::REPLICA,
                          [this](Note& note) { hear(note); }));
  }
  hedge_after(next_version() - env_.wall_clock());
}

void Cutter::start(Line& line, std::uint32_t number, const Plan& plan, Seat seat) {
  const auto on_synced = [this, &line](std::uint64_t batch, UnixNanos reached) {
    // What is on disk already has to be known before the first vote.
    if (!line.keeper) return note_synced(line, batch, reached);
    env_.post([=, this, &line] {
      note_synced(line, batch, reached);
      advance();
    });
  };
  const auto on_part = [this, &line](Part part) {
    env_.post([this, &line, part = std::move(part)]() mutable {
      line.parts.push_back(std::move(part));
      seal();
    });
  };
  line.keeper.emplace(line.env, plan, seat, number, Keeper::Handlers{on_synced, on_part});
  for (const Cut& cut : chosen_) {
    line.env.post([&line, through = cut.through(number)] { line.keeper->cut(through); });
  }
  line.thread = std::jthread([&line] { line.env.run(); });
}

void Cutter::note_synced(Line& line, std::uint64_t number, UnixNanos reached) {
  line.synced = number;
  while (first_ + std::chrono::seconds(line.passes.size()) <= reached) {
    line.passes.push_back(number);
  }
}

Holding Cutter::holding(Version version) const {
  const std::size_t place = (version - first_).count();
  Holding holding{.all_passed = true};
  holding.cut.set_version(count(version));
  for (const Line& line : lines_) {
    const bool passed = place < line.passes.size();
    holding.cut.add_through(passed ? line.passes[place] : line.synced);
    holding.all_passed &= passed;
  }
  return holding;
}

Agreement& Cutter::agreement(Version version) {
  return agreements_.try_emplace(version, version, rank_).first->second;
}

void Cutter::receive(Link& caller, const Note& note) {
  if (!note.has_ask_from()) return hear(note);
  Note answer;
  for (std::size_t i = note.ask_from() - count(first_); i < chosen_.size(); ++i) {
    *answer.mutable_chosen() = chosen_[i];
    caller.send(wrap(answer));
  }
}

void Cutter::hear(const Note& note) {
  if (note.has_vote()) {
    agreement(to_version(note.vote().version())).hear(note.vote());
    want(note.vote().accepted(), note.vote().rank());
  } else if (note.has_proposal()) {
    agreement(to_version(note.proposal().version())).hear(note.proposal());
    want(note.proposal().cut(), note.proposal().rank());
  } else if (note.chosen().version() == count(next_version())) {
    choose(note.chosen());
  }
  advance();
}

void Cutter::tell_all(const Note& note) {
  const wire::Frame frame = wrap(note);
  for (const auto& peer : peers_) peer->send(frame);
  env_.post([this, note] { hear(note); });
}

void Cutter::want(const Cut& cut, std::uint32_t source) {
  for (int i = 0; i < cut.through_size(); ++i) {
    Line& line = lines_.at(i);
    if (cut.through(i) <= line.synced) continue;
    line.env.post(
        [&line, source, through = cut.through(i)] { line.keeper->want(through, source); });
  }
}

void Cutter::advance() {
  Agreement& open = agreement(next_version());
  if (open.vote(holding(next_version()))) {
    Note note;
    *note.mutable_vote() = open.own();
    // A vote in ballot 0 follows from the batches, which are synced already.
    open.own().promised() == 0 ? tell_all(note) : file_.append(note, [=, this] { tell_all(note); });
  }
  Cut previous;
  previous.mutable_through()->Resize(lines_.size(), 0);
  if (const auto proposal = open.propose(chosen_.empty() ? previous : chosen_.back())) {
    Note note;
    *note.mutable_proposal() = *proposal;
    tell_all(note);
  }
  if (const std::optional<Cut> cut = open.chosen()) {
    choose(*cut);
    advance();
  }
}

void Cutter::choose(const Cut& cut) {
  chosen_.push_back(cut);
  for (int i = 0; i < cut.through_size(); ++i) {
    Line& line = lines_.at(i);
    line.env.post([&line, through = cut.through(i)] { line.keeper->cut(through); });
  }
  Note note;
  *note.mutable_chosen() = cut;
  tell_all(note);
  file_.append(note);
  agreements_.erase(agreements_.begin(), agreements_.lower_bound(next_version()));
  hedge_after(next_version() - env_.wall_clock());
}

void Cutter::hedge_after(Duration delay) {
  hedge_ = env_.after(std::max<Duration>(delay, 0s) + kLineWait + rank_ * kHedge, [this] {
    Note note;
    *note.mutable_proposal() = agreement(next_version()).prepare();
    hear(note);
    tell_all(note);
    // Ballots get longer, so that one of them finishes however slow the network is.
    hedge_after(std::min<Duration>((env_.wall_clock() - next_version()) / 2, kMaxBackOff));
  });
}

void Cutter::ask_if_behind() {
  if (env_.wall_clock() < next_version() + kAskPeriod) return;
  Note note;
  note.set_ask_from(count(next_version()));
  for (const auto& peer : peers_) peer->send(wrap(note));
}

void Cutter::seal() {
  if (std::ranges::any_of(lines_, [](const Line& line) { return line.parts.empty(); })) return;
  const UnixNanos began = env_.wall_clock();
  Note note;
  Sealed& sealed = *note.mutable_sealed();
  *sealed.mutable_cut() = chosen_.at(sealed_++);
  for (Line& line : lines_) {
    Part& part = line.parts.front();
    std::ranges::move(part.new_symbols, std::back_inserter(line.symbols));
    line.numbers.renumber(part.quotes, line.symbols, book_.symbols());
    book_.add(part.quotes);
    sealed.set_quotes(sealed.quotes() + part.total_quotes);
    line.parts.pop_front();
  }
  sealed.set_step(book_.seal(to_version(sealed.cut().version())).SerializeAsString());
  callers_.send_to_all(wire::Hello::READ, wrap(note));
  spdlog::debug("parts in {:.1f} ms after the close, book took {:.1f} ms",
                to_millis(began - to_version(sealed.cut().version())),
                to_millis(env_.wall_clock() - began));
}

}  // namespace comove::quorum
