#include "engine/shard/pieces.h"

#include <fcntl.h>
#include <zstd.h>

#include "base/compression.h"
#include "base/disk_reserve.h"
#include "base/file_descriptor.h"
#include "base/serialize.h"

namespace simclock::engine {
namespace {

// Virtual time stands still while this runs.
constexpr int kCompressionLevel = -1;

size_t checked(size_t result) { return checked_zstd(result, "a checkpoint piece"); }

class CompressingSink final : public ByteSink {
 public:
  explicit CompressingSink(const std::filesystem::path& path)
      : path_(path), file_(FileDescriptor::open(path, O_WRONLY | O_CREAT | O_TRUNC)) {
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kCompressionLevel);
    ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_checksumFlag, 1);
  }

  void write(ByteView bytes) override {
    for (ZSTD_inBuffer input{bytes.data(), bytes.size()}; has_room_ && input.pos < input.size;) {
      compress(input, ZSTD_e_continue);
    }
  }

  void finish() {
    for (ZSTD_inBuffer nothing{}; has_room_ && compress(nothing, ZSTD_e_end) > 0;) {
    }
    if (!has_room_) {
      throw_no_room();
    }
  }

 private:
  size_t compress(ZSTD_inBuffer& input, ZSTD_EndDirective directive) {
    ZSTD_outBuffer output{buffer_.data(), buffer_.size()};
    const size_t left = checked(ZSTD_compressStream2(context_.get(), &output, &input, directive));
    if (output.pos > 0) {
      has_room_ = fits_beside_reserve(path_, output.pos) && try_to_write(ByteView(buffer_).first(output.pos));
    }
    return left;
  }

  bool try_to_write(ByteView bytes) {
    try {
      file_.write_all(bytes);
      return true;
    } catch (const std::system_error& error) {
      return is_lack_of_room(error) ? false : throw;
    }
  }

  const std::filesystem::path& path_;
  bool has_room_ = true;  // A guest that is to go on must not be thrown out of saving itself.
  FileDescriptor file_;
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context_{ZSTD_createCCtx(), ZSTD_freeCCtx};
  Bytes buffer_ = Bytes(ZSTD_CStreamOutSize());
};

class DecompressingSource final : public ByteSource {
 public:
  explicit DecompressingSource(const std::filesystem::path& path) : file_(FileDescriptor::open(path, O_RDONLY)) {}

  void read(MutableByteView bytes) override {
    for (ZSTD_outBuffer output{bytes.data(), bytes.size()}; output.pos < output.size;) {
      decompress(output);
    }
  }

  // The checksum comes last.
  void finish() {
    for (ZSTD_outBuffer nowhere{}; !ended_;) {
      decompress(nowhere);
    }
  }

 private:
  void decompress(ZSTD_outBuffer& output) {
    if (input_.pos == input_.size) {
      input_ = {buffer_.data(), file_.read_fully(buffer_)};
    }
    const size_t before = output.pos;
    ended_ = checked(ZSTD_decompressStream(context_.get(), &output, &input_)) == 0;
    if (input_.size == 0 && output.pos == before && (output.size > 0 || !ended_)) {
      throw std::runtime_error("a checkpoint piece is cut short");
    }
  }

  FileDescriptor file_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context_{ZSTD_createDCtx(), ZSTD_freeDCtx};
  Bytes buffer_ = Bytes(ZSTD_DStreamInSize());
  ZSTD_inBuffer input_{};
  bool ended_ = false;
};

}  // namespace

std::string guest_piece_name(GuestId guest) { return "guest-" + std::to_string(guest); }

std::string network_piece_name(uint32_t shard) { return "network-" + std::to_string(shard); }

void write_piece(const std::filesystem::path& path, const std::function<void(ByteSink&)>& write) {
  CompressingSink sink(path);
  write(sink);
  sink.finish();
}

void read_piece(const std::filesystem::path& path, const std::function<void(ByteSource&)>& read) {
  DecompressingSource source(path);
  read(source);
  source.finish();
}

void write_network_piece(const std::filesystem::path& path, const NetworkPiece& piece) {
  const std::string encoded = encode(piece);
  write_piece(path, [&](ByteSink& sink) {
    sink.write(bytes_of(encoded.size()));
    sink.write(as_view(encoded));
  });
}

NetworkPiece read_network_piece(const std::filesystem::path& path) {
  std::string encoded;
  read_piece(path, [&](ByteSource& source) {
    size_t size = 0;
    source.read(mutable_bytes_of(size));
    encoded.resize(size);
    source.read({reinterpret_cast<uint8_t*>(encoded.data()), size});
  });
  return decode<NetworkPiece>(std::move(encoded));
}

}  // namespace simclock::engine
