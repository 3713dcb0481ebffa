#include "guest/vm/kernel_prices.h"

#include "guest/kernel/core/call_prices.h"
#include "guest/kernel/core/scheduler.h"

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
             .packet_sent = count(profile.packet_sent),
             .packet_received = count(profile.packet_received),
             .packet_offloaded = count(profile.packet_offloaded),
             .segments_in_a_train = Profile::kSegmentsInATrain,
             .longest_flood = count(kernel::Scheduler::kLongestFlood),
             .flood_for_a_gap = kernel::Scheduler::kFloodForAGap} {}

uint64_t KernelPrices::of_call(uint64_t number) const { return count(profile_.*kernel::price_of_call(number)); }

}  // namespace simclock::vm
