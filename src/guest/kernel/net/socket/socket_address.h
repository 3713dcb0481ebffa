#pragma once

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/bytes.h"
#include "base/result.h"
#include "guest/machine/user_memory.h"

namespace simclock::kernel {

// A name from a program, which may or may not have its terminator.
inline std::string_view text_before_nul(ByteView bytes) { return as_text(bytes).substr(0, as_text(bytes).find('\0')); }

// A sockaddr of any family, with its length.
class SocketAddress {
 public:
  SocketAddress() = default;
  explicit SocketAddress(ByteView bytes) : size_(bytes.size()) { copy_bytes(bytes, bytes_.data()); }

  static Result<SocketAddress> read(machine::UserBytes from, uint32_t size);
  // Writes as much as there is room for.
  Status write(machine::UserBytes to, uint32_t room) const;
  // The same, with the room in `size`, which gets the true length.
  Status write(machine::UserBytes to, machine::UserPtr<int> size) const;

  [[nodiscard]] ByteView bytes() const { return {bytes_.data(), size_}; }
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool has_family(sa_family_t family) const {
    return size_ >= sizeof family && load<sa_family_t>(bytes_.data()) == family;
  }
  template <class T>
  [[nodiscard]] Result<T> as() const {
    return size_ >= sizeof(T) ? Result<T>(load<T>(bytes_.data())) : Errno{EINVAL};
  }

 private:
  size_t size_ = 0;
  std::array<uint8_t, sizeof(sockaddr_storage)> bytes_;
};

}  // namespace simclock::kernel
