#pragma once

// Charges processes for the pages that they touch, fork and give back.
//
// A first touch does not enter this kernel, so pages are counted afterwards. That takes real time, and is done at
// instants that follow from the guest's own history: soon after a new mapping, and otherwise ever more rarely while
// little turns up. What is found is paid for over as long as it took to touch, so that no one request pays for many.

#include <algorithm>
#include <cstdint>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/cpu/speed.h"

namespace simclock::kernel {

[[nodiscard]] Duration attend_to_pages(Thread& thread, Duration stretch);

// A clock read from then on must stop the thread, so that a program which times its first touches sees their price.
inline Instant pages_need_attention_at(const Process& process, Instant now) {
  return std::min(now + (process.pages.next_attention - process.pages.ran), process.pages.overdue);
}

// For each stop of a thread that repeats, before `note_burst`. Adds what stores to probes stand for to the debt.
// It may doom the process.
void note_probed_faults(Process& process, Duration stretch);

// For each stop of a thread, with what it has run since its last clock read. It may doom the process.
// Returns what the thread is to pay now for pages that have been found.
[[nodiscard]] inline Duration note_burst(Thread& thread, Duration stretch) {
  PageAccount& account = thread.process().pages;
  account.ran += stretch;
  if (account.ran >= account.next_attention || thread.kernel().now() >= account.overdue) [[unlikely]] {
    return attend_to_pages(thread, stretch);
  }
  return {};
}

// Before each burst. What a process touched just before a long wait should not make its next work seem dearer.
void settle_pages_after_wait(Thread& thread, const Speed& speed);

// After a call that has changed the process's mappings. `opened` is what it has made ready for first touches.
void note_mapping_call(Process& process, machine::Range opened = {});
// After the process's memory has been forked.
void note_fork(Process& parent);
// Before it leaves its address space, by exit or exec. It does nothing if the process has a `leaver`.
void note_leaving(Process& process);

// For a program that asks. It brings the process's `memory->touched` up to date, unless that has long been in vain.
PageUse count_page_use(Process& process);

}  // namespace simclock::kernel
