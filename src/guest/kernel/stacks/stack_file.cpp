#include "guest/kernel/stacks/stack_file.h"

#include <sys/stat.h>

#include "base/hash.h"
#include "guest/kernel/crash/core_dumps.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/path_walk.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/machine/machine.h"
#include "guest/machine/other_memory.h"

namespace simclock::kernel {
namespace {

using guest::samples::Chunk;
using guest::samples::Mapping;
using machine::Range;

constexpr uint64_t kMostStackBytes = 256 << 10;
constexpr uint64_t kRedZone = 128;
constexpr size_t kBytesInAWrite = 1 << 20;

// To read a file's mapping could bring in its pages, which the guest would notice.
const machine::Region* anonymous_region_at(const machine::AddressSpace& memory, uint64_t address) {
  const machine::Region* region = memory.regions().find(address);
  return region != nullptr && region->is_anonymous() ? region : nullptr;
}

// What lies above a stack changes all the time, so it pays to know where that ends. A pthread's ends at its thread
// pointer, and Go keeps the bounds of a goroutine's where r14 points.
Range stack_of(machine::AddressSpace& memory, const machine::Registers& registers) {
  const machine::Region* region = anonymous_region_at(memory, registers.rsp);
  if (region == nullptr) {
    return {};
  }
  uint64_t end = registers.rsp + std::min(kMostStackBytes, registers.fs_base - registers.rsp);
  if (anonymous_region_at(memory, registers.r14) != nullptr) {
    const Bytes words = machine::read_memory_of(memory, registers.r14, sizeof(Range));
    const Range bounds = words.size() == sizeof(Range) ? load<Range>(words.data()) : Range{};
    end = bounds.contains(registers.rsp) && std::has_single_bit(bounds.size()) ? std::min(end, bounds.end) : end;
  }
  const auto floor = [](uint64_t address) { return address / Chunk::kBytes * Chunk::kBytes; };
  return region->range.within({floor(registers.rsp - kRedZone), floor(end + Chunk::kBytes - 1)});
}

}  // namespace

StackFile::StackFile(Kernel& kernel) : kernel_(kernel), stacks_(kernel.files().volume().scratch()) {}

size_t StackFile::add(Thread& thread, const std::string& inner, uint64_t returned_from) {
  Process& process = thread.process();
  const auto frame = [](std::string name) {
    std::ranges::replace(name, ';', ':');
    return name;
  };
  const std::string outer = frame(process.name) + (thread.name == process.name ? "" : ";" + frame(thread.name));
  if (!process.memory || thread.step == Step::kLoad) {
    return write({}, outer, inner, {});
  }
  const machine::Registers& r = thread.context.registers;
  guest::samples::Head head{.registers = {r.rax, r.rdx, r.rcx, r.rbx, r.rsi, r.rdi, r.rbp, r.rsp, r.r8, r.r9, r.r10,
                                          r.r11, r.r12, r.r13, r.r14, r.r15, r.rip},
                            .returned_from = returned_from,
                            .pid = process.pid};
  Known& known = processes_[process.pid];
  Bytes rest;
  if (std::vector<Mapping> mappings = mappings_of(process); mappings != known.mappings) {
    head.mappings = mappings.size();
    for (const Mapping& mapping : mappings) {
      append(rest, bytes_of(mapping));
    }
    known.mappings = std::move(mappings);
  }
  const Range stack = stack_of(*process.memory, r);
  const Bytes bytes = machine::read_memory_of(*process.memory, stack.start, stack.size());
  for (uint64_t at = 0; at + Chunk::kBytes <= bytes.size(); at += Chunk::kBytes) {
    const ByteView chunk = ByteView(bytes).subspan(at, Chunk::kBytes);
    if (const uint64_t hash = hash64(chunk); std::exchange(known.chunks[stack.start + at], hash) != hash) {
      append(rest, bytes_of(stack.start + at));
      append(rest, chunk);
      ++head.chunks;
    }
  }
  return write(head, outer, inner, rest);
}

size_t StackFile::add_without_thread(const std::string& frames) { return write({}, frames, "", {}); }

size_t StackFile::write(guest::samples::Head head, const std::string& outer, const std::string& inner, ByteView rest) {
  head.outer_bytes = outer.size();
  head.inner_bytes = inner.size();
  for (const ByteView part : {bytes_of(head), as_view(outer), as_view(inner), rest}) {
    append(unwritten_, part);
  }
  if (unwritten_.size() >= kBytesInAWrite) {
    stacks_.write(stacks_.size(), std::exchange(unwritten_, {}));
  }
  weights_.emplace_back();
  return weights_.size() - 1;
}

std::vector<Mapping> StackFile::mappings_of(const Process& process) {
  std::vector<Mapping> mappings;
  for (const machine::Region& region : process.memory->regions().all()) {
    if ((region.protection & PROT_EXEC) != 0) {
      mappings.push_back({region.range.start, region.range.end, region.offset, file_of(region)});
      if (mappings.back().file == Mapping::kGenerated) {
        generating_code_.insert(process.pid);
      }
    }
  }
  return mappings;
}

int64_t StackFile::file_of(const machine::Region& region) {
  const RegularFile* file = region.file && !region.shared ? RegularFile::behind(*region.file) : nullptr;
  if (file == nullptr) {
    return region.kind == machine::RegionKind::kVdso ? Mapping::kVdso : Mapping::kGenerated;
  }
  const auto [known, is_new] = file_numbers_.try_emplace(region.file->inode_number(), files_.size());
  if (is_new) {
    constexpr size_t kLongestName = 200;
    const std::string path = file->path();
    const std::string name = std::to_string(known->second) + "." + path.substr(path.rfind('/') + 1, kLongestName);
    files_.emplace_back(name, kernel_.files().volume().scratch())
        .second.copy_from(file->contents(), 0, 0, file->size());
  }
  return known->second;
}

bool StackFile::may_yet_get_names() const {
  return std::ranges::any_of(generating_code_, [this](int pid) {
    const Process* process = kernel_.processes().find(pid);
    return process != nullptr && !process->zombie();
  });
}

void StackFile::export_to(guest::FileSink& sink) const {
  const std::string folder = guest::samples::kFolder;
  const auto in_folder = [&](const std::string& name) { return folder + "/" + name; };
  export_entry(sink, folder, S_IFDIR | 0755);
  export_entry(sink, in_folder(guest::samples::kStacksName), S_IFREG | 0644, &stacks_, unwritten_);
  export_entry(sink, in_folder(guest::samples::kWeightsName), S_IFREG | 0644, nullptr,
               {reinterpret_cast<const uint8_t*>(weights_.data()), weights_.size() * sizeof(Duration)});
  for (const auto& [name, contents] : files_) {
    export_entry(sink, in_folder(name), S_IFREG | 0644, &contents);
  }
  const PathContext root{kernel_.files().volume().root(), kernel_.files().volume().root()};
  for (const int pid : generating_code_) {
    const std::string name = "perf-" + std::to_string(pid) + ".map";
    if (const auto map = std::dynamic_pointer_cast<RegularFile>(find_stored_node(root, "/tmp/" + name))) {
      export_entry(sink, in_folder(name), S_IFREG | 0644, &map->contents());
    }
  }
}

}  // namespace simclock::kernel
