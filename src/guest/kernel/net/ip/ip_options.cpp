#include "guest/kernel/net/ip/ip_options.h"

#include <netinet/in.h>
#include <netinet/ip.h>

namespace simclock::kernel {
namespace {

constexpr size_t kWord = 4;
constexpr size_t kFlagsOffset = 3;
constexpr uint8_t kOneOverflow = 0x10;

// Empty if there is none of that type, or it is too short to have a pointer.
template <class View>
View find_ip_option(View options, uint8_t type) {
  while (options.size() >= 2 && options[0] != IPOPT_EOL) {
    const size_t size = options[0] == IPOPT_NOP ? 1 : options[IPOPT_OLEN];
    if (options[0] != IPOPT_NOP && (size < 2 || size > options.size())) {
      break;
    }
    if (options[0] == type) {
      return size > (type == IPOPT_TS ? kFlagsOffset : IPOPT_OFFSET) ? options.first(size) : View{};
    }
    options = options.subspan(size);
  }
  return {};
}

// The pointer counts from 1.
MutableByteView room_in(MutableByteView option) {
  const size_t pointer = option[IPOPT_OFFSET];
  return pointer >= IPOPT_MINOFF && pointer <= option.size() ? option.subspan(pointer - 1) : MutableByteView{};
}

void record_word(MutableByteView option, uint32_t word) {
  if (const MutableByteView room = room_in(option); room.size() >= kWord) {
    copy_bytes(bytes_of(htonl(word)), room.data());
    option[IPOPT_OFFSET] += kWord;
  }
}

void record_time(MutableByteView option, Ipv4Address own, Duration realtime) {
  const int form = option[kFlagsOffset] % kOneOverflow;
  const MutableByteView room = room_in(option);
  if (room.empty()) {
    option[kFlagsOffset] += form != IPOPT_TS_PRESPEC ? kOneOverflow : 0;
    return;
  }
  const bool has_room_for_both = room.size() >= 2 * kWord;
  const bool is_asked =
      form == IPOPT_TS_PRESPEC && has_room_for_both && ntohl(load<uint32_t>(room.data())) == own.value;
  if (is_asked || (form == IPOPT_TS_TSANDADDR && has_room_for_both)) {
    record_word(option, own.value);
  } else if (form != IPOPT_TS_TSONLY) {
    return;
  }
  record_word(option, realtime % 24h / 1ms);
}

}  // namespace

Bytes record_arrival(ByteView options, Ipv4Address own, Duration realtime) {
  Bytes recorded(options.begin(), options.end());
  if (const auto route = find_ip_option<MutableByteView>(recorded, IPOPT_RR); !route.empty()) {
    record_word(route, own.value);
  }
  if (const auto times = find_ip_option<MutableByteView>(recorded, IPOPT_TS); !times.empty()) {
    record_time(times, own, realtime);
  }
  return recorded;
}

Bytes options_to_return(ByteView options) {
  Bytes returned;
  append(returned, find_ip_option(options, IPOPT_RR));
  append(returned, find_ip_option(options, IPOPT_TS));
  returned.resize((returned.size() + kWord - 1) / kWord * kWord);
  return returned;
}

}  // namespace simclock::kernel
