#include "objects/stores.hpp"

#include <algorithm>
#include <boost/url/parse.hpp>
#include <filesystem>
#include <fstream>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "cluster/cluster.hpp"
#include "cluster/small_file.hpp"
#include "objects/bucket.hpp"

namespace comove::objects {
namespace {

namespace fs = std::filesystem;

class FolderStore final : public ObjectStore {
 public:
  explicit FolderStore(fs::path folder) : folder_(std::move(folder)) {}

  void put(const std::string& name, std::string_view content) override {
    write_small_file(path_of(name), content, Readers::kOwner);
  }

  std::optional<std::string> get(const std::string& name, std::uint64_t offset,
                                 std::uint64_t bytes) override {
    const fs::path path = path_of(name);
    std::error_code error;
    const std::uint64_t size = fs::file_size(path, error);
    if (error == std::errc::no_such_file_or_directory) return {};
    if (error) throw Error("cannot read {}: {}", path.string(), error.message());
    std::string content(std::min(bytes, size - std::min(size, offset)), '\0');
    std::ifstream file(path, std::ios::binary);
    if (!file.seekg(static_cast<std::streamoff>(offset))
             .read(content.data(), std::ssize(content))) {
      throw Error("cannot read {}: {}", path.string(), std::generic_category().message(errno));
    }
    return content;
  }

  void remove(const std::string& name) override {
    std::error_code error;
    fs::remove(path_of(name), error);
    if (error) throw Error("cannot remove {}: {}", (folder_ / name).string(), error.message());
  }

 private:
  /// The folder is never made here, as it may be missing only because it is not mounted.
  fs::path path_of(const std::string& name) const {
    if (std::error_code ignored; !fs::is_directory(folder_, ignored)) {
      throw Error("there is no folder {}: make it, or mount it", folder_.string());
    }
    return folder_ / name;
  }

  fs::path folder_;
};

bool is_url(const std::string& place) { return place.find("://") != std::string::npos; }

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

std::shared_ptr<ObjectStore> open_store(const std::string& place, const std::string& region) {
  return is_url(place) ? open_bucket(place, region) : std::make_shared<FolderStore>(place);
}

}  // namespace comove::objects
