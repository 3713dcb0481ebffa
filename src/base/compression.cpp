#include "base/compression.h"

#include <fmt/core.h>
#include <zstd.h>

#include <memory>
#include <stdexcept>

namespace simclock {
namespace {

constexpr const char* kWhat = "compressed data";

}  // namespace

size_t checked_zstd(size_t result, const char* what) {
  if (ZSTD_isError(result) != 0) {
    throw std::runtime_error(fmt::format("{} is damaged: {}", what, ZSTD_getErrorName(result)));
  }
  return result;
}

std::string compress(std::string_view plain, int level) {
  // Making a context takes as long as a small message does.
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::string compressed(ZSTD_compressBound(plain.size()), '\0');
  compressed.resize(checked_zstd(
      ZSTD_compressCCtx(context.get(), compressed.data(), compressed.size(), plain.data(), plain.size(), level),
      kWhat));
  return compressed;
}

std::string decompress(std::string_view compressed, size_t limit) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const size_t size = checked_zstd(ZSTD_getFrameContentSize(compressed.data(), compressed.size()), kWhat);
  if (size > limit) {
    throw std::runtime_error("compressed data is too long");
  }
  std::string plain(size, '\0');
  checked_zstd(ZSTD_decompressDCtx(context.get(), plain.data(), size, compressed.data(), compressed.size()), kWhat);
  return plain;
}

}  // namespace simclock
