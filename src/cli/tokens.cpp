#include <absl/time/time.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <boost/json/serialize.hpp>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/error.hpp"
#include "catalog/active_format.hpp"
#include "cli/catalog_session.hpp"
#include "cli/commands.hpp"
#include "cli/reinstate.hpp"
#include "cli/revocation.hpp"
#include "cluster/cluster_file.hpp"
#include "users/entries.hpp"
#include "users/held_access.hpp"
#include "wire/settings.hpp"

namespace comove::cli {
namespace {

constexpr double kUsualDays = 90;
constexpr double kMaxDays = 3660;
/// A token's ticket has to fit a cookie.
constexpr std::size_t kMaxGrantBytes = 2048;

struct Options {
  std::string cluster;
  std::string name;
  std::vector<std::string> rights{"read"};
  std::vector<std::string> lines;
  std::vector<std::string> teams;
  std::optional<std::string> user;
  double days = kUsualDays;
  bool all_sessions = false;
  Reinstatement reinstatement;

  /// "user:NAME", which --user may also be given as, or empty without --user.
  std::string full_user() const {
    constexpr std::string_view kMark = "user:";
    if (!user) return {};
    return users::user_named("--user", user->substr(user->starts_with(kMark) ? kMark.size() : 0));
  }
};

std::string describe(const users::Caller& holder) {
  std::vector<std::string_view> rights;
  for (const users::Right right : holder.rights) rights.push_back(to_string(right));
  std::string text = fmt::format(
      "{}: acts as {} until {}; rights {}", holder.token, holder.name,
      absl::FormatTime("%FT%TZ", absl::FromUnixNanos(count(holder.until)), absl::UTCTimeZone()),
      fmt::join(rights, ","));
  if (!holder.lines.empty()) text += fmt::format("; lines {}", fmt::join(holder.lines, ","));
  if (!holder.teams.empty()) text += fmt::format("; teams {}", fmt::join(holder.teams, ","));
  return text;
}

users::Caller holder_of(const Options& options, UnixNanos now) {
  if (!wire::is_name(options.name)) {
    throw Error("a token's name is 1 to 64 letters, digits, dots, dashes or underscores");
  }
  if (const bool fits = options.days > 0 && options.days <= kMaxDays; !fits) {
    throw Error("--days must be more than 0, and at most {}", kMaxDays);
  }
  for (const std::string& team : options.teams) users::require_name("a team's name", team);
  for (const std::string& line : options.lines) users::require_name("a line's name", line);
  users::Caller holder{.name = options.user ? options.full_user() : "token:" + options.name,
                       .teams = options.teams,
                       .lines = options.lines,
                       .token = options.name,
                       .since = now,
                       .until = now + std::chrono::round<Duration>(options.days * 24h)};
  for (const std::string& right : options.rights) holder.rights.insert(users::parse_right(right));
  if (holder.rights == users::Rights{users::Right::kCreate}) {
    throw Error("the right create allows nothing without read; give --rights read,create");
  }
  if (!holder.lines.empty() && !holder.rights.contains(users::Right::kFeed)) {
    throw Error("--lines limits the right feed; add --rights feed");
  }
  if (users::grant_of(holder).size() > kMaxGrantBytes) {
    throw Error("that is too many teams and lines for one token; make several");
  }
  return holder;
}

void create(const Options& options, CatalogSession& session, UnixNanos /*earliest*/) {
  const UnixNanos now = session.await_time();
  const users::Caller holder = holder_of(options, now);
  if (std::ranges::count(users::held_tokens(session.copy(), now), holder.token,
                         &users::Caller::token) > 0) {
    throw Error("a restore has held a token {}; reinstate it, or revoke it", holder.token);
  }
  wire::CatalogChange change;
  const std::string secret = users::add_token(change, holder, session.copy());
  session.change(change, "created token " + describe(holder));
  fmt::print("{}\n", secret);
}

void list(const Options& /*options*/, CatalogSession& session, UnixNanos now) {
  for (const users::Caller& holder : users::named_tokens(session.copy(), now)) {
    fmt::print("{}\n", describe(holder));
  }
  fmt::print("{}", describe_held(session.copy(), now));
}

void give_back(const Options& options, CatalogSession& session, UnixNanos now) {
  reinstate(options.reinstatement, session, now);
}

/// A misspelt name would leave its user signed in.
void require_known(const std::string& user, CatalogSession& session) {
  const std::string field = R"("who":)" + boost::json::serialize(boost::json::string_view(user));
  const auto names_user = [&](const std::string& line) { return line.find(field) < line.size(); };
  if (std::ranges::any_of(session.read_trail(), names_user)) return;
  throw Error(
      "any sessions of {} have ended, but that name has no token and is not in the audit trail; "
      "check its spelling with `comove audit`",
      user);
}

bool was_revoked(const std::string& token, CatalogSession& session) {
  return std::ranges::any_of(session.read_trail(), [&](const std::string& line) {
    const std::size_t at = line.find("\"revoked token ");
    return line.find(" token " + token + ",", at) < line.size() ||
           line.find(" token " + token + "\"", at) < line.size();
  });
}

void revoke(const Options& options, CatalogSession& session, UnixNanos now) {
  wire::CatalogChange change;
  std::vector<std::string> ended;
  const std::string user = options.full_user();
  std::vector<users::Caller> holders = users::named_tokens(session.copy(), now);
  for (const users::Caller& held : users::held_tokens(session.copy(), now)) holders.push_back(held);
  // A session that this change ends.
  users::Caller probe{.name = user.empty() ? "token:" + options.name : user,
                      .rights = {users::Right::kRead},
                      .session = "revoke"};
  for (const users::Caller& holder : holders) {
    if (holder.token != options.name && holder.name != user) continue;
    if (user.empty()) probe.token = holder.token;
    if (user.empty()) probe.token_key = holder.token_key;
    users::revoke_token(change, holder);
    ended.push_back("token " + holder.token);
  }
  const bool had_tokens = !ended.empty();
  if (!user.empty() || options.all_sessions) {
    users::end_sessions(change, user, session.latest());
    ended.push_back(user.empty() ? "every session" : "every session of " + user);
  } else if (!had_tokens && was_revoked(options.name, session)) {
    // A node that has heard of this later ending has heard of the revocation too.
    users::end_sessions(change, probe.name, session.latest());
    ended.push_back("token " + options.name);
  }
  if (ended.empty()) throw Error("there is no token {}; `comove tokens` lists them", options.name);
  users::date_session(probe, session.copy());
  probe.until = session.latest() + 1h;
  session.change(change, fmt::format("revoked {}", fmt::join(ended, ", ")));
  if (const auto nodes = find_unaware_nodes(session.env(), session.cluster(), probe, now);
      !nodes.empty()) {
    throw Error(
        "the log has the end of {}, but {} may not have heard of it, and so may still honour it; "
        "that lasts until they reach the main log again, or are stopped; repeat this command to "
        "ask them again",
        fmt::join(ended, ", "), fmt::join(nodes, ", "));
  }
  if (!user.empty() && !had_tokens) require_known(user, session);
  fmt::print("Revoked {}.\n", fmt::join(ended, ", "));
}

void run(const Options& options, const auto& work) {
  const Cluster cluster = load_cluster(options.cluster);
  if (!cluster.credentials.secured()) {
    throw Error(
        "this cluster is open to everyone on its machine; `comove plan --secure` makes one "
        "that has users");
  }
  SystemEnv env(cluster.credentials);
  std::vector<std::string> prefixes = held_prefixes();
  prefixes.push_back(users::kEndedPrefix);
  prefixes.emplace_back(kFormatKey);
  CatalogSession session(env, cluster, std::move(prefixes));
  work(options, session, session.now());
}

}  // namespace

void add_tokens(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *app.add_subcommand("tokens", "List, create, revoke or reinstate named tokens");
  command.fallthrough()->require_subcommand(0, 1);
  command.add_option("--cluster", options->cluster, "The cluster file")->required();
  command.callback([options, &command] {
    if (command.got_subcommand("reinstate")) return run(*options, give_back);
    const bool creates = command.got_subcommand("create");
    run(*options, creates ? create : command.got_subcommand("revoke") ? revoke : list);
  });

  CLI::App& creating = *command.add_subcommand("create", "Print a new token, which is not stored");
  creating.add_option("name", options->name, "What the token is called")->required();
  const auto add_list = [&](const char* flag, std::vector<std::string>& words, const char* help) {
    return creating.add_option(flag, words, help)->delimiter(',')->allow_extra_args(false);
  };
  add_list("--rights", options->rights,
           "Of read, create, read_all_books, export, feed, operate, manage_all_views")
      ->capture_default_str();
  add_list("--lines", options->lines, "The only lines that it may feed");
  add_list("--teams", options->teams, "The teams that it is in");
  creating.add_option("--user", options->user, "The user whose views it has as its own");
  creating.add_option("--days", options->days, "How long it lasts")->capture_default_str();

  CLI::App& revoking = *command.add_subcommand("revoke", "End a token or sessions, everywhere");
  auto& which = *revoking.add_option_group("What to end");
  which.add_option("name", options->name, "A named token");
  which.add_option("--user", options->user, "All of this user's sessions and tokens");
  which.add_flag("--all-sessions", options->all_sessions, "Sign everyone out");
  which.require_option(1);

  CLI::App& reinstating = *command.add_subcommand(
      "reinstate", "Let tokens, shares or destinations that a restore has held work again");
  auto& held = *reinstating.add_option_group("What is to work again");
  held.add_option("names", options->reinstatement.tokens, "Named tokens");
  held.add_option("--view", options->reinstatement.views, "The shares of this view, by its id")
      ->allow_extra_args(false);
  held.add_option("--book", options->reinstatement.books, "The shares of this book, by its id")
      ->allow_extra_args(false);
  held.add_option("--destination", options->reinstatement.destinations, "This destination")
      ->allow_extra_args(false);
  held.add_flag("--all", options->reinstatement.all, "All that is held");
  held.require_option(1, 0);
}

}  // namespace comove::cli
