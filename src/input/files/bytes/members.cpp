#include "files/bytes/members.hpp"

#include <algorithm>
#include <set>

#include "base/error.hpp"

namespace comove {
namespace {

namespace fs = std::filesystem;

/// Delta, Hudi and Iceberg keep files whose rows have been removed, and only their logs say which.
void refuse_managed_table(const fs::path& path) {
  const std::string name = path.filename();
  const bool is_iceberg =
      (name.ends_with(".metadata.json") || name.ends_with(".metadata.json.gz")) &&
      path.parent_path().filename() == "metadata";
  if (name != "_delta_log" && name != ".hoodie" && !is_iceberg) return;
  throw Error(
      "{}: belongs to a table whose files may hold removed rows; export it as plain Parquet",
      path.string());
}

void refuse_managed_table_above(const fs::path& top) {
  std::error_code unreadable;
  for (fs::path folder = fs::canonical(top); folder.has_relative_path();) {
    folder = folder.parent_path();
    for (const char* log : {"_delta_log", ".hoodie"}) {
      if (fs::exists(folder / log, unreadable)) refuse_managed_table(folder / log);
    }
    for (const auto& file : fs::directory_iterator{folder / "metadata", unreadable}) {
      // Iceberg numbers them, as v1 or 00001.
      const std::string name = file.path().filename();
      if (name.find_first_of("0123456789") == (name[0] == 'v' ? 1U : 0U)) {
        refuse_managed_table(file.path());
      }
    }
  }
}

/// As in a store of contents, where only links say what a file holds.
bool is_named_by_hash(const fs::path& path) {
  constexpr std::size_t kLeastDigits = 16;
  const std::string stem = path.stem();
  return stem.find_first_not_of("0123456789abcdef") == std::string::npos &&
         stem.find_first_of("abcdef") != std::string::npos &&
         stem.find_first_of("0123456789") != std::string::npos &&
         (!path.has_extension() || stem.size() >= kLeastDigits);
}

}  // namespace

std::string_view why_left_out(std::string_view holder, const fs::path& member) {
  fs::path path = holder;
  for (const fs::path& part : member.relative_path()) {
    refuse_managed_table(path /= part);
    if (part.native().starts_with('.') && part != "." && part != "..") return "is hidden";
    if (part == "_temporary") return "holds what a job has not finished";
  }
  return {};
}

std::vector<fs::path> files_below(const fs::path& top, const LeftOut& left_out) {
  refuse_managed_table_above(top);
  std::vector<fs::path> files;
  std::set<fs::path> entered;
  // Linked folders come last, so that a folder which is also there by itself keeps its own name.
  std::set<std::pair<bool, fs::path>> folders{{false, top}};
  while (!folders.empty()) {
    const auto [is_linked, folder] = folders.extract(folders.begin()).value();
    if (!entered.insert(fs::canonical(folder)).second) {
      left_out(folder.string() + ": leads to a folder that is read already");
      continue;
    }
    for (const fs::path& path : std::set<fs::path>(fs::directory_iterator{folder}, {})) {
      std::error_code failure;
      const fs::file_status target = fs::status(path, failure);
      if (const auto why = why_left_out(folder.native(), path.filename()); !why.empty()) {
        left_out(fmt::format("{}: {}", path.string(), why));
      } else if (fs::is_directory(target)) {
        folders.emplace(is_linked || fs::is_symlink(path), path);
      } else if (fs::is_regular_file(target)) {
        files.push_back(path);
      } else {
        left_out(path.string() + ": " + (failure ? failure.message() : "is not a regular file"));
      }
    }
  }
  std::set<fs::path> own;
  std::set<fs::path> linked;
  for (const fs::path& file : files)
    (fs::is_symlink(file) ? linked : own).insert(fs::canonical(file));
  std::erase_if(files, [&](const fs::path& file) {
    const fs::path target = fs::canonical(file);
    const bool is_alias = own.contains(target) && linked.contains(target) &&
                          fs::is_symlink(file) != is_named_by_hash(target);
    if (is_alias) left_out(file.string() + ": leads to a file that is read already");
    return is_alias;
  });
  std::ranges::sort(files);
  return files;
}

}  // namespace comove
