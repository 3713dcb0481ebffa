#include "guest/vm/kernel_prices.h"

#include "guest/kernel/core/call_prices.h"
#include "guest/kernel/core/scheduler.h"
#include "guest/kernel/net/ip/ip_header.h"
#include "guest/world.h"

namespace simclock::vm {
namespace {

using scenario::Profile;

uint64_t count(scenario::Picoseconds time) { return time.count(); }

}  // namespace

KernelPrices::KernelPrices(const Profile& profile)
    : profile_(profile),
      fixed_{.cycle = count(profile.cycle),
             .clock_read = count(profile.clock_read),
             .byte_copied = count(profile.byte_copied),
             .cold_byte_copied = count(profile.cold_byte_copied),
             .warm_copy_bytes = Profile::kWarmCopyBytes,
             .polled_file = count(profile.polled_file),
             .wake_up = count(profile.wake_up),
             .context_switch = count(profile.context_switch),
             .core_wake = count(profile.core_wake),
             .cache_refill = count(profile.cache_miss) * kernel::kMissesAfterAnotherProcess,
             .local_message = count(profile.local_message),
             .connection = count(profile.connection),
             .file_page = count(profile.file_page),
             .page_touched = count(profile.page_touched),
             .page_freed = count(profile.page_freed),
             .page_forked = count(profile.page_forked),
             .signal = count(profile.signal),
             .thread = count(profile.thread),
             .fork = count(profile.fork),
             .exec = count(profile.exec),
             .exit = count(profile.exit),
             .longest_flood = count(kernel::Scheduler::kLongestFlood),
             .flood_for_a_gap = kernel::Scheduler::kFloodForAGap},
      packets_(guest::world().scenario().network.mtu) {}

uint64_t KernelPrices::of_call(uint64_t number) const { return count(profile_.*kernel::price_of_call(number)); }

uint64_t KernelPrices::of_packet(scenario::Price price, ByteView packet) {
  const auto parsed = kernel::parse_ip_packet(packet);
  return count(packets_.of(profile_, price, parsed ? parsed->header.protocol : 0, packet.size()));
}

bool KernelPrices::is_in_train(ByteView packet) const {
  const auto parsed = kernel::parse_ip_packet(packet);
  return parsed && packets_.is_in_train(parsed->header.protocol, packet.size());
}

uint64_t KernelPrices::of_looped(uint8_t protocol, size_t size) {
  const uint64_t sending = count(packets_.of(profile_, &Profile::packet_sent, protocol, size));
  return sending + count(packets_.of(profile_, &Profile::packet_received, protocol, size));
}

}  // namespace simclock::vm
