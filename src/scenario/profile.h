#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "base/time.h"

namespace simclock::scenario {

using Picoseconds = std::chrono::duration<int64_t, std::pico>;

// What one machine's work costs. The defaults are the built-in profile, which is fixed for a release. kPrices says what
// each is for. They add up: a call's price leaves out the bytes, packets and wake-ups that it causes.
struct Profile {
  // Past this much in one call, bytes are taken to come from memory and not from a cache.
  static constexpr uint64_t kWarmCopyBytes = 64 << 10;
  // The most segments in a train, which is what segmentation offload sends at once and GRO puts together: 64 KiB.
  static constexpr int kSegmentsInATrain = 44;

  Picoseconds cycle{210};
  Picoseconds branch_miss{7300};
  Picoseconds cache_miss = 13ns;
  Picoseconds memory_miss = 170ns;

  Picoseconds clock_read = 23ns;
  Picoseconds call = 156ns;
  Picoseconds descriptor_call = 386ns;
  Picoseconds socket_call = 271ns;
  Picoseconds poll_call = 136ns;
  Picoseconds polled_file = 60ns;
  Picoseconds byte_copied{47};
  Picoseconds cold_byte_copied{67};
  Picoseconds wake_up = 540ns;
  Picoseconds context_switch = 1060ns;
  Picoseconds core_wake = 8us;

  Picoseconds packet_sent = 1800ns;
  Picoseconds packet_received = 1800ns;
  Picoseconds packet_offloaded = 22ns;
  Picoseconds local_message = 880ns;
  Picoseconds connection = 4240ns;

  Picoseconds path_call = 860ns;
  Picoseconds open_call = 1350ns;
  Picoseconds name_call = 14600ns;
  Picoseconds file_page = 680ns;

  Picoseconds map_call = 2100ns;
  Picoseconds page_touched = 1540ns;
  Picoseconds page_freed = 300ns;
  Picoseconds page_forked = 75ns;

  Picoseconds signal = 1210ns;
  Picoseconds thread = 19700ns;
  Picoseconds fork = 113us;
  Picoseconds exec = 273us;
  Picoseconds exit = 68us;

  bool operator==(const Profile&) const = default;
  template <class Archive>
  void serialize(Archive& archive);
};

using Price = Picoseconds Profile::*;

struct PriceEntry {
  std::string_view key;
  Price price;
  std::string_view meaning;
};

// Stored in this order, so a new one needs a new format.
inline constexpr auto kPrices = std::to_array<PriceEntry>({
    {"cycle", &Profile::cycle, "the unit in which instructions are priced"},
    {"branch_miss", &Profile::branch_miss, "a mispredicted branch"},
    {"cache_miss", &Profile::cache_miss, "a load that goes to the last-level cache"},
    {"memory_miss", &Profile::memory_miss, "a load that goes to memory"},
    {"clock_read", &Profile::clock_read, "a clock read through the vDSO, or rdtsc"},
    {"call", &Profile::call, "a system call that does next to nothing"},
    {"descriptor_call", &Profile::descriptor_call, "a call on an open file, such as read"},
    {"socket_call", &Profile::socket_call, "a call on a socket, such as recv"},
    {"poll_call", &Profile::poll_call, "poll, select or epoll_wait"},
    {"polled_file", &Profile::polled_file, "each file that those look at"},
    {"byte_copied", &Profile::byte_copied, "each byte read or written"},
    {"cold_byte_copied", &Profile::cold_byte_copied, "the same, past the first 64 KiB of a call"},
    {"wake_up", &Profile::wake_up, "waking a thread"},
    {"context_switch", &Profile::context_switch, "giving a core to another thread"},
    {"core_wake", &Profile::core_wake, "bringing an idle core back to work"},
    {"packet_sent", &Profile::packet_sent, "a packet, or a train of TCP segments, sent"},
    {"packet_received", &Profile::packet_received, "the same, received"},
    {"packet_offloaded", &Profile::packet_offloaded, "each further segment of a train"},
    {"local_message", &Profile::local_message, "a message sent on a Unix socket"},
    {"connection", &Profile::connection, "setting up and closing one end of a connection"},
    {"path_call", &Profile::path_call, "a call that looks up a path, such as stat"},
    {"open_call", &Profile::open_call, "opening a file, socket or pipe"},
    {"name_call", &Profile::name_call, "making, renaming or removing a name"},
    {"file_page", &Profile::file_page, "each page that a write adds to a file"},
    {"map_call", &Profile::map_call, "mmap, munmap, mprotect and their like"},
    {"page_touched", &Profile::page_touched, "the first write to a page"},
    {"page_freed", &Profile::page_freed, "giving that page back"},
    {"page_forked", &Profile::page_forked, "each page that a fork shares"},
    {"signal", &Profile::signal, "running a signal's handler"},
    {"thread", &Profile::thread, "starting a thread"},
    {"fork", &Profile::fork, "starting a process"},
    {"exec", &Profile::exec, "loading a program"},
    {"exit", &Profile::exit, "ending a process"},
});
static_assert(sizeof(Profile) == kPrices.size() * sizeof(Picoseconds));

template <class Archive>
void Profile::serialize(Archive& archive) {
  for (const PriceEntry& entry : kPrices) {
    archive(this->*entry.price);
  }
}

}  // namespace simclock::scenario
