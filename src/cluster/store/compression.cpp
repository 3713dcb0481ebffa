#include "cluster/store/compression.h"

#include <zstd.h>

#include <stdexcept>

namespace simclock::cluster {
namespace {

size_t checked(size_t result) {
  if (ZSTD_isError(result) != 0) {
    throw std::runtime_error(std::string("compressed data is damaged: ") + ZSTD_getErrorName(result));
  }
  return result;
}

}  // namespace

std::string compress(std::string_view plain) {
  std::string compressed(ZSTD_compressBound(plain.size()), '\0');
  compressed.resize(checked(ZSTD_compress(compressed.data(), compressed.size(), plain.data(), plain.size(), 1)));
  return compressed;
}

std::string decompress(std::string_view compressed) {
  std::string plain(checked(ZSTD_getFrameContentSize(compressed.data(), compressed.size())), '\0');
  checked(ZSTD_decompress(plain.data(), plain.size(), compressed.data(), compressed.size()));
  return plain;
}

}  // namespace simclock::cluster
