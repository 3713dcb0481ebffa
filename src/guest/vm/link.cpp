#include "guest/vm/link.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <utility>

#include "base/error.h"
#include "guest/machine/processes/spawning.h"
#include "guest/vm/shared_memory.h"

namespace simclock::vm {

Link::Link() : file_(memfd_create("vm-link", MFD_CLOEXEC)), shared_(share<simclock_link>(file_, "make a VM's link")) {}

Link::~Link() { munmap(&shared_, sizeof shared_); }

std::optional<Link::Message> Link::receive() {
  while (!has_turn_ || read_ >= shared_.request_bytes) {
    if (has_turn_) {
      pass_turn();
    }
    if (!await_turn()) {
      return std::nullopt;
    }
  }
  const ByteView rest = bytes_of(shared_.requests).subspan(read_);
  const auto request = load<simclock_request>(rest.data());
  if (shared_.request_bytes > sizeof shared_.requests || SIMCLOCK_ROOM_FOR(request) > rest.size()) {
    fatal("a VM's link has been overwritten");
  }
  read_ += SIMCLOCK_ROOM_FOR(request);
  return Message{request, rest.subspan(sizeof request, request.size)};
}

void Link::reply(const simclock_reply& reply, ByteView payload) {
  shared_.answer.reply = reply;
  shared_.answer.size = payload.size();
  std::copy_n(payload.data(), payload.size(), shared_.answer.payload);
}

bool Link::offer(simclock_arrival arrival, ByteView packet) {
  arrival.size = packet.size();
  const MutableByteView rest = mutable_bytes_of(shared_.arrivals).subspan(shared_.arrival_bytes);
  if (SIMCLOCK_ROOM_FOR(arrival) > rest.size()) {
    return false;
  }
  std::memcpy(rest.data(), &arrival, sizeof arrival);
  std::memcpy(&rest[sizeof arrival], packet.data(), packet.size());
  shared_.arrival_bytes += SIMCLOCK_ROOM_FOR(arrival);
  return true;
}

size_t Link::withdraw_offers() {
  shared_.arrival_bytes = shared_.arrival_bytes_taken = 0;
  return std::exchange(shared_.arrivals_taken, 0);
}

std::span<const int> Link::host_processes() const {
  const auto pids = std::span(shared_.pids);
  return {pids.begin(), std::ranges::find(pids, 0)};
}

void Link::pass_turn() {
  share_cores();
  has_turn_ = false;
  read_ = shared_.request_bytes = 0;
  std::atomic_ref(shared_.turn).store(SIMCLOCK_KERNELS_TURN, std::memory_order_release);
  syscall(SYS_futex, &shared_.turn, FUTEX_WAKE, 1);
}

bool Link::await_turn() {
  static constexpr timespec kPatience{.tv_nsec = 50'000'000};
  while (std::atomic_ref(shared_.turn).load(std::memory_order_acquire) == SIMCLOCK_KERNELS_TURN) {
    if (syscall(SYS_futex, &shared_.turn, FUTEX_WAIT, SIMCLOCK_KERNELS_TURN, &kPatience) != 0 && errno == ETIMEDOUT) {
      return false;
    }
  }
  return has_turn_ = true;
}

// Passing the turn to another core would cost an interrupt, and all that the caches hold.
void Link::share_cores() {
  if (const int core = sched_getcpu(); std::exchange(core_, core) != core) {
    std::ranges::for_each(host_processes(), machine::spawning::share_cores_with);
  }
}

}  // namespace simclock::vm
