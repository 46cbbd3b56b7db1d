#pragma once

#include <boost/json/object.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "catalog/list_view.hpp"
#include "comove/result.pb.h"
#include "history/answer.hpp"
#include "view/direction.hpp"
#include "view/tape.hpp"

namespace comove::history {

/// A group's place in the result. Throws Error if the result has no such group.
std::size_t rank_of(const wire::Result& result, std::uint64_t id);

/// The list's window at the tape's version. Throws Error if the tape does not reach so far back.
WindowPtr open_list(const Tape& tape, const wire::ListView& list);

/// One view at one version: its result and its window, indexed by name. It is made once, however
/// many screens ask about it. Only one thread may use it at a time.
class Scene {
 public:
  /// The most that remember() keeps.
  static constexpr std::size_t kMaxRememberedBytes = 4 << 20;

  /// `tape` has reached the result's version. Throws Error if it lacks the view or a member.
  /// The result of a list view comes with the definition that it used.
  Scene(Tape& tape, wire::Result result, const wire::ListView* list = nullptr);
  Scene(const Scene&) = delete;
  Scene& operator=(const Scene&) = delete;
  ~Scene() = default;

  const wire::Result& result() const { return result_; }
  const Window& window() const { return *window_; }
  /// Those of the whole market, also in a list view.
  std::size_t market_size() const { return market_size_; }
  const Scanner& scanner() const { return scanner_; }

  /// The whole market's, which the builder gives it.
  const Tape& tape() const { return *tape_; }
  void keep(std::shared_ptr<const Tape> tape) { tape_ = std::move(tape); }

  double threshold() const { return window_->threshold_e4() / 1e4; }
  /// The view, version and threshold, with which answers begin.
  boost::json::object heading() const;

  /// Of the group with this place in the result, in rising order of slot.
  const std::vector<Vertex>& members(std::size_t rank) const { return members_[rank]; }
  /// The listed group that a slot's holder is a member of, or null.
  const wire::Group* group_of(Vertex v) const { return groups_[v]; }

  std::optional<Vertex> find_slot(std::string_view symbol) const;
  /// kNoColumn if the symbol has neither a slot nor a recent move.
  Column find_column(std::string_view symbol) const;

  /// What `make` gives, also compressed if it is long. That is called only if no answer is kept
  /// under this key.
  Answer remember(const std::string& key, const std::function<Answer()>& make);

 private:
  void find_unslotted(const Tape& tape);

  wire::Result result_;
  std::shared_ptr<const Tape> tape_;
  WindowPtr window_;
  std::size_t market_size_;
  Scanner scanner_;
  /// Its keys point into the window.
  std::unordered_map<std::string_view, Vertex> slots_;
  std::map<std::string, Column, std::less<>> unslotted_;
  std::vector<std::vector<Vertex>> members_;
  std::vector<const wire::Group*> groups_;
  std::map<std::string, Answer> remembered_;
  std::size_t remembered_bytes_ = 0;
};

}  // namespace comove::history
