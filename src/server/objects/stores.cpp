#include "objects/stores.hpp"

#include <algorithm>
#include <boost/url/parse.hpp>
#include <filesystem>

#include "base/error.hpp"
#include "cluster/cluster.hpp"
#include "objects/bucket.hpp"
#include "objects/folder_store.hpp"
#include "objects/keys.hpp"
#include "objects/watched_store.hpp"

namespace comove::objects {
namespace {

namespace fs = std::filesystem;

bool is_url(const std::string& place) { return place.find("://") != std::string::npos; }

/// A bucket's requests end by themselves once nothing moves, and a folder's calls may never.
std::shared_ptr<ObjectStore> open_watched(const std::string& place, const std::string& region,
                                          Duration for_errors, Duration for_a_folder) {
  return is_url(place) ? watch_store(open_bucket(place, region, for_errors), place, {})
                       : watch_store(open_folder_store(place), place, {.call = for_a_folder});
}

}  // namespace

std::string normal_place(const std::string& place) {
  const auto trimmed = [](const std::string& text) {
    return text.substr(0, std::max<std::size_t>(text.find_last_not_of('/') + 1, 1));
  };
  if (!is_url(place)) return trimmed(fs::absolute(place).lexically_normal());
  const auto url = boost::urls::parse_absolute_uri(place);
  const auto is_plain = [](unsigned char c) {
    return std::isalnum(c) != 0 || c == '/' || c == '.' || c == '-' || c == '_';
  };
  if (!url || url->has_userinfo() || url->has_query() ||
      !std::ranges::all_of(std::string(url->encoded_path()), is_plain) ||
      (url->scheme() != "https" &&
       (url->scheme() != "http" || !is_loopback(url->host_address())))) {
    throw Error(
        "name a bucket as https://HOST/BUCKET/PREFIX, with letters, digits, dots, dashes and "
        "underscores; http is only for this machine");
  }
  return trimmed(place);
}

std::string default_region() {
  for (const char* name : {"AWS_REGION", "AWS_DEFAULT_REGION"}) {
    if (std::string region = variable(name); !region.empty()) return region;
  }
  return "us-east-1";
}

std::shared_ptr<ObjectStore> open_store(const std::string& place, const std::string& region) {
  return open_watched(place, region, 2s, 20s);
}

std::shared_ptr<ObjectStore> open_store_for_command(const std::string& place,
                                                    const std::string& region) {
  return open_watched(place, region, 1min, 1min);
}

}  // namespace comove::objects
