#include "guest/kernel/memory/page_charges.h"

#include <algorithm>
#include <utility>

#include "guest/kernel/memory/guest_memory.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

using machine::AddressSpace;
using machine::Range;
using scenario::Profile;

// Counting may take about a fiftieth of the time that a process runs, and a tenth of what its faults take.
constexpr Duration kIntervalForARegion = 25us;
constexpr Duration kIntervalForARun = 25us;
constexpr Duration kIntervalEarnedByAPage = 5us;
constexpr int kLongestBackOff = 16;
// Faults that lie further apart are under 3% of its time, so it matters little how soon they are charged.
constexpr Duration kIntervalOfASlowPage = 50us;
// A young process is counted whenever its age has doubled, so that its start is not paid for long afterwards.
constexpr Duration kFirstInterval = 100us;
// A limited guest's process that mostly waits is counted this often, too.
constexpr Duration kLongestWaitUnderALimit = 10ms;

// Up to this much for pages that are found after such a wait counts as having passed during it.
constexpr Duration kLongWait = 100ms;
constexpr Duration kMostSettledInAWait = 1ms;

constexpr uint64_t kSmallestWatchedMapping = 64 * machine::kKiB;
constexpr uint64_t kPagesThatRenewAWatch = 16;
// A count looks at each run of pages again. Past this many, it must find more to be worth repeating soon.
constexpr uint64_t kRunsWatchedFreely = 1024;
constexpr Duration kLongestWatchInterval = 256us;
// Servers such as Redis ask for their size many times a second.
// A count holds up every worker that waits for this one, so only growth by this share of the size is news.
constexpr uint32_t kPromptQuestions = 4;
constexpr uint32_t kMostQuestionsForOneCount = 256;
constexpr uint64_t kNewsworthyShare = 16;
constexpr uint64_t kQuestionsOfAHabit = 16;

// Counts are put off to a multiple of this, which keeps time with no program's timer.
constexpr Duration kCountingGrid{1 << 27};
// A process mostly waits if it runs for less than this share of the time.
constexpr int kShareOfAWaiter = 8;

// For a question that follows so many with no news: the first few, then the 16th, the 64th and every 256th.
bool earns_a_count(uint32_t idle_questions) {
  return idle_questions < kPromptQuestions || idle_questions == 16 || idle_questions == 64 ||
         idle_questions % kMostQuestionsForOneCount == 0;
}

// Of the pages that counts have found, those whose faults were in no measured burst: a call's copy touched them.
uint64_t take_unpaid(PageAccount& account, uint64_t pages) {
  const uint64_t paid = std::min(pages, account.timed_faults);
  account.timed_faults -= paid;
  return pages - paid;
}

// The others have probes only to keep to their `memory`. A measured guest pays for the host's own faults.
bool pays_for_probes(const Kernel& kernel) { return kernel.spec().cpu.model == scenario::Cpu::Model::kModelled; }

// Takes in what counts have found, and returns its price.
Duration collect(Process& process) {
  const uint64_t pages = std::exchange(process.memory->touched.pages_added, 0);
  if (pages > 0) {
    process.pages.own.faults += pages;
    enforce_memory_limit(process.kernel());
  }
  return process.kernel().cost_of(&Profile::page_touched, take_unpaid(process.pages, pages));
}

// At the first instant of the grid that is later than that one.
void count_after(Process& process, Instant instant);

void count_now(Process& process) {
  process.memory->count_pages();
  ++process.kernel().chores.page_counts;
  process.pages.counted_at = process.kernel().now();
  process.pages.ran_when_counted = process.pages.ran;
  if (process.page_count) {
    process.page_count->cancel();
  }
  // It may touch any amount before its next count is due, and then sleep for ever.
  if (has_memory_limit(process.kernel())) {
    count_after(process, process.kernel().now() + kLongestWaitUnderALimit);
  }
}

void count_everywhere(Process& process) {
  PageAccount& account = process.pages;
  AddressSpace& memory = *process.memory;
  count_now(process);
  // The rest were of other kinds.
  account.timed_faults = std::min(account.timed_faults, memory.touched.pages_added);
  const bool limited = has_memory_limit(process.kernel());
  const auto found = static_cast<int64_t>(memory.touched.pages_added);
  const Duration usual = kIntervalForARegion * static_cast<int64_t>(memory.regions().size()) +
                         kIntervalForARun * static_cast<int64_t>(memory.touched.run_count());
  account.is_growing = found > 0;
  Duration& interval = account.everywhere.interval;
  const bool grows_quickly = kIntervalOfASlowPage * found > std::min(interval, account.ran / 2);
  interval = (found > 0 && grows_quickly) || limited ? usual - kIntervalEarnedByAPage * found
                                                     : std::clamp(2 * interval, usual, kLongestBackOff * usual);
  account.everywhere.due = account.ran + std::min(interval, std::max(account.ran, kFirstInterval));
  account.overdue = limited ? process.kernel().now() + kLongestWaitUnderALimit : kNever;
}

