#pragma once

#include "base/bytes.h"
#include "guest/kernel/core/packet_prices.h"
#include "guest/vm/linux/board/wire.h"
#include "scenario/profile.h"

namespace simclock::vm {

// A process guest's prices for its kernel's work, in the picoseconds in which a VM's kernel takes them.
class KernelPrices {
 public:
  explicit KernelPrices(const scenario::Profile& profile);

  [[nodiscard]] const simclock_prices& fixed() const { return fixed_; }
  [[nodiscard]] uint64_t of_call(uint64_t number) const;
  uint64_t of_packet(scenario::Price price, ByteView packet);
  [[nodiscard]] bool is_in_train(ByteView packet) const;
  uint64_t of_looped(uint8_t protocol, size_t size);

 private:
  const scenario::Profile& profile_;
  simclock_prices fixed_;
  kernel::PacketPrices packets_;
};

}  // namespace simclock::vm
