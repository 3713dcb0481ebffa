#include "rootfs/import/decompression.h"

#include <fmt/format.h>
#include <zlib.h>
#include <zstd.h>

#include <algorithm>

#include "base/error.h"

namespace simclock::rootfs {
namespace {

// Tapes, `dd` and bsdtar pad a stream with zeros, with which no frame or member begins.
ByteView without_padding(ByteView rest) { return {std::ranges::find_if(rest, std::identity{}), rest.end()}; }

// libarchive cannot be told to take the windows of `zstd --long=28` and above, which Docker does.
class ZstdReader {
 public:
  explicit ZstdReader(Stream input) : input_(std::move(input)) {
    ZSTD_DCtx_setParameter(state_.get(), ZSTD_d_windowLogMax, ZSTD_dParam_getBounds(ZSTD_d_windowLogMax).upperBound);
  }

  ByteView operator()() {
    ZSTD_outBuffer out{piece_.data(), piece_.size(), 0};
    while (out.pos == 0) {
      rest_ = rest_.empty() ? input_() : rest_;
      if (rest_.empty() && !is_within_frame_) {
        break;
      }
      if (rest_ = is_within_frame_ ? rest_ : without_padding(rest_); rest_.empty() && !is_within_frame_) {
        continue;
      }
      ZSTD_inBuffer in{rest_.data(), rest_.size(), 0};
      const size_t status = ZSTD_decompressStream(state_.get(), &out, &in);
      if (ZSTD_isError(status) != 0 || (rest_.empty() && out.pos == 0)) {
        throw InputError(fmt::format("it is damaged ({})", rest_.empty() ? "cut short" : ZSTD_getErrorName(status)));
      }
      is_within_frame_ = status != 0;
      rest_ = rest_.subspan(in.pos);
    }
    return ByteView(piece_).first(out.pos);
  }

 private:
  Stream input_;
  std::shared_ptr<ZSTD_DCtx> state_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  Bytes piece_ = Bytes(kPieceBytes);
  ByteView rest_;
  bool is_within_frame_ = false;
};

// libarchive does not compare gzip's CRC.
class GzipReader {
 public:
  explicit GzipReader(Stream input) : input_(std::move(input)) {
    constexpr int kOnlyGzip = 16;
    if (inflateInit2(state_.get(), kOnlyGzip + MAX_WBITS) != Z_OK) {
      throw std::bad_alloc();
    }
  }

  ByteView operator()() {
    state_->next_out = piece_.data();
    state_->avail_out = piece_.size();
    while (state_->avail_out == piece_.size()) {
      rest_ = rest_.empty() ? input_() : rest_;
      if (!is_within_member_) {
        if (rest_.empty()) {
          break;
        }
        rest_ = without_padding(rest_);
        if (rest_.empty()) {
          continue;
        }
        inflateReset(state_.get());
      }
      state_->next_in = const_cast<uint8_t*>(rest_.data());
      state_->avail_in = rest_.size();
      const int status = inflate(state_.get(), Z_NO_FLUSH);
      if (status != Z_OK && status != Z_STREAM_END) {
        throw InputError(fmt::format("it is damaged ({})", state_->msg != nullptr ? state_->msg : "cut short"));
      }
      is_within_member_ = status == Z_OK;
      rest_ = rest_.last(state_->avail_in);
    }
    return ByteView(piece_).first(piece_.size() - state_->avail_out);
  }

 private:
  Stream input_;
  std::shared_ptr<z_stream> state_{new z_stream{}, [](z_stream* state) {
                                     inflateEnd(state);
                                     delete state;
                                   }};
  Bytes piece_ = Bytes(kPieceBytes);
  ByteView rest_;
  bool is_within_member_ = false;
};

}  // namespace

bool is_zstd(ByteView start) {
  const uint32_t magic = start.size() < sizeof magic ? 0 : load<uint32_t>(start.data());
  return magic == ZSTD_MAGICNUMBER || (magic & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START;
}

Stream without_zstd_or_gzip(Stream input) {
  const ByteView first = input();
  Stream whole = [input = std::move(input), start = first]() mutable {
    return start.empty() ? input() : std::exchange(start, {});
  };
  if (is_zstd(first)) {
    return ZstdReader(std::move(whole));
  }
  return as_text(first).starts_with("\x1f\x8b\x08") ? Stream(GzipReader(std::move(whole))) : whole;
}

}  // namespace simclock::rootfs
