#include "guest/kernel/crash/core_file.h"

#include <elf.h>
#include <sys/procfs.h>
#include <sys/user.h>
#include <unistd.h>

#include <cstring>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/machine/address_space.h"
#include "guest/machine/memory/own_pages.h"
#include "guest/machine/other_memory.h"
#include "guest/machine/user_memory.h"

namespace simclock::kernel {
namespace {

using machine::kPageSize;
using machine::Range;
using machine::Region;

template <class T>
T zeroed() {
  T value;
  std::memset(&value, 0, sizeof value);
  return value;
}

void add_note(Bytes& notes, uint32_t type, ByteView contents) {
  constexpr std::array<char, 8> kOwner{"CORE"};
  append(notes, bytes_of(Elf64_Nhdr{sizeof "CORE", static_cast<uint32_t>(contents.size()), type}));
  append(notes, bytes_of(kOwner));
  append(notes, contents);
  notes.resize((notes.size() + 3) / 4 * 4);
}

void add_thread_notes(Bytes& notes, Thread& thread, int signal) {
  constexpr uint64_t kCodeSegment = 0x33, kStackSegment = 0x2b;
  const machine::Registers& own = thread.context.registers;
  const user_regs_struct registers{own.r15,    own.r14, own.r13,       own.r12,      own.rbp,    own.rbx,
                                   own.r11,    own.r10, own.r9,        own.r8,       own.rax,    own.rcx,
                                   own.rdx,    own.rsi, own.rdi,       ~uint64_t{0}, own.rip,    kCodeSegment,
                                   own.rflags, own.rsp, kStackSegment, own.fs_base,  own.gs_base};
  auto status = zeroed<elf_prstatus>();
  status.pr_info.si_signo = status.pr_cursig = static_cast<short>(signal);
  status.pr_pid = thread.tid();
  status.pr_ppid = thread.process().parent_pid;
  status.pr_fpvalid = 1;
  std::memcpy(&status.pr_reg, &registers, sizeof registers);
  add_note(notes, NT_PRSTATUS, bytes_of(status));
  const machine::VectorState vectors = thread.context.portable_vector_state();
  add_note(notes, NT_FPREGSET, bytes_of(vectors).first(sizeof(user_fpregs_struct)));
}

Bytes list_of_mapped_files(const machine::AddressSpace& space) {
  std::vector<uint64_t> words{0, kPageSize};
  std::string paths;
  for (const Region& region : space.regions().all()) {
    if (region.file && !region.shared) {
      ++words[0];
      words.insert(words.end(), {region.range.start, region.range.end, region.offset / kPageSize});
      paths.append(region.file->guest_path()).push_back('\0');
    }
  }
  Bytes list;
  append(list, {reinterpret_cast<const uint8_t*>(words.data()), words.size() * sizeof words[0]});
  append(list, as_view(paths));
  return list;
}

Bytes notes_for(Process& process, int first_tid, int signal) {
  const machine::ProgramLayout& layout = process.memory->layout;
  auto info = zeroed<elf_prpsinfo>();
  info.pr_pid = process.pid;
  info.pr_ppid = process.parent_pid;
  process.name.copy(info.pr_fname, sizeof info.pr_fname - 1);
  const Bytes arguments = machine::read_memory_of(*process.memory, layout.arguments.start,
                                                  std::min(layout.arguments.size(), sizeof info.pr_psargs - 1));
  std::ranges::replace_copy(as_text(arguments), info.pr_psargs, '\0', ' ');

  Bytes notes;
  add_note(notes, NT_PRPSINFO, bytes_of(info));
  add_note(notes, NT_AUXV,
           {reinterpret_cast<const uint8_t*>(layout.auxiliary_vector.data()),
            layout.auxiliary_vector.size() * sizeof(uint64_t)});
  add_note(notes, NT_FILE, list_of_mapped_files(*process.memory));
  for (const bool first : {true, false}) {
    for (Thread* thread : process.threads()) {
      if ((thread->tid() == first_tid) == first) {
        add_thread_notes(notes, *thread, signal);
      }
    }
  }
  return notes;
}

// A debugger reads the rest from the files, and checks that it has the right ones by their first pages.
uint64_t bytes_to_keep(const Region& region) {
  if ((region.protection & PROT_READ) == 0) {
    return 0;
  }
  if (!region.file) {
    return region.range.size();
  }
  if (region.shared) {
    return region.file->guest_path().ends_with(" (deleted)") ? region.range.size() : 0;
  }
  return region.ever_writable ? region.range.size() : region.offset == 0 ? kPageSize : 0;
}

// Pages of zeros stay holes, so the file does not depend on which of them the host had.
void copy_pages(Range range, uint64_t offset, Contents& file) {
  std::array<uint8_t, kPageSize> page;
  for (uint64_t address = range.start; address < range.end; address += kPageSize, offset += kPageSize) {
    if (machine::copy_from_user(page, address) && std::ranges::any_of(page, [](uint8_t byte) { return byte != 0; })) {
      file.write(offset, page);
    }
  }
}

// Visits the parts of `kept` where the region's file has data. Reading a hole would make the host supply a page for it.
void for_each_run_of_data(const Region& region, Range kept, const machine::OwnPages::Visit& visit) {
  const Contents& contents = RegularFile::behind(*region.file)->contents();
  const Range offsets = region.offsets_of(kept);
  const auto visit_page = [&](uint64_t at) { visit(region.addresses_of(offsets.within({at, at + kPageSize}))); };
  const auto visit_chunk = [&](uint64_t at, ByteView bytes) {
    for (uint64_t done = 0; done + kPageSize <= bytes.size(); done += kPageSize) {
      if (!is_all_zeros(bytes.subspan(done, kPageSize))) {
        visit_page(at + done);
      }
    }
  };
  contents.for_each_chunk(visit_chunk, offsets.start, offsets.end);
  // A mapping may have stored past the file's end.
  if (contents.size() % kPageSize != 0) {
    visit_page(machine::page_floor(contents.size()));
  }
}

Elf64_Phdr write_segment(const Region& region, uint64_t offset, machine::OwnPages& own_pages, Contents& file) {
  const Range kept{region.range.start, region.range.start + bytes_to_keep(region)};
  const auto copy = [&](Range run) { copy_pages(run, offset + run.start - kept.start, file); };
  if (region.kind == machine::RegionKind::kVdso) {
    copy(kept);
  } else if (!kept.empty()) {
    if (region.file) {
      for_each_run_of_data(region, kept, copy);
    }
    if (!region.shared) {
      own_pages.for_each(kept, copy);
    }
  }
  const auto flag = [&](int protection, uint32_t bit) { return (region.protection & protection) != 0 ? bit : 0; };
  return {PT_LOAD,
          flag(PROT_READ, PF_R) | flag(PROT_WRITE, PF_W) | flag(PROT_EXEC, PF_X),
          offset,
          kept.start,
          0,
          kept.size(),
          region.range.size(),
          kPageSize};
}

struct Job {
  const machine::AddressSpace& space;
  Bytes notes;
  Contents& file;
};

void write_with_turn(void* context) {
  const auto& [space, notes, file] = *static_cast<Job*>(context);
  std::vector<const Region*> regions;
  for (const Region& region : space.regions().all()) {
    // The header can count only so many segments.
    if (regions.size() + 2 < PN_XNUM) {
      regions.push_back(&region);
    }
  }
  const auto segments = static_cast<uint16_t>(regions.size() + 1);
  const uint64_t notes_at = sizeof(Elf64_Ehdr) + segments * sizeof(Elf64_Phdr);
  Bytes head;
  append(head, bytes_of(Elf64_Ehdr{.e_ident = {ELFMAG0, ELFMAG1, ELFMAG2, ELFMAG3, ELFCLASS64, ELFDATA2LSB, EV_CURRENT},
                                   .e_type = ET_CORE,
                                   .e_machine = EM_X86_64,
                                   .e_version = EV_CURRENT,
                                   .e_phoff = sizeof(Elf64_Ehdr),
                                   .e_ehsize = sizeof(Elf64_Ehdr),
                                   .e_phentsize = sizeof(Elf64_Phdr),
                                   .e_phnum = segments}));
  append(head, bytes_of(Elf64_Phdr{.p_type = PT_NOTE, .p_offset = notes_at, .p_filesz = notes.size(), .p_align = 4}));
  uint64_t end = machine::page_ceil(notes_at + notes.size());
  machine::OwnPages own_pages;
  for (const Region* region : regions) {
    const Elf64_Phdr segment = write_segment(*region, end, own_pages, file);
    append(head, bytes_of(segment));
    end += segment.p_filesz;
  }
  append(head, notes);
  file.write(0, head);
  file.resize(end);
}

}  // namespace

void write_core_file(Process& process, int first_tid, int signal, Contents& file) {
  const auto job = std::make_unique<Job>(Job{*process.memory, notes_for(process, first_tid, signal), file});
  machine::HostProcesses::visit(*process.memory, write_with_turn, job.get());
}

}  // namespace simclock::kernel
