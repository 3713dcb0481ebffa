#include "guest/machine/user_memory.h"

#include <algorithm>
#include <array>
#include <vector>

#include "guest/machine/arena.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {
namespace {

constexpr size_t kLargestPiece = 256 * kKiB;

bool is_reachable(uint64_t address, size_t size) {
  const Slot slot = Slot::holding(reinterpret_cast<uint64_t>(Arena::current));
  return slot.user().contains(address, size) || slot.vdso().contains(address, size) ||
         kLowMemory.contains(address, size) || slot.yard().contains(address, size) ||
         (host_memory::is_alone && slot.is_surrounded_by(address, size)) || size == 0;
}

// Pages that are not ready are open for as long as one copy lasts.
class Loans {
 public:
  Loans() = default;
  Loans(const Loans&) = delete;
  ~Loans() {
    for (const Range part : parts_) {
      Machine::current().space_with_turn()->give_back(part);
    }
  }
  // Returns whether anything was lent.
  bool add(Range part) {
    if (!part.empty()) {
      parts_.push_back(part);
    }
    return !part.empty();
  }
  // Empty if there is none.
  [[nodiscard]] Range holding(uint64_t address) const {
    const auto found = std::ranges::find_if(parts_, [&](Range part) { return part.contains(address); });
    return found != parts_.end() ? *found : Range{};
  }

 private:
  std::vector<Range> parts_;
};

bool cure_fault(Range range, PageAccess access, Loans& loans) {
  const uint64_t address = host_memory::guests_address(simclock_switch.copy_fault_address);
  AddressSpace* space = Machine::current().space_with_turn();
  if (space != nullptr && simclock_switch.copy_fault_signal == SIGBUS) {
    host_memory::check_bus_error(space->regions().find(address), address);
    return false;
  }
  if (space != nullptr && space->awaits_page(address, access)) {
    // Fetching one region's pages can close another's. To fetch those again might never end.
    if (const Range lent = loans.holding(address); !lent.empty()) {
      space->lend(lent, access);
      return true;
    }
    return loans.add(space->borrow(address, range, access));
  }
  const bool only_looks = access == PageAccess::kLoad && !Machine::current().serves_call;
  return space != nullptr && (space->lift_guard(address, access) || (!only_looks && space->grow_down_to(address)));
}

Status copy(void* to, const void* from, size_t size, uint64_t user_address, PageAccess access) {
  if (!is_reachable(user_address, size)) [[unlikely]] {
    return Errno{EFAULT};
  }
  Loans loans;
  // A piece starts again after each fault that is cured.
  for (size_t done = 0; done < size;) {
    const size_t piece = std::min(size - done, kLargestPiece);
    if (simclock_copy(static_cast<uint8_t*>(to) + done, static_cast<const uint8_t*>(from) + done, piece)) [[likely]] {
      done += piece;
    } else if (!cure_fault({user_address, user_address + size}, access, loans)) {
      return Errno{EFAULT};
    }
  }
  return {};
}

}  // namespace

Status copy_from_user(MutableByteView to, uint64_t from) {
  return copy(to.data(), host_pointer(from), to.size(), from, PageAccess::kLoad);
}

Status copy_to_user(uint64_t to, ByteView from) {
  return copy(host_pointer(to), from.data(), from.size(), to, PageAccess::kStore);
}

std::optional<uint64_t> find_awaited_byte(uint64_t address, size_t size, PageAccess access) {
  for (const uint64_t byte : {address, address + size - 1}) {
    if (Machine::current().space_with_turn()->awaits_page(byte, access)) {
      return byte;
    }
  }
  return std::nullopt;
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
