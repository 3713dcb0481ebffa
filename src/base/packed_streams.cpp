#include "base/packed_streams.h"

#include <bzlib.h>
#include <lzma.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>
#include <memory>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/on_exit.h"
#include "base/scratch_bytes.h"

namespace simclock {
namespace {

using namespace std::string_view_literals;

constexpr std::string_view kZipEntry = "PK\3\4";

// Takes the next part of a stream, and returns whether it wants more.
using Sink = std::function<bool(std::string_view)>;

constexpr size_t kPartBytes = 16 << 10;

// Each unpacker returns how much it has read. An error only ends its stream early.
// Three of the libraries name a stream's fields alike. `step` returns whether the stream goes on.
template <class Stream, class Step>
size_t pour(Stream& stream, std::string_view input, const Sink& sink, Step step) {
  const ScratchBytes part(kPartBytes);
  size_t read = 0;
  for (bool goes_on = true; goes_on;) {
    const size_t offered = std::min(input.size() - read, kPartBytes);
    stream.next_in = reinterpret_cast<decltype(stream.next_in)>(const_cast<char*>(input.data() + read));
    stream.avail_in = offered;
    stream.next_out = reinterpret_cast<decltype(stream.next_out)>(part.span().data());
    stream.avail_out = kPartBytes;
    goes_on = step(&stream) && (stream.avail_in < offered || stream.avail_out < kPartBytes);
    read += offered - stream.avail_in;
    goes_on &= sink({part.span().data(), kPartBytes - stream.avail_out});
  }
  return read;
}

size_t unpack_deflate(std::string_view input, const Sink& sink, int window_bits) {
  z_stream stream{};
  const OnExit end([&] { inflateEnd(&stream); });
  const auto step = [](z_stream* its) { return inflate(its, Z_NO_FLUSH) == Z_OK; };
  return inflateInit2(&stream, window_bits) == Z_OK ? pour(stream, input, sink, step) : 0;
}

size_t unpack_gzip_or_zlib(std::string_view input, const Sink& sink) {
  constexpr int kEitherHeader = 32;
  return unpack_deflate(input, sink, MAX_WBITS + kEitherHeader);
}

size_t unpack_zip_entry(std::string_view input, const Sink& sink) {
  // It ends with the lengths of two fields that follow it.
  constexpr size_t kHeaderBytes = 30;
  if (input.size() < kHeaderBytes) {
    return 0;
  }
  const auto* end = as_view(input).data() + kHeaderBytes;
  input.remove_prefix(std::min(input.size(), kHeaderBytes + load<uint16_t>(end - 4) + load<uint16_t>(end - 2)));
  return unpack_deflate(input, sink, -MAX_WBITS);
}

size_t unpack_xz(std::string_view input, const Sink& sink) {
  constexpr uint64_t kMostMemory = 128 << 20;
  lzma_stream stream{};
  const OnExit end([&] { lzma_end(&stream); });
  const auto step = [](lzma_stream* its) { return lzma_code(its, LZMA_RUN) == LZMA_OK; };
  return lzma_stream_decoder(&stream, kMostMemory, 0) == LZMA_OK ? pour(stream, input, sink, step) : 0;
}

size_t unpack_bzip2(std::string_view input, const Sink& sink) {
  bz_stream stream{};
  const OnExit end([&] { BZ2_bzDecompressEnd(&stream); });
  const auto step = [](bz_stream* its) { return BZ2_bzDecompress(its) == BZ_OK; };
  return BZ2_bzDecompressInit(&stream, 0, 0) == BZ_OK ? pour(stream, input, sink, step) : 0;
}

size_t unpack_zstd(std::string_view input, const Sink& sink) {
  const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const ScratchBytes part(kPartBytes);
  ZSTD_inBuffer from{input.data(), input.size(), 0};
  for (bool goes_on = true; goes_on;) {
    ZSTD_outBuffer to{part.span().data(), kPartBytes, 0};
    const size_t left = ZSTD_decompressStream(context.get(), &to, &from);
    goes_on = sink({part.span().data(), to.pos}) && left != 0 && ZSTD_isError(left) == 0 && to.pos > 0;
  }
  return from.pos;
}

using Unpacker = size_t (*)(std::string_view, const Sink&);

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

constexpr size_t kCostOfATry = 256;

// Each stream takes its bytes from `room` for good, which bounds the work.
bool search(std::string_view file, std::span<char>& room, int depth,
            const std::function<bool(std::string_view)>& test) {
  constexpr int kMostDepth = 3;
  size_t written = 0;
  bool is_found = false;
  const auto keep = [&](std::string_view part) {
    written += part.copy(room.data() + written, room.size() - written);
    return written < room.size();
  };
  const auto look = [&] {
    const std::string_view stream(room.data(), written);
    room = room.subspan(std::min(room.size(), std::exchange(written, 0) + kCostOfATry));
    is_found = test(stream) || (depth < kMostDepth && is_packed(stream) && search(stream, room, depth + 1, test));
    return is_found || room.empty();
  };
  // By reference, since a copy would come from a guest's arena.
  for_each_packed_stream(file, std::cref(keep), std::cref(look));
  return is_found;
}

}  // namespace

// Streams are known by their first bytes, so an archive's own structure need not be read.
void for_each_packed_stream(std::string_view file, const Sink& sink, const std::function<bool()>& is_done) {
  while (!file.empty()) {
    const Unpacker unpack = unpacker_of(file);
    const size_t read = unpack != nullptr ? unpack(file, sink) : 0;
    // What only looked like a stream may have been read into a real one.
    file.remove_prefix(read > kCostOfATry ? read : 1);
    if (unpack != nullptr && is_done()) {
      return;
    }
  }
}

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
