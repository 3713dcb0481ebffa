#pragma once

// Memory that the kernel holds on to, as for an io_uring, whatever the program then does with its addresses. A guest's
// pages exist only while they are mapped, so pinned ones move to a shelter in its address space before they would go.

#include <functional>
#include <memory>
#include <vector>

#include "base/result.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {

class Process;

class Pin {
 public:
  Pin(const std::shared_ptr<machine::AddressSpace>& space, machine::Range range);

  // Where its bytes were when they were pinned, which is how the program names them.
  [[nodiscard]] machine::Range range() const { return range_; }
  // Where that part of them is now, in order.
  [[nodiscard]] std::vector<machine::Range> places_of(machine::Range part) const;
  // Another space has them only if they are shared memory, which it maps at the same addresses.
  [[nodiscard]] bool is_in_reach_of(const machine::AddressSpace& space) const;
  // For a process that does not have them in reach. These fail once their own space has gone.
  [[nodiscard]] bool has_space() const { return !space_.expired(); }
  [[nodiscard]] Result<Bytes> read(machine::Range part) const;
  [[nodiscard]] Status write(uint64_t address, ByteView bytes) const;
  void follow(machine::Range moved, uint64_t to);

 private:
  std::weak_ptr<machine::AddressSpace> space_;
  machine::Range range_;
  std::vector<machine::Range> places_;
  std::optional<machine::SharedWord> shared_start_;
};

// Fails with EFAULT unless the process can write to all of the range.
Result<std::shared_ptr<const Pin>> pin_pages(Process& process, machine::Range range);

// Every call that drops a process's pages does so in `drop`, which changes nothing if it fails.
Status sparing_pinned_pages(Process& process, const std::vector<machine::Range>& dropped,
                            const std::function<Status()>& drop);
void note_moved_pages(Process& process, machine::Range moved, uint64_t to);

// While one lives, the kernel can read and write those places, whatever mprotect has made of them.
class Unprotected {
 public:
  Unprotected(machine::AddressSpace& space, const std::vector<machine::Range>& places);
  Unprotected(const Unprotected&) = delete;
  Unprotected& operator=(const Unprotected&) = delete;
  ~Unprotected();

 private:
  machine::AddressSpace& space_;
  std::vector<std::pair<machine::Range, int>> protections_;
};

}  // namespace simclock::kernel
