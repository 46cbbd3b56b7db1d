#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/env.hpp"
#include "users/registry.hpp"
#include "users/sign_on_file.hpp"

namespace comove::users {

struct Endpoints;

/// OpenID Connect's code flow, with PKCE. The browser keeps all that is known of a sign-in under
/// way, so it may begin at one publisher and end at another. Only a sign-in needs the provider.
class SignOn {
 public:
  static constexpr Duration kAttemptLength = 15min;
  /// Requests to the provider that may wait at once. Further sign-ins are told to try again.
  static constexpr std::size_t kMaxWaiting = 256;

  struct Start {
    std::string error;
    /// Where to send the browser, and what it has to bring back.
    std::string address;
    std::string attempt;
  };
  struct Arrival {
    std::string error;
    Caller user;
    /// The query and fragment that the page had.
    std::string back;
  };

  /// Throws Error if the file is wrong. The references outlive this.
  SignOn(Env& env, const Registry& registry, const std::string& path);

  Duration session_length() const { return file_.session_length; }

  /// `page` is the screen's address in the browser. Throws Error if it is no such address.
  void begin(std::string_view page, std::function<void(const Start&)> done);

  /// `state` and `code` are from the provider's redirect. Throws Error if they are not `attempt`'s.
  void finish(std::string_view attempt, std::string_view state, std::string code,
              std::function<void(const Arrival&)> done);

 private:
  /// Runs `work` on a lane, and gives `done` what went wrong, if anything.
  void with_provider(std::function<void(const Endpoints&)> work,
                     std::function<void(const std::string&)> done);

  Env& env_;
  const Registry& registry_;
  const Keyring& keys_;
  SignOnFile file_;
  std::shared_ptr<const Endpoints> endpoints_;
  Instant discovered_at_;
  std::size_t waiting_ = 0;
  std::size_t turn_ = 0;
  std::vector<std::unique_ptr<Lane>> lanes_;
};

}  // namespace comove::users
