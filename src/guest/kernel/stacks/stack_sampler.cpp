#include "guest/kernel/stacks/stack_sampler.h"

#include "base/exponential.h"
#include "guest/kernel/stacks/wait_names.h"
#include "guest/kernel/trace/call_trace.h"
#include "guest/machine/address_space.h"
#include "guest/machine/machine.h"

namespace simclock::kernel {
namespace {

// Samples come at random, and ever further apart. So a short span is seen in detail, and a long one costs little more.
constexpr Duration kLeastMeanGap = 1us;
constexpr int kGapsInWhatWasSampled = 5000;
// Waits are taken exactly until that has cost this many looks at a thread.
constexpr uint64_t kEffortForExactWaits = 1'000'000;
constexpr uint64_t kEffortOfAStack = 20;

std::optional<uint64_t> call_of(const Thread& thread) {
  return thread.step == Step::kCall ? std::optional(thread.context.registers.rax) : std::nullopt;
}

std::string kernel_frame(std::optional<uint64_t> call) { return call ? "[" + syscall_name(*call) + "]" : "[kernel]"; }

// A thread stops only after a return, so a function with no loop would never be seen. A jump leaves no such word.
uint64_t function_just_left(const machine::Registers& registers) {
  const Result<uint64_t> popped = UserPtr<uint64_t>{registers.rsp - sizeof(uint64_t)}.read();
  return popped && *popped == registers.rip ? machine::Machine::last_return() : 0;
}

// A thread that has been given a core still waits, from the end of its waker's call until that has woken, or has done
// its earlier work.
Instant next_edge_of_a_wait(Scheduler& scheduler, Instant after, Instant latest) {
  for (const Core& core : scheduler.cores()) {
    for (const Instant edge : {core.current != nullptr ? core.current->waits_since : kStart, core.slice_began}) {
      latest = edge > after ? std::min(latest, edge) : latest;
    }
  }
  return latest;
}

}  // namespace

StackSampler::StackSampler(Kernel& kernel, const RestingThreads& resting, const scenario::Sampling& span)
    : kernel_(kernel), resting_(resting), span_(span), file_(kernel), cores_(kernel.scheduler().cores().size()) {}

void StackSampler::pass_until(Instant instant, bool is_paused) {
  if (instant <= seen_until_ || has_ended_) {
    return;
  }
  const Instant from = std::max(std::exchange(seen_until_, instant), span_.from);
  if (const Instant until = std::min(instant, span_.until); span_.off_cpu) {
    for (Instant reached = from; reached < until;) {
      reached = next_edge_of_a_wait(kernel_.scheduler(), reached, until);
      watch_waits(reached, is_paused);
    }
  } else if (from < until && !is_paused) {
    for (size_t core = 0; core < cores_.size(); ++core) {
      watch_core(core, from, until);
    }
  }
  // A failure ends a run without changing what comes before it, which a shorter `duration` might.
  has_ended_ = instant >= span_.until && !file_.may_yet_get_names();
  if (has_ended_) {
    kernel_.outbox().add_failure(std::max(kernel_.now(), span_.until - 1ns), "its stacks have been taken");
  }
}

void StackSampler::after_step() {
  if (const Duration passed = std::min(kernel_.now(), span_.until) - std::max(seen_until_, span_.from);
      passed > 0ns && !span_.off_cpu) {
    Thread& thread = kernel_.scheduler().current();
    spend_in_program(thread.core(), thread, passed);
  }
  pass_until(kernel_.now(), false);
}

Duration StackSampler::draw_gap(Duration sampled) {
  const Duration mean = std::max(sampled / kGapsInWhatWasSampled, kLeastMeanGap);
  return std::chrono::duration_cast<Duration>(mean * draw_exponential(random_));
}

// A sample weighs the time until the next. The gaps have no memory, so on average each stack gets its true time.
template <class Take>
void StackSampler::spend(size_t core, Duration span, Take take) {
  CoreWatch& watch = cores_[core];
  busy_ += span;
  watch.left -= span;
  if (watch.left < 0ns) {
    const Duration gap = draw_gap(busy_);
    watch.last_sample = take();
    file_.weigh(watch.last_sample, gap - std::exchange(watch.left, gap));
  }
}

void StackSampler::spend_in_program(size_t core, Thread& thread, Duration span) {
  Duration& ahead = sampled_ahead_[thread.tid()];
  const Duration sampled = std::min(ahead, span);
  ahead -= sampled;
  spend(core, span - sampled, [&] { return file_.add(thread, ""); });
}

Duration StackSampler::until_next(const Thread& thread) const {
  const Duration left = cores_[thread.core()].left;
  return !span_.off_cpu && span_.from <= kernel_.now() && kernel_.now() + left < span_.until ? left : kForever;
}

void StackSampler::note_part_of_burst(Thread& thread, Duration computed) {
  sampled_ahead_[thread.tid()] += computed;
  spend(thread.core(), computed, [&] { return file_.add(thread, "", function_just_left(thread.context.registers)); });
}

// What a core has yet to do is known ahead: the kernel's work, interrupts, and then what its thread owes.
void StackSampler::watch_core(size_t index, Instant from, Instant until) {
  const Core& core = kernel_.scheduler().cores()[index];
  CoreWatch& watch = cores_[index];
  Duration idle = until - from;
  const auto part = [&](Duration length, Instant end) {
    const Duration within = std::max(std::min(end, until) - std::max(end - length, from), 0ns);
    idle -= within;
    return within;
  };
  spend(index, part(core.work_ahead, core.work_ends), [&] {
    return core.worker != nullptr ? file_.add(core.worker->thread, kernel_frame(watch.call))
                                  : file_.add_without_thread("[kernel];[exit]");
  });
  spend(index, part(core.interrupts_ahead, core.interrupt_ended),
        [&] { return file_.add_without_thread("[kernel];[packets and timers]"); });
  if (core.current != nullptr) {
    Thread& thread = core.current->thread;
    const CpuTime& owed = core.current->owed;
    spend_in_program(index, thread, part(owed.user, core.reached + owed.user));
    spend(index, part(owed.system, core.reached + owed.total()),
          [&] { return file_.add(thread, kernel_frame(call_of(thread))); });
    watch.call = until >= core.reached ? call_of(thread) : watch.call;
  }
  if (const std::vector<Thread*> spinners = resting_.on(index); !spinners.empty()) {
    spend(index, std::max(idle, 0ns), [&] { return file_.add(*spinners[random_.below(spinners.size())], ""); });
  }
  if (until == span_.until && watch.left > 0ns) {
    file_.weigh(watch.last_sample, -std::exchange(watch.left, 0ns));
  }
}

void StackSampler::watch_waits(Instant until, bool is_paused) {
  if (until <= next_look_) {
    return;
  }
  const Instant next =
      std::min(until + (effort_ < kEffortForExactWaits ? 0ns : draw_gap(until - span_.from)), span_.until);
  const Duration weight = next - std::exchange(next_look_, next);
  for (const Process* process : kernel_.processes().all()) {
    for (Thread* thread : process->threads()) {
      ++effort_;
      const Core& core = kernel_.scheduler().cores()[thread->core()];
      const bool is_waking = core.current != nullptr && core.current->waits_since < until && until <= core.slice_began;
      const RunQueueEntry* running = is_waking ? nullptr : core.current;
      if (is_paused) {
        note_wait(*thread, "paused", weight);
      } else if ((running == nullptr || &running->thread != thread) && !thread->spin.is_linked()) {
        note_wait(*thread, thread->runnable() ? "run queue" : cause_of_wait(*thread), weight);
      }
    }
  }
}

void StackSampler::note_wait(Thread& thread, const std::string& cause, Duration weight) {
  const std::string place = thread.step == Step::kCall      ? kernel_frame(call_of(thread)) + ";"
                            : thread.step == Step::kPagedIn ? "[page fault];"
                                                            : "";
  Wait now{thread.cpu_time.user, thread.switches().voluntary + thread.switches().involuntary,
           place + "[wait: " + cause + "]"};
  Wait& last = waits_[thread.tid()];
  if (std::tie(now.cpu_time, now.switches, now.frames) != std::tie(last.cpu_time, last.switches, last.frames)) {
    now.sample = file_.add(thread, now.frames);
    last = std::move(now);
    effort_ += kEffortOfAStack;
  }
  file_.weigh(last.sample, weight);
}

}  // namespace simclock::kernel
