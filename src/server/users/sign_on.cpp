#include "users/sign_on.hpp"

#include <absl/strings/escaping.h>

#include <boost/url/parse.hpp>
#include <utility>

#include "base/error.hpp"
#include "cluster/credentials.hpp"
#include "comove/users.pb.h"
#include "users/id_token.hpp"
#include "users/provider.hpp"

namespace comove::users {
namespace {

constexpr std::size_t kLanes = 4;
constexpr std::size_t kSecretBytes = 16;
/// With them, or the second and a ticket, an answer's head fits the 4 KiB that proxies allow.
constexpr std::size_t kMaxRedirectBytes = 512;
constexpr std::size_t kMaxBackBytes = 800;
constexpr Duration kDiscoveryLife = 10min;

/// What proves that the steps of one sign-in belong together. Only nodes can work them out.
struct Proofs {
  Proofs(const Keyring& keys, const wire::SignOnAttempt& attempt)
      : state(keys.sign("state " + attempt.secret())),
        nonce(keys.sign("nonce " + attempt.secret())),
        verifier(keys.sign("verifier " + attempt.secret())) {}

  std::string state;
  std::string nonce;
  std::string verifier;
};

/// The provider sends a browser only to the addresses that are registered with it.
wire::SignOnAttempt attempt_from(std::string_view page, UnixNanos now) {
  const std::size_t query = std::min(page.find_first_of("?#"), page.size());
  const std::string_view folder = page.substr(0, page.rfind('/', query) + 1);
  const auto url = boost::urls::parse_uri(folder);
  if (!url || url->encoded_host().empty() || folder.size() > kMaxRedirectBytes) {
    throw Error("page must be the screen's address, such as https://comove.example.com/");
  }
  wire::SignOnAttempt attempt;
  attempt.set_secret(random_hex(kSecretBytes));
  attempt.set_until_ns(count(now + SignOn::kAttemptLength));
  attempt.set_redirect(std::string(folder) + "v1/signed-on");
  if (page.size() - query <= kMaxBackBytes) attempt.set_back(std::string(page.substr(query)));
  return attempt;
}

}  // namespace

SignOn::SignOn(Env& env, const Registry& registry, const std::string& path)
    : env_(env), registry_(registry), keys_(registry.keys()), file_(load_sign_on(path)) {
  while (lanes_.size() < kLanes) lanes_.push_back(env.make_lane("sign-on"));
}

void SignOn::begin(std::string_view page, std::function<void(const Start&)> done) {
  const wire::SignOnAttempt attempt = attempt_from(page, registry_.now());
  const auto send = [this, attempt, done = std::move(done)](const std::string& error) {
    if (!error.empty()) return done({.error = error});
    const Proofs proofs(keys_, attempt);
    const std::string query =
        form_of({{"response_type", "code"},
                 {"client_id", file_.client_id},
                 {"redirect_uri", attempt.redirect()},
                 {"scope", file_.scopes},
                 {"state", proofs.state},
                 {"nonce", proofs.nonce},
                 {"code_challenge", absl::WebSafeBase64Escape(sha256(proofs.verifier))},
                 {"code_challenge_method", "S256"}});
    const std::string& base = endpoints_->authorization;
    done({.address = base + (base.find('?') == std::string::npos ? "?" : "&") + query,
          .attempt = keys_.seal("sign-on", attempt.SerializeAsString())});
  };
  with_provider([](const Endpoints&) {}, send);
}

void SignOn::finish(std::string_view attempt, std::string_view state, std::string code,
                    std::function<void(const Arrival&)> done) {
  wire::SignOnAttempt begun;
  const UnixNanos now = registry_.now();
  const bool is_ours = begun.ParseFromString(keys_.unseal("sign-on", attempt).value_or(""));
  const Proofs proofs(keys_, begun);
  if (!is_ours || begun.until_ns() < count(now) || !is_same_secret(state, proofs.state)) {
    throw Error("this sign-in took too long, or began in another browser or tab; sign in again");
  }
  const auto arrival = std::make_shared<Arrival>(Arrival{.back = begun.back()});
  const auto work = [=, this, code = std::move(code)](const Endpoints& endpoints) {
    const Tokens tokens = redeem(file_, endpoints, code, proofs.verifier, begun.redirect());
    // They are fetched each time, so a key that the provider has withdrawn is never used.
    arrival->user = user_in(tokens.id, fetch_keys(file_, endpoints), file_, proofs.nonce, now,
                            [&] { return fetch_user_info(file_, endpoints, tokens); });
  };
  with_provider(work, [arrival, done = std::move(done)](const std::string& error) {
    arrival->error = error;
    done(*arrival);
  });
}

void SignOn::with_provider(std::function<void(const Endpoints&)> work,
                           std::function<void(const std::string&)> done) {
  if (waiting_ == kMaxWaiting) return done("too many sign-ins wait for the provider; try again");
  ++waiting_;
  struct Job {
    std::shared_ptr<const Endpoints> endpoints;
    std::string error;
  };
  const bool is_known = endpoints_ && env_.now() - discovered_at_ < kDiscoveryLife;
  const auto job = std::make_shared<Job>(Job{is_known ? endpoints_ : nullptr});
  const auto run = [this, job, work = std::move(work)] {
    try {
      if (!job->endpoints) job->endpoints = std::make_shared<Endpoints>(discover(file_));
      work(*job->endpoints);
    } catch (const Error& error) {
      job->error = error.what();
    }
  };
  lanes_[turn_++ % lanes_.size()]->post(run, [this, job, is_known, done = std::move(done)] {
    --waiting_;
    if (!is_known && job->endpoints) {
      endpoints_ = job->endpoints;
      discovered_at_ = env_.now();
    }
    done(job->error);
  });
}

}  // namespace comove::users
