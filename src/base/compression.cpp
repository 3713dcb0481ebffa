#include "base/compression.h"

#include <fmt/core.h>
#include <zstd.h>

#include <memory>
#include <stdexcept>

namespace simclock {
namespace {

constexpr const char* kWhat = "compressed data";

std::string compress_with(std::string_view earlier, std::string_view plain, int level) {
  // Making a context takes as long as a small message does.
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, level);
  ZSTD_CCtx_refPrefix(context.get(), earlier.data(), earlier.size());
  std::string compressed(ZSTD_compressBound(plain.size()), '\0');
  compressed.resize(checked_zstd(
      ZSTD_compress2(context.get(), compressed.data(), compressed.size(), plain.data(), plain.size()), kWhat));
  return compressed;
}

}  // namespace

size_t checked_zstd(size_t result, const char* what) {
  if (ZSTD_isError(result) != 0) {
    throw std::runtime_error(fmt::format("{} is damaged: {}", what, ZSTD_getErrorName(result)));
  }
  return result;
}

std::string compress(std::string_view plain, int level) { return compress_with({}, plain, level); }

std::string compress_after(std::string_view earlier, std::string_view plain) {
  // The faster levels miss most short matches in a dictionary.
  constexpr int kLevel = 5;
  return compress_with(earlier, plain, kLevel);
}

std::string decompress(std::string_view compressed, size_t limit, std::string_view earlier) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const size_t size = checked_zstd(ZSTD_getFrameContentSize(compressed.data(), compressed.size()), kWhat);
  if (size > limit) {
    throw std::runtime_error("compressed data is too long");
  }
  std::string plain(size, '\0');
  ZSTD_DCtx_reset(context.get(), ZSTD_reset_session_only);
  ZSTD_DCtx_refPrefix(context.get(), earlier.data(), earlier.size());
  checked_zstd(ZSTD_decompressDCtx(context.get(), plain.data(), size, compressed.data(), compressed.size()), kWhat);
  return plain;
}

}  // namespace simclock
