#pragma once

// Bytes that are read once and in order, through whatever unpacks or checks them. Failures throw InputError.

#include <archive.h>
#include <archive_entry.h>
#include <openssl/evp.h>

#include <exception>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace simclock::rootfs {

// Gives the next piece, which lasts until the next call. It is empty at the end.
using Stream = std::function<ByteView()>;
inline constexpr size_t kPieceBytes = 256 << 10;

FileDescriptor open_to_read(const std::filesystem::path& file);
Stream stream_of(const std::filesystem::path& file);
void drain(const Stream& stream);

// A tar archive, or one compressed file.
class Unpacker {
 public:
  // It may be compressed. If it is not, members that are not read cost nothing.
  static std::unique_ptr<Unpacker> of_tar(const std::filesystem::path& file);
  static std::unique_ptr<Unpacker> of_tar(Stream input);
  // Its `contents` are the input, without any compression.
  static std::unique_ptr<Unpacker> of_compressed(Stream input);

  // Null after the last.
  archive_entry* next();
  // Where the last `next` began to read, in the archive without its compression.
  [[nodiscard]] uint64_t place_of_header() const;
  // Of the last that `next` gave.
  Stream contents();
  [[nodiscard]] bool is_compressed() const { return is_compressed_; }

 private:
  Unpacker();
  void allow_compression();
  void open(Stream input);
  void check(int64_t status) const;

  std::unique_ptr<archive, decltype(&archive_read_free)> archive_;
  Stream input_;
  std::exception_ptr failure_of_input_;  // It cannot be thrown through the library.
  Bytes piece_;
  int64_t unread_ = 0;  // Of the size that the member has, if it has one.
  bool has_ended_ = false;
  bool is_compressed_ = false;
};

// Checks that what passes through has a digest such as sha256:1f2e….
class DigestCheck {
 public:
  // With an empty digest it checks nothing.
  DigestCheck(std::string digest, Stream input);

  Stream stream();
  // Reads what is left.
  void finish();

 private:
  std::string digest_;
  Stream input_;
  std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> state_;
};

}  // namespace simclock::rootfs