// What counts have found is paid for from `began` on, over as long as has passed since the last.
void owe_for_pages_found(Process& process, Duration began) {
  PageAccount& account = process.pages;
  const Duration since_last = account.ran - std::exchange(account.last_count, account.ran);
  if (const Duration more = collect(process); more > 0ns) {
    account.debt += more;
    account.repaid_by = std::max(account.repaid_by, began + since_last);
  }
}

class PutOffCount final : public Timer {
 public:
  explicit PutOffCount(Process& process) : Timer(process.kernel().timers(), TimeBase::kTrue), process_(process) {}

 private:
  void on_expiry() override {
    if (process_.memory && process_.pages.leaver == 0) {
      count_everywhere(process_);
      owe_for_pages_found(process_, process_.pages.ran);
      process_.pages.next_attention = {};
      // It needs no further count until it runs.
      if (has_memory_limit(process_.kernel())) {
        cancel();
        process_.pages.overdue = process_.kernel().now();
      }
    }
  }

  Process& process_;
};

void count_after(Process& process, Instant instant) {
  if (!process.page_count) {
    process.page_count = std::make_unique<PutOffCount>(process);
  }
  process.page_count->set(instant - instant.time_since_epoch() % kCountingGrid + kCountingGrid);
}

// A count takes several lookaheads of a data centre, so every worker waits for it. Those of servers that mostly wait
// are therefore made at the same instants in all guests, and so side by side. See
// journal/decisions/engine/the-critical-path.md.
bool put_off_count(Process& process, Duration least_gap) {
  PageAccount& account = process.pages;
  Kernel& kernel = process.kernel();
  const Duration passed = kernel.now() - account.counted_at;
  const Duration ran = account.ran - account.ran_when_counted;
  if (account.last_count == 0ns || passed < least_gap || ran > passed / kShareOfAWaiter || has_memory_limit(kernel)) {
    return false;
  }
  if (!process.page_count || process.page_count->deadline() == kNever) {
    count_after(process, kernel.now());
    // If it gets busy meanwhile, it is counted after all.
    account.everywhere.due = std::max(account.everywhere.due, account.ran + ran / 2);
  }
  return account.ran < account.everywhere.due;
}

void count_in_new_mappings(PageAccount& account, AddressSpace& memory) {
  for (const Range mapping : account.new_mappings) {
    memory.count_pages(mapping);
  }
  Duration& interval = account.in_new_mappings.interval;
  const uint64_t dear_runs = std::max(memory.touched.run_count(), kRunsWatchedFreely) - kRunsWatchedFreely;
  interval =
      memory.touched.pages_added >= kPagesThatRenewAWatch + dear_runs ? 0ns : std::max<Duration>(4 * interval, 1us);
  account.in_new_mappings.due = account.ran + interval;
  if (interval > kLongestWatchInterval) {
    account.new_mappings.clear();
    account.in_new_mappings = {};
  }
}

void watch(PageAccount& account, Range mapping) {
  auto& watched = account.new_mappings;
  if (!watched.empty() && mapping.start <= watched.back().end && watched.back().start <= mapping.end) {
    watched.back() = {std::min(mapping.start, watched.back().start), std::max(mapping.end, watched.back().end)};
  } else {
    watched.erase(watched.begin(), watched.begin() + (watched.size() == watched.capacity() ? 1 : 0));
    watched.push_back(mapping);
  }
  account.in_new_mappings = {.due = account.ran};
  account.idle_questions = 0;
  account.next_attention = {};
}

void charge_for_changes(Process& process) {
  process.kernel().charge(collect(process));
  process.kernel().charge(&Profile::page_freed, std::exchange(process.memory->touched.pages_removed, 0));
}

}  // namespace

