#include "catalog/list_edit.hpp"

#include <xxhash.h>
#include <zstd.h>

#include <algorithm>
#include <memory>

#include "base/error.hpp"
#include "catalog/list_view.hpp"

namespace comove::lists {
namespace {

/// Never 0, which stands for none.
std::uint32_t check_of(std::string_view packed) {
  return std::max(static_cast<std::uint32_t>(XXH3_64bits(packed.data(), packed.size())), 1U);
}

/// One zstd frame, with the base as its dictionary.
std::string make_edit(std::string_view base, std::string_view packed) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx};
  std::string edit(ZSTD_compressBound(packed.size()), '\0');
  const std::size_t size =
      ZSTD_compress_usingDict(context.get(), edit.data(), edit.size(), packed.data(), packed.size(),
                              base.data(), base.size(), 1);
  invariant(ZSTD_isError(size) == 0, "zstd compresses within its own bound");
  edit.resize(size);
  return edit;
}

bool apply_edit(std::string_view base, std::string_view edit, std::string& packed) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context{ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx};
  const auto size = ZSTD_getFrameContentSize(edit.data(), edit.size());
  if (size > kMaxPackedBytes) return false;
  packed.resize(size);
  return ZSTD_decompress_usingDict(context.get(), packed.data(), size, edit.data(), edit.size(),
                                   base.data(), base.size()) == size;
}

}  // namespace

std::int64_t start_of_run(std::string_view view, std::int64_t version) {
  if (version < kRunSeconds) return 0;
  const auto phase = static_cast<std::int64_t>(stable_hash(view) % kRunSeconds);
  return version - (version - phase) % kRunSeconds;
}

bool may_be_edit(const wire::ListResult& result) {
  return result.follows() > 0 && result.follows() >= start_of_run(result.view(), result.version());
}

void EditBase::edit(wire::ListResult& draft) {
  draft.set_check(check_of(draft.packed()));
  if (draft.follows() == version_ && draft.definition() == definition_ && check_ != 0 &&
      may_be_edit(draft) && draft.packed().size() <= kMaxPackedBytes) {
    draft.set_edit(make_edit(packed_, draft.packed()));
    draft.set_base_check(check_);
  }
  keep(draft);
}

bool EditBase::expand(wire::ListResult& stored) {
  if (stored.edit().empty()) {
    if (stored.packed().empty()) return false;
  } else if (stored.follows() == version_ &&
             apply_edit(packed_, stored.edit(), *stored.mutable_packed()) &&
             check_of(stored.packed()) == stored.check()) {
    stored.clear_edit();
  } else {
    stored.clear_packed();
    return false;
  }
  keep(stored);
  return true;
}

void EditBase::keep(const wire::ListResult& whole) {
  version_ = whole.version();
  definition_ = whole.definition();
  check_ = whole.check();
  packed_ = whole.packed();
}

}  // namespace comove::lists
