#include "base/packed_streams.h"

#include <bzlib.h>
#include <lzma.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/scratch_bytes.h"

namespace simclock {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kZipEntry = "PK\3\4";

// An error only ends a stream early.
struct Unpacked {
  size_t read = 0;
  size_t written = 0;
};

// Three of the libraries name a stream's fields alike.
template <class Stream, class Run>
Unpacked unpack_with(std::string_view input, std::span<char> output, Run run) {
  Stream stream{};
  stream.next_in = reinterpret_cast<decltype(stream.next_in)>(const_cast<char*>(input.data()));
  stream.avail_in = input.size();
  stream.next_out = reinterpret_cast<decltype(stream.next_out)>(output.data());
  stream.avail_out = output.size();
  run(&stream);
  return {input.size() - stream.avail_in, output.size() - stream.avail_out};
}

Unpacked unpack_deflate(std::string_view input, std::span<char> output, int window_bits) {
  return unpack_with<z_stream>(input, output, [&](z_stream* stream) {
    if (inflateInit2(stream, window_bits) == Z_OK) {
      inflate(stream, Z_FINISH);
      inflateEnd(stream);
    }
  });
}

Unpacked unpack_gzip_or_zlib(std::string_view input, std::span<char> output) {
  constexpr int kEitherHeader = 32;
  return unpack_deflate(input, output, MAX_WBITS + kEitherHeader);
}

Unpacked unpack_zip_entry(std::string_view input, std::span<char> output) {
  // It ends with the lengths of two fields that follow it.
  constexpr size_t kHeaderBytes = 30;
  if (input.size() < kHeaderBytes) {
    return {};
  }
  const auto* end = as_view(input).data() + kHeaderBytes;
  input.remove_prefix(std::min(input.size(), kHeaderBytes + load<uint16_t>(end - 4) + load<uint16_t>(end - 2)));
  return unpack_deflate(input, output, -MAX_WBITS);
}

Unpacked unpack_xz(std::string_view input, std::span<char> output) {
  constexpr uint64_t kMostMemory = 128 << 20;
  return unpack_with<lzma_stream>(input, output, [](lzma_stream* stream) {
    if (lzma_stream_decoder(stream, kMostMemory, 0) == LZMA_OK) {
      std::ignore = lzma_code(stream, LZMA_FINISH);
    }
    lzma_end(stream);
  });
}

Unpacked unpack_bzip2(std::string_view input, std::span<char> output) {
  return unpack_with<bz_stream>(input, output, [](bz_stream* stream) {
    if (BZ2_bzDecompressInit(stream, 0, 0) == BZ_OK) {
      BZ2_bzDecompress(stream);
      BZ2_bzDecompressEnd(stream);
    }
  });
}

Unpacked unpack_zstd(std::string_view input, std::span<char> output) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_inBuffer from{input.data(), input.size(), 0};
  ZSTD_outBuffer to{output.data(), output.size(), 0};
  ZSTD_decompressStream(context.get(), &to, &from);
  return {from.pos, to.pos};
}

using Unpacker = Unpacked (*)(std::string_view, std::span<char>);

// Null unless a stream begins here.
Unpacker unpacker_of(std::string_view bytes) {
  const bool is_zlib =
      bytes.size() > 1 && bytes[0] == 'x' && "\x01\x5e\x9c\xda"sv.find(bytes[1]) != std::string_view::npos;
  return is_zlib || bytes.starts_with("\x1f\x8b\x08") ? unpack_gzip_or_zlib
         : bytes.starts_with(kZipEntry)               ? unpack_zip_entry
         : bytes.starts_with("\x28\xb5\x2f\xfd")      ? unpack_zstd
         : bytes.starts_with("\3757zXZ")              ? unpack_xz
         : bytes.starts_with("BZh")                   ? unpack_bzip2
                                                      : nullptr;
}

// Streams are known by their first bytes, so an archive's own structure need not be read. Each takes its bytes from
// `room` for good, which bounds the work.
bool search(std::string_view file, std::span<char>& room, int depth,
            const std::function<bool(std::string_view)>& test) {
  constexpr int kMostDepth = 3;
  constexpr size_t kCostOfATry = 256;
  while (!file.empty() && !room.empty()) {
    const Unpacker unpack = unpacker_of(file);
    const Unpacked done = unpack != nullptr ? unpack(file, room) : Unpacked{};
    // What only looked like a stream may have been read into a real one.
    file.remove_prefix(done.read > kCostOfATry ? done.read : 1);
    if (unpack != nullptr) {
      const std::string_view stream(room.data(), done.written);
      room = room.subspan(std::min(room.size(), done.written + kCostOfATry));
      if (test(stream) || (depth < kMostDepth && is_packed(stream) && search(stream, room, depth + 1, test))) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

bool is_packed(std::string_view start) {
  constexpr size_t kTarMarkAt = 257;
  return unpacker_of(start) != nullptr || start.starts_with("PACK") ||
         start.substr(std::min(start.size(), kTarMarkAt)).starts_with("ustar");
}

bool is_in_packed_stream(std::string_view file, size_t most_bytes, const std::function<bool(std::string_view)>& test) {
  if (!is_packed(file)) {
    return false;
  }
  const ScratchBytes buffer(most_bytes);
  std::span room = buffer.span();
  return search(file, room, 1, test);
}

}  // namespace simclock
