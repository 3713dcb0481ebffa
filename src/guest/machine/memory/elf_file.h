#pragma once

#include <elf.h>

#include <memory>
#include <string>
#include <vector>

#include "guest/machine/address_space.h"

namespace simclock::machine {

struct LoadedElf {
  Range range;
  uint64_t entry = 0;
  uint64_t headers = 0;
  uint64_t header_count = 0;
};

// The headers of an x86-64 executable or interpreter, checked so that loading it cannot go wrong.
class ElfFile {
 public:
  // Fails with ENOEXEC.
  static Result<ElfFile> read(Mappable& file);

  [[nodiscard]] const std::string& interpreter() const { return interpreter_; }
  [[nodiscard]] bool fixed_address() const { return header_.e_type == ET_EXEC; }
  [[nodiscard]] bool wants_executable_stack() const { return wants_executable_stack_; }

  Result<LoadedElf> load(AddressSpace& space, const std::shared_ptr<Mappable>& file) const;

 private:
  Status add_header(const Elf64_Phdr& header, int descriptor, uint64_t file_size);
  [[nodiscard]] Result<uint64_t> choose_bias(const AddressSpace& space) const;

  Elf64_Ehdr header_{};
  std::vector<Elf64_Phdr> segments_;
  Range span_{~uint64_t{0}, 0};
  uint64_t alignment_ = kPageSize;
  uint64_t headers_address_ = 0;
  std::string interpreter_;
  bool wants_executable_stack_ = false;
};

}  // namespace simclock::machine
