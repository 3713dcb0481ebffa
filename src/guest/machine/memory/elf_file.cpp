#include "guest/machine/memory/elf_file.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <climits>
#include <cstring>

namespace simclock::machine {
namespace {

constexpr size_t kMostHeaders = 65536 / sizeof(Elf64_Phdr);

Status read_part(int descriptor, void* to, size_t size, uint64_t offset) {
  return pread(descriptor, to, size, static_cast<off_t>(offset)) == static_cast<ssize_t>(size) ? Status{}
                                                                                               : Errno{ENOEXEC};
}

bool is_runnable(const Elf64_Ehdr& header) {
  return std::memcmp(header.e_ident, ELFMAG, SELFMAG) == 0 && header.e_ident[EI_CLASS] == ELFCLASS64 &&
         header.e_machine == EM_X86_64 && (header.e_type == ET_EXEC || header.e_type == ET_DYN) &&
         header.e_phentsize == sizeof(Elf64_Phdr) && header.e_phnum <= kMostHeaders;
}

bool is_loadable(const Elf64_Phdr& segment, uint64_t file_size) {
  return segment.p_filesz <= segment.p_memsz && Range{0, kGuestRamBytes}.contains(segment.p_vaddr, segment.p_memsz) &&
         (segment.p_filesz == 0 || (Range{0, file_size}.contains(segment.p_offset, segment.p_filesz) &&
                                    is_page_aligned(segment.p_vaddr - segment.p_offset)));
}

int protection_of(const Elf64_Phdr& segment) {
  return ((segment.p_flags & PF_R) != 0 ? PROT_READ : 0) | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
         ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
}

Status load_segment(AddressSpace& space, const std::shared_ptr<Mappable>& file, const Elf64_Phdr& segment,
                    uint64_t bias) {
  constexpr int kFlags = MAP_PRIVATE | MAP_FIXED;
  const int protection = protection_of(segment);
  const uint64_t start = segment.p_vaddr + bias;
  Range zeros{page_floor(start), page_ceil(start + segment.p_memsz)};
  if (segment.p_filesz > 0) {
    const uint64_t end = start + segment.p_filesz;
    TRY(space.map({zeros.start, end - zeros.start, protection, kFlags, file, page_floor(segment.p_offset)}));
    zeros.start = page_ceil(end);
    if (segment.p_memsz > segment.p_filesz && (protection & PROT_WRITE) != 0) {
      std::memset(host_pointer(end), 0, zeros.start - end);
    }
  }
  if (!zeros.empty()) {
    TRY(space.map({zeros.start, zeros.size(), protection, kFlags}));
  }
  return {};
}

}  // namespace

Result<ElfFile> ElfFile::read(Mappable& file) {
  file.hold_whole(false);
  const int descriptor = TRY(file.host_descriptor(false));
  ElfFile elf;
  TRY(read_part(descriptor, &elf.header_, sizeof elf.header_, 0));
  struct stat status {};
  if (!is_runnable(elf.header_) || fstat(descriptor, &status) != 0) {
    return Errno{ENOEXEC};
  }
  std::vector<Elf64_Phdr> headers(elf.header_.e_phnum);
  TRY(read_part(descriptor, headers.data(), headers.size() * sizeof(Elf64_Phdr), elf.header_.e_phoff));
  for (const Elf64_Phdr& header : headers) {
    TRY(elf.add_header(header, descriptor, status.st_size));
  }
  if (elf.span_.empty() || (elf.fixed_address() && !kLowMemory.contains(elf.span_.start, elf.span_.size()))) {
    return Errno{ENOEXEC};
  }
  return elf;
}

Status ElfFile::add_header(const Elf64_Phdr& header, int descriptor, uint64_t file_size) {
  if (header.p_type == PT_GNU_STACK) {
    wants_executable_stack_ = (header.p_flags & PF_X) != 0;
  } else if (header.p_type == PT_INTERP) {
    if (header.p_filesz < 2 || header.p_filesz > PATH_MAX) {
      return Errno{ENOEXEC};
    }
    interpreter_.resize(header.p_filesz);
    TRY(read_part(descriptor, interpreter_.data(), interpreter_.size(), header.p_offset));
    interpreter_.resize(std::strlen(interpreter_.c_str()));
  } else if (header.p_type == PT_LOAD && header.p_memsz > 0) {
    if (!is_loadable(header, file_size)) {
      return Errno{ENOEXEC};
    }
    segments_.push_back(header);
    span_ = {std::min(span_.start, page_floor(header.p_vaddr)),
             std::max(span_.end, page_ceil(header.p_vaddr + header.p_memsz))};
    if (std::has_single_bit(header.p_align) && header.p_align <= kGiB) {
      alignment_ = std::max(alignment_, header.p_align);
    }
    if (header_.e_phoff - header.p_offset < header.p_filesz) {
      headers_address_ = header.p_vaddr + header_.e_phoff - header.p_offset;
    }
  }
  return {};
}

Result<uint64_t> ElfFile::choose_bias(const AddressSpace& space) const {
  if (fixed_address()) {
    return 0;
  }
  const std::optional<uint64_t> room =
      space.regions().find_room(span_.size() + alignment_ - kPageSize, space.layout.mapping_ceiling);
  if (!room) {
    return Errno{ENOMEM};
  }
  return (*room - span_.start + alignment_ - 1) & ~(alignment_ - 1);
}

Result<LoadedElf> ElfFile::load(AddressSpace& space, const std::shared_ptr<Mappable>& file) const {
  const uint64_t bias = TRY(choose_bias(space));
  for (const Elf64_Phdr& segment : segments_) {
    TRY(load_segment(space, file, segment, bias));
  }
  return LoadedElf{
      {span_.start + bias, span_.end + bias}, header_.e_entry + bias, headers_address_ + bias, header_.e_phnum};
}

}  // namespace simclock::machine
