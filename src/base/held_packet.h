#pragma once

#include "base/buffer_page.h"
#include "base/checksum.h"

namespace simclock {

// Does what a NIC would for a TCP segment with no IP options: puts the payload after the headers, and in the checksum.
inline void join_packet(ByteView headers, const HeldBytes& payload, uint8_t* to) {
  constexpr size_t kChecksumOffset = kIpHeaderBytes + 16;
  copy_and_add_to_checksum(payload.parts(), copy_bytes(headers, to), to + kChecksumOffset);
}

}  // namespace simclock
