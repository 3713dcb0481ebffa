#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "guest/machine/address_space.h"
#include "guest/machine/context.h"

namespace simclock::machine {

struct ElfInfo {
  std::string interpreter;  // Empty for a static program.
  bool fixed_address = false;
};

// Fails with ENOEXEC. Everything that exec can refuse is found here, before the old program is gone.
Result<ElfInfo> inspect_elf(Mappable& file);

struct Program {
  std::shared_ptr<Mappable> executable;
  std::shared_ptr<Mappable> interpreter;  // Null for a static program.
  std::string path;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  std::array<uint8_t, 16> random_bytes{};
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t effective_uid = 0;
  uint32_t effective_gid = 0;
  uint64_t stack_bytes = 8 << 20;
};

// Maps the program, its interpreter, the vDSO and a stack into an empty space that has the turn.
Result<Context> load_program(AddressSpace& space, const Program& program);

// For a raised limit. As on Linux, the stack has room for about 128 MiB, or for the limit at exec if that was more.
void grow_stack(AddressSpace& space, uint64_t limit_bytes);

}  // namespace simclock::machine
