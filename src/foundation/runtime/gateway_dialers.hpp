#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/dialer.hpp"
#include "wire/era.hpp"
#include "wire/log_identity.hpp"

namespace comove {

/// A Dialer for each gateway, by rank. It starts from the process's GatewayAddresses, and follows
/// what any gateway says of changes: a replaced gateway's link closes and opens again at the new
/// address, and an added gateway gets the next rank. Do not destroy it from a handler.
///
/// It may be sent to gateways that are all gone, as when a backup is restored on other machines. So
/// while it reaches none of them, it also asks for news at the cluster file's addresses. A restore
/// also undoes changes, so the word of a gateway in a new log or wire::Era replaces all that was
/// heard.
///
/// It keeps to the first log that a gateway speaks for, and follows that through restores. The link
/// to a gateway of another closes before it brings anything, for a reason that
/// is_about_another_log().
class GatewayDialers {
 public:
  /// Called once for each rank, in rising order: at first from the constructor, and later whenever
  /// a gateway is added.
  using MakeHandlers = std::function<Dialer::Handlers(std::size_t rank)>;

  /// Throws Error if there is no address.
  GatewayDialers(Env& env, const std::vector<Address>& addresses, wire::Hello hello,
                 MakeHandlers make_handlers);
  GatewayDialers(const GatewayDialers&) = delete;
  GatewayDialers& operator=(const GatewayDialers&) = delete;

  /// Never falls.
  std::size_t size() const { return gateways_.size(); }
  /// How many of them keep the log. They are fewer than size() if the file lists some that have yet
  /// to be added, and after a restore onto fewer.
  std::size_t keepers() const;
  /// False if it is known to have no vote.
  bool may_vote(std::size_t rank) const;
  /// Whether the ranks that pass `test` are most of the voters.
  bool are_most(const std::function<bool(std::size_t)>& test) const;
  /// Whether they are all of the keepers.
  bool are_all(const std::function<bool(std::size_t)>& test) const;

  Dialer& operator[](std::size_t rank) const { return *gateways_[rank].dialer; }

  void send_to_all(const wire::Message& message) const;

  /// That of the log, which changes when it is restored. 0 until a gateway has spoken for it.
  wire::LogIdentity identity() const { return log_.identity(); }

  /// Changes whenever the log may have lost its end. Empty until a gateway has spoken for it.
  std::string history() const {
    return identity() == 0 ? ""
                           : fmt::format("{}-{:x}", wire::format_identity(identity()), log_.era());
  }

  /// Why some gateway was refused when it last spoke for a log. Empty if none was.
  std::string objection() const;

 private:
  struct Gateway {
    std::unique_ptr<Dialer> dialer;
    /// Empty while the address is the cluster file's.
    std::optional<std::uint64_t> generation;
    std::string objection;
    /// The last that it spoke of.
    wire::Era era = 0;
  };

  void add(const Address& address);
  void check(std::size_t rank, const wire::LogTag& log);
  bool may_enter(const wire::LogTag& log) const;
  bool is_stray(const wire::LogTag& log) const;
  void enter(const wire::LogTag& log);
  void follow(const wire::Roster& roster);
  void move(std::size_t rank, const Address& address);
  void start_scouting();
  void review_scout();

  Env& env_;
  std::vector<Address> listed_;
  wire::Hello hello_;
  MakeHandlers make_handlers_;
  /// The first word of the present log and era.
  wire::LogTag log_;
  /// The newest of that log and era. Gateways tell none before a change or a restore.
  std::optional<wire::Roster> roster_;
  std::vector<Gateway> gateways_;
  std::unique_ptr<Dialer> scout_;
  /// It has been told a roster since the last review.
  bool scout_has_news_ = false;
  Handle scout_review_;
};

}  // namespace comove
