#include "guest/machine/other_memory.h"

#include <memory>

#include "guest/machine/address_space.h"
#include "guest/machine/user_memory.h"

namespace simclock::machine {

namespace {

// In the arena, since host processes do not share their stacks.
struct Access {
  uint64_t address = 0;
  Bytes bytes;
  bool writes = false;
  size_t done = 0;
};

void carry_out(void* context) {
  Access& access = *static_cast<Access*>(context);
  while (access.done < access.bytes.size()) {
    const uint64_t address = access.address + access.done;
    const size_t size = std::min(access.bytes.size() - access.done, kPageSize - address % kPageSize);
    const MutableByteView piece = MutableByteView(access.bytes).subspan(access.done, size);
    if (!(access.writes ? copy_to_user(address, piece) : copy_from_user(piece, address))) {
      break;
    }
    access.done += size;
  }
}

}  // namespace

Bytes read_memory_of(AddressSpace& space, uint64_t address, size_t size) {
  const auto access = std::make_unique<Access>(Access{address, Bytes(size)});
  HostProcesses::visit(space, carry_out, access.get());
  access->bytes.resize(access->done);
  return std::move(access->bytes);
}

size_t write_memory_of(AddressSpace& space, uint64_t address, Bytes bytes) {
  const auto access = std::make_unique<Access>(Access{address, std::move(bytes), true});
  HostProcesses::visit(space, carry_out, access.get());
  return access->done;
}

}  // namespace simclock::machine
