#pragma once

#include <boost/json/object.hpp>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/cluster.hpp"
#include "system/system_env.hpp"

namespace comove::screen {
class Transport;
}

namespace comove::cli {

/// Requests to the publishers' HTTP API, one at a time, with the cluster file's view token.
class Publishers {
 public:
  /// It must be safe to repeat.
  struct Request {
    std::string method = "GET";
    /// Not escaped.
    std::string path;
    std::map<std::string, std::string> query;
    std::map<std::string, std::string> headers;
    std::string body;
    /// Each goes into the query as a `symbol`, or as a `book`.
    std::vector<std::string> symbols;
    std::vector<std::string> books;
  };

  struct Answer {
    /// 0 if none came.
    unsigned status = 0;
    boost::json::object body;
    /// Why it is no success.
    std::string reason;
    /// Another publisher, or this one a little later, may do better.
    bool may_pass = true;
    /// The body, if that is no JSON.
    std::string text;
    bool is_too_long = false;

    bool is_ok() const { return status >= 200 && status < 300; }
    /// Throws Error unless is_ok().
    const boost::json::object& value() const;
  };

  /// `cluster` outlives this.
  explicit Publishers(const Cluster& cluster);

  const Cluster& cluster() const { return cluster_; }

  /// Tries the publishers in turn, while they are silent or busy, for up to 20 s.
  Answer ask(const Request& request);
  /// Asks only the one that was asked last.
  Answer ask_once(const Request& request);

 private:
  const Cluster& cluster_;
  SystemEnv env_;
  std::vector<Address> addresses_;
  std::size_t current_ = 0;
  std::shared_ptr<screen::Transport> connection_;
  Instant asked_at_;
};

}  // namespace comove::cli
