#include "rootfs/import/stream.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <array>

#include "base/error.h"
#include "rootfs/import/decompression.h"

namespace simclock::rootfs {
namespace {

// Small, since a search through an archive reads one after each header.
constexpr size_t kTarReadBytes = 64 << 10;

}  // namespace

FileDescriptor open_to_read(const std::filesystem::path& file) {
  FileDescriptor input(open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!input) {
    throw InputError(fmt::format("cannot read {}: {}", file.string(), std::generic_category().message(errno)));
  }
  return input;
}

Stream stream_of(const std::filesystem::path& file) {
  struct State {
    FileDescriptor input;
    std::array<uint8_t, kPieceBytes> piece;
  };
  const std::shared_ptr<State> state = std::make_shared_for_overwrite<State>();
  state->input = open_to_read(file);
  return [state] { return ByteView(state->piece).first(state->input.read_fully(state->piece)); };
}

void drain(const Stream& stream) {
  while (!stream().empty()) {
  }
}

Unpacker::Unpacker() : archive_(archive_read_new(), archive_read_free), piece_(kPieceBytes) {
  archive_read_support_format_empty(archive_.get());
}

std::unique_ptr<Unpacker> Unpacker::of_tar(const std::filesystem::path& file) {
  if (is_zstd(stream_of(file)())) {
    auto unpacker = of_tar(without_zstd_or_gzip(stream_of(file)));
    unpacker->is_compressed_ = true;
    return unpacker;
  }
  std::unique_ptr<Unpacker> unpacker(new Unpacker);
  unpacker->allow_compression();
  archive_read_support_format_tar(unpacker->archive_.get());
  unpacker->check(archive_read_open_filename(unpacker->archive_.get(), file.c_str(), kTarReadBytes));
  unpacker->is_compressed_ = archive_filter_code(unpacker->archive_.get(), 0) != ARCHIVE_FILTER_NONE;
  return unpacker;
}

std::unique_ptr<Unpacker> Unpacker::of_tar(Stream input) {
  std::unique_ptr<Unpacker> unpacker(new Unpacker);
  archive_read_support_format_tar(unpacker->archive_.get());
  unpacker->open(std::move(input));
  return unpacker;
}

std::unique_ptr<Unpacker> Unpacker::of_compressed(Stream input) {
  std::unique_ptr<Unpacker> unpacker(new Unpacker);
  unpacker->allow_compression();
  archive_read_support_format_raw(unpacker->archive_.get());
  unpacker->open(without_zstd_or_gzip(std::move(input)));
  unpacker->next();
  return unpacker;
}

// With zstd, those that `docker load` takes.
void Unpacker::allow_compression() {
  archive_read_support_filter_gzip(archive_.get());
  archive_read_support_filter_xz(archive_.get());
  archive_read_support_filter_bzip2(archive_.get());
}

void Unpacker::open(Stream input) {
  input_ = std::move(input);
  const auto read = [](archive*, void* context, const void** bytes) -> la_ssize_t {
    auto& self = *static_cast<Unpacker*>(context);
    try {
      const ByteView piece = self.input_();
      *bytes = piece.data();
      return std::ssize(piece);
    } catch (...) {
      self.failure_of_input_ = std::current_exception();
      return ARCHIVE_FATAL;
    }
  };
  check(archive_read_open(archive_.get(), this, nullptr, read, nullptr));
}

void Unpacker::check(int64_t status) const {
  if (failure_of_input_) {
    std::rethrow_exception(failure_of_input_);
  }
  if (status < 0) {
    const char* cause = archive_error_string(archive_.get());
    throw InputError(fmt::format("it is damaged, or is no tar archive ({})", cause != nullptr ? cause : "cut short"));
  }
}

archive_entry* Unpacker::next() {
  archive_entry* entry = nullptr;
  const int status = archive_read_next_header(archive_.get(), &entry);
  // It warns of a name that is not in this locale's characters, and gives its bytes, which is what Linux wants.
  check(status == ARCHIVE_WARN ? ARCHIVE_OK : status);
  has_ended_ = status == ARCHIVE_EOF;
  unread_ = has_ended_ ? 0 : archive_entry_size(entry);
  return has_ended_ ? nullptr : entry;
}

uint64_t Unpacker::place_of_header() const { return archive_read_header_position(archive_.get()); }

Stream Unpacker::contents() {
  return [this, has_data = !has_ended_]() mutable {
    la_ssize_t size = has_data ? archive_read_data(archive_.get(), piece_.data(), piece_.size()) : 0;
    check(size);
    has_data = size > 0;
    // The library may leave out the hole that ends a sparse file. It reports a member that is cut short.
    if (!has_data && unread_ > 0) {
      size = std::min<int64_t>(unread_, std::ssize(piece_));
      std::fill_n(piece_.begin(), size, 0);
    }
    unread_ -= size;
    return ByteView(piece_).first(size);
  };
}

DigestCheck::DigestCheck(std::string digest, Stream input)
    : digest_(std::move(digest)), input_(std::move(input)), state_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  if (!digest_.empty() && !digest_.starts_with("sha256:") && !digest_.starts_with("sha512:")) {
    throw InputError(fmt::format("its digest '{}' is neither sha256 nor sha512", digest_));
  }
  EVP_DigestInit(state_.get(), digest_.starts_with("sha512:") ? EVP_sha512() : EVP_sha256());
}

Stream DigestCheck::stream() {
  return digest_.empty() ? input_ : [this] {
    const ByteView piece = input_();
    EVP_DigestUpdate(state_.get(), piece.data(), piece.size());
    return piece;
  };
}

void DigestCheck::finish() {
  drain(stream());
  std::array<uint8_t, EVP_MAX_MD_SIZE> sum{};
  unsigned size = 0;
  EVP_DigestFinal(state_.get(), sum.data(), &size);
  if (!digest_.empty() && !digest_.ends_with(fmt::format(":{:02x}", fmt::join(std::span(sum).first(size), "")))) {
    throw InputError("it is damaged: its bytes do not have the digest " + digest_);
  }
}

}  // namespace simclock::rootfs
