#pragma once

#include <boost/json/array.hpp>
#include <optional>
#include <string>

#include "cli/publishers.hpp"
#include "screen/message.hpp"

namespace comove::cli {

/// Marks of some of the results that were passed on, by which to tell if a restore has voided any.
/// They are ever fewer with age. Each is [version, digest, when the log took it]. So a result that
/// is made again has another mark, and one that stands vouches for all before it.
class ResultTrail {
 public:
  struct Verdict {
    /// False if no publisher can say for now.
    bool is_known = true;
    /// The results after this version may be void.
    std::optional<Version> void_after;
  };

  ResultTrail() = default;
  /// Throws unless these are marks.
  ResultTrail(boost::json::array marks, std::string log);

  void add(const screen::Message& result);
  void drop_after(Version version);

  /// Compares the marks with history, from the newest back to one that stands, unless they have
  /// stood in this `log` before. That is as /v1/range has just given it, or empty.
  Verdict check(Publishers& publishers, const std::string& view, const std::string& log);

  /// The version of the last result, or 0.
  Version newest() const;
  const boost::json::array& marks() const { return marks_; }
  /// The one in which they last stood, if that is known.
  const std::string& log() const { return log_; }

 private:
  boost::json::array marks_;
  std::string log_;
};

}  // namespace comove::cli
