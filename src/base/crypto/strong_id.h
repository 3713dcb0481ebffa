#pragma once

#include <memory>
#include <string>

#include "base/crypto/file_speller.h"
#include "base/file_descriptor.h"

struct evp_md_ctx_st;

namespace simclock {

// The SHA-256 of a file as a FileSpeller spells it, in hexadecimal. Unlike equal ContentIds, equal ones prove that
// files are equal. But they take several times as long, and cannot check a part of a file.
using StrongId = std::string;
inline constexpr size_t kStrongIdDigits = 64;

class StrongSummer {
 public:
  StrongSummer();

  // In order. What is skipped counts as zeros.
  void add(uint64_t offset, ByteView bytes) { speller_.add(offset, bytes); }
  // Once.
  StrongId finish(uint64_t size);

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> state_;
  FileSpeller speller_;
};

// Of its first `size` bytes. Throws std::system_error.
StrongId strong_id_of(const FileDescriptor& file, uint64_t size);

}  // namespace simclock
