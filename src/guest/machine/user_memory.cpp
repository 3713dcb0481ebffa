#include "guest/machine/user_memory.h"

#include <algorithm>
#include <array>
#include <optional>

#include "guest/machine/arena.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {
namespace {

// Where the host has them, if they may be the guest's. An annex is empty unless low memory is displaced.
std::optional<uint64_t> locate(uint64_t address, size_t size) {
  const Slot slot = Slot::holding(reinterpret_cast<uint64_t>(Arena::current));
  if (slot.user().contains(address, size) || slot.vdso().contains(address, size) ||
      (HostProcesses::holds_roamer() && slot.is_surrounded_by(address, size)) || size == 0) {
    return address;
  }
  if (kLowMemory.contains(address, size)) {
    return HostProcesses::has_low_memory(slot) ? address : slot.annex().start + address;
  }
  return std::nullopt;
}

bool cure_fault() {
  const uint64_t address = simclock_switch.copy_fault_address;
  AddressSpace* space = Machine::current().space_with_turn();
  if (space == nullptr) {
    return false;
  }
  if (space->is_displaced() && space->slot().annex().contains(address)) {
    space->put_in_place();
    return true;
  }
  if (simclock_switch.copy_fault_signal == SIGBUS) {
    host_memory::check_bus_error(space->regions().find(address), address);
    return false;
  }
  return space->lift_guard(address, false);
}

template <class Copy>
Status reach(uint64_t address, size_t size, Copy copy) {
  while (const std::optional<uint64_t> place = locate(address, size)) {
    if (copy(reinterpret_cast<void*>(*place))) [[likely]] {
      return {};
    }
    if (!cure_fault()) {
      break;
    }
  }
  return Errno{EFAULT};
}

}  // namespace

Status copy_from_user(MutableByteView to, uint64_t from) {
  return reach(from, to.size(), [&](const void* place) { return simclock_copy(to.data(), place, to.size()); });
}

Status copy_to_user(uint64_t to, ByteView from) {
  return reach(to, from.size(), [&](void* place) { return simclock_copy(place, from.data(), from.size()); });
}

Result<std::string> read_user_string(uint64_t from, size_t limit) {
  std::string text;
  std::array<uint8_t, 256> buffer;
  while (text.size() < limit) {
    // A piece stays inside one page, since the string may end just before a hole.
    const uint64_t address = from + text.size();
    const size_t size = std::min({buffer.size(), limit - text.size(), kPageSize - address % kPageSize});
    TRY(copy_from_user({buffer.data(), size}, address));
    const std::string_view piece = as_text({buffer.data(), size});
    const size_t terminator = piece.find('\0');
    text += piece.substr(0, terminator);
    if (terminator != std::string_view::npos) {
      return text;
    }
  }
  return Errno{ENAMETOOLONG};
}

}  // namespace simclock::machine
