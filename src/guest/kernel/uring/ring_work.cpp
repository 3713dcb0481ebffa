#include "guest/kernel/uring/ring_work.h"

#include <sys/mman.h>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/uring/ring.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {

RingWork::~RingWork() {
  is_ending_ = true;
  process_.has_ring_work = false;
  for (const std::weak_ptr<Ring>& known : rings_) {
    if (const std::shared_ptr<Ring> ring = known.lock()) {
      ring->drop_requests_of(*this);
    }
  }
}

RingWork& RingWork::of(Process& process) {
  if (!process.ring_work) {
    process.ring_work = std::make_shared<RingWork>(process);
  }
  return *process.ring_work;
}

void RingWork::note(Ring& ring) {
  if (std::ranges::none_of(rings_, [&](const auto& known) { return known.lock().get() == &ring; })) {
    std::erase_if(rings_, [](const auto& known) { return known.expired(); });
    rings_.push_back(ring.weak_from_this());
  }
}

void RingWork::add(Ring& ring, uint64_t request, int submitter_tid) {
  ready_.emplace_back(ring.weak_from_this(), request);
  Scheduler& scheduler = process_.kernel().scheduler();
  const bool is_own_step = !scheduler.idle() && &scheduler.current().process() == &process_;
  if (!is_ending_ && !std::exchange(process_.has_ring_work, true) && !is_own_step) {
    wake_a_thread(submitter_tid);
  }
}

// If all wait for the disk, the work waits for the first of them.
void RingWork::wake_a_thread(int preferred_tid) {
  if (!completion_waiters.empty()) {
    completion_waiters.notify();
    return;
  }
  Thread* chosen = nullptr;
  for (Thread* thread : process_.threads()) {
    if (thread->state_letter() != 'D' && (chosen == nullptr || thread->tid() == preferred_tid)) {
      chosen = thread;
    }
  }
  if (chosen != nullptr) {
    chosen->wake();
  }
}

void RingWork::run(Thread& thread) {
  thread.bring_credentials();
  // Requests that keep each other going end once their completions overflow.
  while (!ready_.empty()) {
    const auto [known, request] = std::move(ready_.front());
    ready_.pop_front();
    if (const std::shared_ptr<Ring> ring = known.lock()) {
      ring->attempt(thread, request);
    }
  }
  process_.has_ring_work = false;
  thread.kernel().scheduler().spinners.notify();
}

Result<uint64_t> RingWork::stage() {
  if (stage_ == 0) {
    stage_ = TRY(process_.memory->map(
        {.length = kStageBytes, .protection = PROT_READ | PROT_WRITE, .flags = MAP_PRIVATE | MAP_ANONYMOUS}));
  }
  return stage_;
}

}  // namespace simclock::kernel
