#include "guest/machine/loader.h"

#include <elf.h>
#include <sys/mman.h>

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "cpu/model.h"
#include "guest/machine/memory/elf_file.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {
namespace {

constexpr uint64_t kStackGap = kMiB;
constexpr uint64_t kLeastRoomForStack = 127 * kMiB;
// With room for AVX-512's registers on any host, since a guest can read it.
constexpr uint64_t kSmallestSignalStack = 2048 + cpu::kWideBytes;
constexpr uint64_t kClockTicksPerSecond = 100;

// Fills a new stack from the top down.
class StackWriter {
 public:
  explicit StackWriter(uint64_t top) : position_(top) {}

  [[nodiscard]] uint64_t position() const { return position_; }
  Result<uint64_t> push(ByteView bytes) {
    position_ -= bytes.size();
    return copy_to_user(position_, bytes) ? Result<uint64_t>{position_} : Errno{E2BIG};
  }
  Result<uint64_t> push(const std::string& text) { return push(as_view({text.c_str(), text.size() + 1})); }
  // Returns their addresses, and a null.
  Result<std::vector<uint64_t>> push_all(const std::vector<std::string>& texts) {
    std::vector<uint64_t> addresses(texts.size() + 1);
    for (size_t index = texts.size(); index-- > 0;) {
      addresses[index] = TRY(push(texts[index]));
    }
    return addresses;
  }
  Result<uint64_t> push_aligned(const std::vector<uint64_t>& words) {
    const size_t size = words.size() * sizeof(uint64_t);
    position_ -= (position_ - size) % 16;
    return push(ByteView{reinterpret_cast<const uint8_t*>(words.data()), size});
  }

 private:
  uint64_t position_;
};

Status map_vdso(AddressSpace& space) {
  return space.install({.range = space.slot().vdso(), .protection = kCodeProtection, .kind = RegionKind::kVdso});
}

Status map_stack(AddressSpace& space, uint64_t bytes, bool executable) {
  const uint64_t top = space.slot().user().end;
  const Range stack{top - page_ceil(bytes), top};
  space.stack_limit = bytes;
  space.layout.mapping_ceiling = std::min(stack.start, top - kLeastRoomForStack) - kStackGap;
  const uint8_t protection = PROT_READ | PROT_WRITE | (executable ? PROT_EXEC : 0);
  return space.install({.range = stack, .protection = protection, .kind = RegionKind::kStack});
}

std::vector<uint64_t> describe_world(const AddressSpace& space, const Program& program) {
  return {AT_SYSINFO_EHDR, space.slot().vdso().start,
          AT_MINSIGSTKSZ,  kSmallestSignalStack,
          AT_HWCAP,        cpu::model_cpuid(1, 0).edx,
          AT_HWCAP2,       0,
          AT_PAGESZ,       kPageSize,
          AT_CLKTCK,       kClockTicksPerSecond,
          AT_FLAGS,        0,
          AT_UID,          program.uid,
          AT_EUID,         program.effective_uid,
          AT_GID,          program.gid,
          AT_EGID,         program.effective_gid,
          AT_SECURE,       program.uid != program.effective_uid || program.gid != program.effective_gid};
}

Status fill_stack(AddressSpace& space, const Program& program, const LoadedElf& executable) {
  ProgramLayout& layout = space.layout;
  StackWriter stack(space.slot().user().end - sizeof(uint64_t));
  const uint64_t path = TRY(stack.push(program.path));
  const std::vector<uint64_t> environment = TRY(stack.push_all(program.environment));
  layout.environment = {stack.position(), path};
  const std::vector<uint64_t> arguments = TRY(stack.push_all(program.arguments));
  layout.arguments = {stack.position(), layout.environment.start};
  const uint64_t platform = TRY(stack.push(std::string("x86_64")));
  const uint64_t random = TRY(stack.push(program.random_bytes));

  layout.auxiliary_vector = describe_world(space, program);
  layout.auxiliary_vector.insert(
      layout.auxiliary_vector.end(),
      {AT_PHDR, executable.headers, AT_PHENT, sizeof(Elf64_Phdr), AT_PHNUM, executable.header_count, AT_BASE,
       layout.interpreter.start, AT_ENTRY, executable.entry, AT_RANDOM, random, AT_EXECFN, path, AT_PLATFORM, platform,
       AT_NULL, 0});
  std::vector<uint64_t> words{program.arguments.size()};
  for (const std::vector<uint64_t>* part : {&arguments, &environment, &std::as_const(layout.auxiliary_vector)}) {
    words.insert(words.end(), part->begin(), part->end());
  }
  layout.stack_start = TRY(stack.push_aligned(words));
  return {};
}

}  // namespace

Result<ElfInfo> inspect_elf(Mappable& file) {
  const ElfFile elf = TRY(ElfFile::read(file));
  return ElfInfo{elf.interpreter(), elf.fixed_address()};
}

void grow_stack(AddressSpace& space, uint64_t limit_bytes) {
  space.stack_limit = limit_bytes;
  const uint64_t top = space.slot().user().end;
  const uint64_t size = page_floor(std::min(limit_bytes, top - space.layout.mapping_ceiling - kStackGap));
  const auto in_reach = space.regions().overlapping({top - size, top});
  if (!in_reach.empty() && in_reach.front().kind == RegionKind::kStack && in_reach.front().range.start > top - size) {
    std::ignore = space.install(in_reach.front().over({top - size, in_reach.front().range.start}));
  }
}

Result<Context> load_program(AddressSpace& space, const Program& program) {
  const ElfFile elf = TRY(ElfFile::read(*program.executable));
  TRY(map_vdso(space));
  TRY(map_stack(space, program.stack_bytes, elf.wants_executable_stack()));
  const LoadedElf executable = TRY(elf.load(space, program.executable));
  space.layout.program_key = hash64(as_view(program.path));
  space.layout.code = executable.range;
  // The break starts at the far end of the slot, where it has the most room to grow.
  space.layout.heap = {space.slot().user().start + kMiB, space.slot().user().start + kMiB};

  Context context;
  context.registers.rip = executable.entry;
  if (program.interpreter) {
    const ElfFile interpreter_elf = TRY(ElfFile::read(*program.interpreter));
    const LoadedElf interpreter = TRY(interpreter_elf.load(space, program.interpreter));
    space.layout.interpreter = interpreter.range;
    context.registers.rip = interpreter.entry;
  }
  TRY(fill_stack(space, program, executable));
  context.registers.rsp = space.layout.stack_start;
  return context;
}

}  // namespace simclock::machine