Duration attend_to_pages(Thread& thread, Duration stretch) {
  Process& process = thread.process();
  PageAccount& account = process.pages;
  if (!counts_pages(thread.kernel())) {
    account.next_attention = kForever;
    return {};
  }
  const bool whole_is_due = (account.ran >= account.everywhere.due && !put_off_count(process, kCountingGrid)) ||
                            thread.kernel().now() >= account.overdue;
  const bool part_is_due = account.ran >= account.in_new_mappings.due;
  if (part_is_due) {
    count_in_new_mappings(account, *process.memory);
    ++process.kernel().chores.page_counts;
  }
  if (whole_is_due) {
    count_everywhere(process);
  }
  const Duration began = account.ran - stretch;
  if (whole_is_due || part_is_due) {
    owe_for_pages_found(process, began);
  }
  const Duration term = account.repaid_by - began;
  const Duration instalment{term > stretch
                                ? static_cast<int64_t>(__int128{account.debt.count()} * stretch.count() / term.count())
                                : account.debt.count()};
  account.debt -= instalment;
  account.next_attention = account.debt > 0ns ? 0ns : std::min(account.everywhere.due, account.in_new_mappings.due);
  return instalment;
}

void note_probed_faults(Process& process, Duration stretch) {
  PageAccount& account = process.pages;
  if (const uint64_t faults = std::exchange(process.memory->probes.faults, 0); faults > 0) [[unlikely]] {
    enforce_memory_limit(process.kernel());
    if (!pays_for_probes(process.kernel())) {
      return;
    }
    const Duration end = account.ran + stretch;
    account.debt += process.kernel().cost_of(&Profile::page_touched, faults);
    account.repaid_by = account.ran + (end - std::exchange(account.last_probe, end));
    account.next_attention = {};
  }
}

void settle_pages_after_wait(Thread& thread, const Speed& speed) {
  Process& process = thread.process();
  PageAccount& account = process.pages;
  const Instant now = thread.kernel().now();
  Speed speed_then(std::exchange(account.last_speed, speed.thousandths()));
  if (now - std::exchange(account.last_burst, now) < kLongWait || (!account.is_growing && account.debt == 0ns)) {
    return;
  }
  count_everywhere(process);
  account.debt += collect(process);
  const Duration settled = std::min(account.debt, kMostSettledInAWait);
  account.debt -= settled;
  account.next_attention = {};
  const CpuTime time{.system = speed_then.scale(settled)};
  thread.cpu_time += time;
  process.cpu_time += time;
}

void note_mapping_call(Process& process, Range opened) {
  charge_for_changes(process);
  if (!opened.empty() && opened.size() >= kSmallestWatchedMapping) {
    watch(process.pages, opened);
  }
}

void note_fork(Process& parent) {
  charge_for_changes(parent);
  parent.pages.last_probe = parent.pages.ran;
  parent.kernel().charge(&Profile::page_forked, parent.memory->touched.bytes() / machine::kPageSize);
}

void note_leaving(Process& process) {
  PageAccount& account = process.pages;
  if (account.leaver != 0) {
    return;
  }
  // After vfork, the pages are still the parent's.
  if (process.memory.use_count() == 1) {
    machine::TouchedPages& touched = process.memory->touched;
    process.memory->count_pages();
    account.own = account.own.with({touched.pages_added, touched.peak_bytes()});
    const uint64_t probed = std::exchange(process.memory->probes.faults, 0);
    process.kernel().charge(&Profile::page_touched, take_unpaid(account, std::exchange(touched.pages_added, 0)) +
                                                        (pays_for_probes(process.kernel()) ? probed : 0));
    // A shared page is only unmapped, which takes about half of what forking it did.
    const uint64_t shared = touched.shared_bytes() / machine::kPageSize;
    process.kernel().charge(&Profile::page_forked, shared / 2);
    process.kernel().charge(&Profile::page_freed, touched.bytes() / machine::kPageSize - shared);
  }
  process.kernel().charge(account.debt);
  account = {.own = account.own, .childrens = account.childrens};
}

PageUse count_page_use(Process& process) {
  PageAccount& account = process.pages;
  if (!process.memory) {
    return account.own;
  }
  const machine::TouchedPages& touched = process.memory->touched;
  if (touched.bytes() > account.bytes_at_news + account.bytes_at_news / kNewsworthyShare ||
      touched.bytes() < account.bytes_at_news / 2) {
    account.bytes_at_news = touched.bytes();
    account.idle_questions = 0;
  }
  const bool is_habit = ++account.questions >= kQuestionsOfAHabit;
  if (earns_a_count(account.idle_questions++) && !(is_habit && put_off_count(process, 0ns))) {
    count_now(process);
    if (touched.pages_added > 0) {
      account.next_attention = account.everywhere.due = {};
    }
  }
  return account.own.with({touched.pages_added, touched.peak_bytes()});
}

}  // namespace simclock::kernel
