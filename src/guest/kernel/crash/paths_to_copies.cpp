#include "guest/kernel/crash/paths_to_copies.h"

#include <elf.h>
#include <link.h>

#include "guest/kernel/core/process.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

// The program may have overwritten anything, so its lists may not end.
constexpr int kMostItems = 4096;

// The process's memory, as the core file has it.
class CoreMemory {
 public:
  explicit CoreMemory(Contents& core) : core_(core) {
    Elf64_Ehdr header{};
    core.read(0, mutable_bytes_of(header));
    segments_.resize(header.e_phnum);
    core.read(header.e_phoff, {reinterpret_cast<uint8_t*>(segments_.data()), segments_.size() * sizeof(Elf64_Phdr)});
  }

  [[nodiscard]] const Elf64_Phdr& notes() const { return segments_.front(); }

  // Zeros if the file lacks it.
  template <class T>
  [[nodiscard]] T read(uint64_t address) const {
    T value{};
    if (const auto offset = offset_of(address, sizeof value)) {
      core_.read(*offset, mutable_bytes_of(value));
    }
    return value;
  }

  void replace_text_if_it_fits(uint64_t address, const std::string& text) {
    std::string old(text.size(), '\0');
    if (const auto offset = offset_of(address, text.size() + 1)) {
      core_.read(*offset, {reinterpret_cast<uint8_t*>(old.data()), old.size()});
      if (old.find('\0') == std::string::npos) {
        core_.write(*offset, as_view(std::string_view(text.c_str(), text.size() + 1)));
      }
    }
  }

 private:
  [[nodiscard]] std::optional<uint64_t> offset_of(uint64_t address, uint64_t size) const {
    for (const Elf64_Phdr& segment : segments_) {
      if (segment.p_type == PT_LOAD && size <= segment.p_filesz &&
          address - segment.p_vaddr <= segment.p_filesz - size) {
        return segment.p_offset + address - segment.p_vaddr;
      }
    }
    return std::nullopt;
  }

  Contents& core_;
  std::vector<Elf64_Phdr> segments_;
};

uint64_t auxiliary_value(const Process& process, uint64_t type) {
  const auto& words = process.memory->layout.auxiliary_vector;
  for (size_t at = 0; at + 1 < words.size(); at += 2) {
    if (words[at] == type) {
      return words[at + 1];
    }
  }
  return 0;
}

// The first of the loader's list of libraries, found as a debugger does. 0 if there is none.
uint64_t first_library(const Process& process, const CoreMemory& memory) {
  const uint64_t headers = auxiliary_value(process, AT_PHDR);
  std::map<uint32_t, uint64_t> addresses;
  for (uint64_t index = 0; index < auxiliary_value(process, AT_PHNUM); ++index) {
    const auto header = memory.read<Elf64_Phdr>(headers + index * sizeof(Elf64_Phdr));
    addresses[header.p_type] = header.p_vaddr;
  }
  const uint64_t dynamic = headers - addresses[PT_PHDR] + addresses[PT_DYNAMIC];
  for (int index = 0; index < kMostItems; ++index) {
    const auto tag = memory.read<Elf64_Dyn>(dynamic + index * sizeof(Elf64_Dyn));
    if (tag.d_tag == DT_DEBUG || tag.d_tag == DT_NULL) {
      return memory.read<uint64_t>(tag.d_un.d_ptr + offsetof(r_debug, r_map));
    }
  }
  return 0;
}

}  // namespace

void point_to_copies(const Process& process, const std::map<std::string, std::string>& copies, Contents& core) {
  CoreMemory memory(core);
  uint64_t address = first_library(process, memory);
  for (int count = 0; address != 0 && count < kMostItems; ++count) {
    const auto library = memory.read<link_map>(address);
    const machine::Region* region = process.memory->regions().find(reinterpret_cast<uint64_t>(library.l_ld));
    if (const auto copy = region != nullptr && region->file ? copies.find(region->file->guest_path()) : copies.end();
        copy != copies.end()) {
      memory.replace_text_if_it_fits(reinterpret_cast<uint64_t>(library.l_name), copy->second);
    }
    address = reinterpret_cast<uint64_t>(library.l_next);
  }

  // The note that lists the mapped files must keep its size, so slashes fill each path out.
  std::string notes(memory.notes().p_filesz, '\0');
  core.read(memory.notes().p_offset, {reinterpret_cast<uint8_t*>(notes.data()), notes.size()});
  for (const auto& [path, name] : copies) {
    const std::string beside =
        path.size() > name.size() + 1 ? "." + std::string(path.size() - name.size() - 1, '/') + name : path;
    for (size_t at = 0; (at = notes.find('\0' + path + '\0', at)) != std::string::npos; at += path.size()) {
      notes.replace(at + 1, path.size(), beside);
    }
  }
  core.write(memory.notes().p_offset, as_view(notes));
}

}  // namespace simclock::kernel
