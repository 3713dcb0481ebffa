#include "guest/kernel/core/scheduler.h"

#include <algorithm>

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {
namespace {

using State = RunQueueEntry::State;

void charge(Core& core, Thread& thread, const CpuTime& time) {
  core.used += time;
  thread.cpu_time += time;
  thread.process().cpu_time += time;
}

void account(Core& core, RunQueueEntry& entry, const CpuTime& time) {
  charge(core, entry.thread, time);
  entry.runtime += entry.weigh(time.total());
  if (entry.settings().nice > 0) [[unlikely]] {
    core.niced += time.user;
  }
}

// The core's thread pays what it owes with the time that has passed.
void catch_up(Core& core, Instant now) {
  if (now <= core.reached) {
    return;
  }
  if (RunQueueEntry* entry = core.current) {
    const Duration user = std::min(entry->owed.user, now - core.reached);
    const Duration system = std::min(entry->owed.system, now - core.reached - user);
    entry->owed += {-user, -system};
    account(core, *entry, {user, system});
  }
  core.reached = now;
}

bool preempts(const RunQueueEntry& woken, const RunQueueEntry& running, Duration lead) {
  const SchedulingSettings& ours = woken.settings();
  const SchedulingSettings& theirs = running.settings();
  if (ours.priority != theirs.priority) {
    return ours.priority > theirs.priority;
  }
  if (theirs.policy == SCHED_IDLE && ours.policy != SCHED_IDLE) {
    return true;
  }
  return ours.policy != SCHED_BATCH && ours.policy != SCHED_IDLE && running.runtime - woken.runtime > woken.weigh(lead);
}

}  // namespace

void Scheduler::set_up(size_t cores, const Turns& turns, Random random) {
  turns_ = turns;
  cores_.resize(cores);
  random_ = random;
}

const LoadAverage::Loads& Scheduler::load_averages(Instant now) {
  load_.pass_until(now, runnable_ + sleeping_load_);
  return load_.loads();
}

Duration Scheduler::time_in_run_queue(Instant now) const {
  Duration total = waited_;
  for (const RunQueueEntry& entry : queue_) {
    total += std::max(now - entry.waits_since, 0ns);
  }
  return total;
}

Duration Scheduler::time_waited_for_disk(Instant now) const {
  Duration total = waited_for_disk_;
  for (const Core& core : cores_) {
    total += core.disk_waiters * now.time_since_epoch();
  }
  return total;
}

void Scheduler::add(RunQueueEntry& entry, Instant now) {
  end_sleep(entry, now);
  // A child waits out its parent's turn, so that making threads gains nobody a larger share.
  if (std::exchange(entry.state, State::kWoken) == State::kNew) {
    raise_least_runtimes();
    entry.runtime = least_runtime_for(entry) + entry.weigh(turns_.shortest);
  }
  ++runnable_;
  woken_.push_back(&entry);
}

void Scheduler::put_to_sleep(RunQueueEntry& entry, Sleep sleep, Instant now) {
  remove(entry, now);
  entry.sleep = sleep;
  entry.switches.voluntary += sleep != Sleep::kSpinning ? 1 : 0;
  sleeping_load_ += sleep != Sleep::kInterruptible ? 1 : 0;
  if (Core& core = cores_[entry.core]; sleep == Sleep::kForDisk) {
    waited_for_disk_ -= now.time_since_epoch();
    core.disk_wait_so_far -= core.disk_waiters++ == 0 ? core.truly_idle_until(now) : 0ns;
  }
}

void Scheduler::end_sleep(RunQueueEntry& entry, Instant now) {
  load_.pass_until(now, runnable_ + sleeping_load_);
  const Sleep sleep = std::exchange(entry.sleep, Sleep::kInterruptible);
  sleeping_load_ -= sleep != Sleep::kInterruptible ? 1 : 0;
  if (Core& core = cores_[entry.core]; sleep == Sleep::kForDisk) {
    waited_for_disk_ += now.time_since_epoch();
    core.disk_wait_so_far += --core.disk_waiters == 0 ? core.truly_idle_until(now) : 0ns;
  }
}

void Scheduler::end_wait(RunQueueEntry& entry, Instant end) {
  const Duration wait = std::max(end - entry.waits_since, 0ns);
  entry.waited += wait;
  waited_ += wait;
}

void Scheduler::remove(RunQueueEntry& entry, Instant now) {
  load_.pass_until(now, runnable_ + sleeping_load_);
  if (entry.state == State::kRunning) [[likely]] {
    Core& core = cores_[entry.core];
    catch_up(core, now);
    raise_least_runtime(core);
    core.current = nullptr;
    has_vacancy_ = true;
  } else if (entry.state == State::kQueued) {
    queue_.erase(queue_.iterator_to(entry));
    end_wait(entry, now);
  } else {
    woken_.erase(std::ranges::find(woken_, &entry));
  }
  entry.state = State::kAsleep;
  --runnable_;
}

void Scheduler::forget(RunQueueEntry& entry, Instant now) {
  if (entry.runnable()) {
    remove(entry, now);
  }
  end_sleep(entry, now);
  stepper_ = stepper_ == &entry ? nullptr : stepper_;
  for (Core& core : cores_) {
    core.worker = core.worker == &entry ? nullptr : core.worker;
  }
  last_sleeper = last_sleeper == &entry.thread ? nullptr : last_sleeper;
}

void Scheduler::change_settings(RunQueueEntry& entry, const SchedulingSettings& settings, Instant now) {
  if (entry.state == State::kRunning) {
    catch_up(cores_[entry.core], now);
  }
  entry.set_settings(settings);
  if (entry.state == State::kQueued || (entry.state == State::kRunning && !entry.may_use(entry.core))) {
    remove(entry, now);
    add(entry, now);
  }
}

Thread* Scheduler::begin_step(Instant now) {
  Core& core = *next_core_;
  catch_up(core, now);
  if (!queue_.empty() && now >= slice_end(core)) [[unlikely]] {
    end_slice(core, now, 0);
    return nullptr;
  }
  stepping_ = &core;
  stepper_ = core.current;
  return &core.current->thread;
}

Instant Scheduler::undisturbed_until() const {
  Instant first = queue_.empty() ? kNever : slice_end(*stepping_);
  for (const Core& core : cores_) {
    first = &core == stepping_ ? first : std::min(first, core.next_step);
  }
  return first;
}

void Scheduler::settle(Instant now) {
  for (Core& core : cores_) {
    if (core.current != nullptr) {
      catch_up(core, now);
    }
  }
}

void Scheduler::book_kernel_work(Instant now) {
  const auto take_passed = [now](Duration& ahead, Instant end) {
    const Duration passed = ahead - std::clamp(end - now, 0ns, ahead);
    ahead -= passed;
    return passed;
  };
  for (Core& core : cores_) {
    if (core.work_ahead > 0ns) {
      const CpuTime passed{.system = take_passed(core.work_ahead, core.work_ends)};
      if (core.worker != nullptr) {
        charge(core, core.worker->thread, passed);
      } else {
        core.used += passed;
      }
    }
    if (core.interrupts_ahead > 0ns) {
      core.interrupts += take_passed(core.interrupts_ahead, core.interrupt_ended);
    }
  }
}

void Scheduler::scale_kernel_work(Instant now, int64_t numerator, int64_t denominator) {
  // Returns how much later it has become.
  const auto scale = [&](Instant& instant) {
    const Duration rest = instant == kNever ? 0ns : std::max(instant - now, 0ns);
    const Duration added = rest * numerator / denominator - rest;
    instant += added;
    return added;
  };
  for (Core& core : cores_) {
    for (Duration* span : {&core.work_ahead, &core.interrupts_ahead, &core.after_pause.all, &core.after_pause.work,
                           &core.after_pause.interrupts}) {
      *span = *span * numerator / denominator;
    }
    for (Instant* instant : {&core.reached, &core.slice_began, &core.batch_ends, &core.work_ends}) {
      scale(*instant);
    }
    const Duration added_to_interrupts = scale(core.interrupt_ended);
    core.deaf_until += core.deaf_until > now ? added_to_interrupts : 0ns;
  }
}

void Scheduler::set_paused(Instant now, bool paused) {
  for (Core& core : cores_) {
    if (paused && core.reached > now) {
      core.after_pause = {core.reached - now, std::exchange(core.work_ahead, 0ns),
                          std::exchange(core.interrupts_ahead, 0ns)};
      core.reached = core.work_ends = now;
      core.slice_began = std::min(core.slice_began, now);
      core.interrupt_ended = std::min(core.interrupt_ended, now);
    } else if (!paused && core.after_pause.all > 0ns) {
      const auto [all, work, interrupts] = std::exchange(core.after_pause, {});
      core.reached = std::max(core.reached, now);
      core.work_ahead = work;
      core.work_ends = core.reached + work;
      core.reached += all;
      core.interrupts_ahead += interrupts;
      core.interrupt_ended = interrupts > 0ns ? core.reached : core.interrupt_ended;
    }
  }
}

void Scheduler::set_throttled(Instant now, bool throttled) {
  is_throttled_ = throttled;
  has_vacancy_ = true;
  for (Core& core : cores_) {
    if (throttled && core.current != nullptr) {
      catch_up(core, now);
      core.current->waits_since = core.reached;
      ++core.current->switches.involuntary;
      enqueue(*std::exchange(core.current, nullptr));
    }
  }
}

void Scheduler::note_run(Instant now) {
  Core& core = *stepping_;
  if (now > core.reached) {
    account(core, *core.current, {.user = now - std::exchange(core.reached, now)});
  }
  core.just_woken = false;
}

void Scheduler::dispatch(Instant now, Duration kernel_work) {
  // Most steps are of a guest's only runnable thread, and change nothing here.
  if (stepper_ != nullptr && runnable_ == 1 && woken_.empty() && !has_vacancy_ && !yielding_ &&
      kernel_work + switch_work_ == 0ns) [[likely]] {
    next_step_ = stepping_->next_step = stepping_->reached + stepper_->owed.total();
    stepping_ = nullptr;
    stepper_ = nullptr;
    return;
  }
  kernel_work += std::exchange(switch_work_, 0ns) + (woken_.empty() ? 0ns : costs_.wake_up);
  const Instant ready = kernel_work > 0ns ? do_kernel_work(now, kernel_work) : now;
  interrupt_goes_on_ = nullptr;
  if (!woken_.empty()) {
    place_woken(now, ready);
  }
  if (std::exchange(yielding_, false) && stepping_->current == stepper_) {
    end_slice(*stepping_, now, RunQueueEntry::weigh_at_nice_0(2 * turns_.period));
  }
  if (has_vacancy_) {
    fill_idle_cores(now, now);
  }
  stepping_ = nullptr;
  stepper_ = nullptr;
  find_next_step();
}

// Both return when it is done.
Instant Scheduler::do_kernel_work(Instant now, Duration work) {
  if (stepping_ == nullptr) {
    return do_interrupt(now, work);
  }
  if (stepper_ != nullptr) {
    stepper_->runtime += stepper_->weigh(work);
  }
  stepping_->work_ahead += work;
  stepping_->worker = stepper_;
  stepping_->work_ends = stepping_->reached += work;
  return stepping_->reached;
}

// What Linux would drop unseen in a flood, we take in for nothing. The sockets' buffers then overflow instead.
Instant Scheduler::do_interrupt(Instant now, Duration work) {
  interrupt_count_ += interrupt_goes_on_ == nullptr ? 1 : 0;
  Core& core = interrupt_goes_on_ != nullptr ? *interrupt_goes_on_ : core_for_interrupt();
  const Duration waking = interrupt_goes_on_ != nullptr ? 0ns : time_to_wake(core, now);
  latest_interrupted_ = index_of(core);
  const bool was_idle = core.current == nullptr && core.reached < now;
  catch_up(core, now);
  if (now >= core.deaf_until) {
    const Duration gap = std::min(core.reached - core.interrupt_ended, kLongestFlood);
    core.flood = (was_idle ? 0ns : std::max(core.flood - kFloodForAGap * gap, 0ns)) + work;
    core.interrupt_ended = core.reached += waking + work;
    core.interrupts_ahead += work;
    if (core.flood > kLongestFlood) [[unlikely]] {
      core.deaf_until = core.reached + kLongestFlood;
      core.flood = 0ns;
    }
  }
  return core.reached;
}

// A core that has only just become idle is not yet asleep.
Duration Scheduler::time_to_wake(const Core& core, Instant now) const {
  return core.current != nullptr ? 0ns : std::clamp(now - core.reached, 0ns, costs_.core_wake);
}

// As if the NIC had a queue for each core, and chose well.
Core& Scheduler::core_for_interrupt() {
  Core* best = nullptr;
  for (Core& core : cores_) {
    best = core.current == nullptr && (best == nullptr || core.reached < best->reached) ? &core : best;
  }
  if (best == nullptr) {
    last_disturbed_ = last_disturbed_ + 1U < cores_.size() ? last_disturbed_ + 1 : 0;
    best = &cores_[last_disturbed_];
  }
  return *best;
}

void Scheduler::place_woken(Instant now, Instant ready) {
  raise_least_runtimes();
  for (RunQueueEntry* entry : woken_) {
    entry->waits_since = ready;
    keep_in_range(*entry, least_runtime_for(*entry));
    if (is_throttled_) [[unlikely]] {
      enqueue(*entry);
      continue;
    }
    Core* core = queue_.empty() ? idle_core_for(*entry, ready) : nullptr;
    if (core == nullptr) {
      enqueue(*entry);
      fill_idle_cores(now, ready);
      core = entry->state == State::kQueued ? core_to_preempt(*entry, now) : nullptr;
    }
    if (core != nullptr && !waits_for_batch(*entry, *core, now)) {
      give(*core, *entry, now, ready);
    }
    if (entry->state == State::kRunning) {
      cores_[entry->core].just_woken = true;
    }
  }
  woken_.clear();
}

bool Scheduler::waits_for_batch(RunQueueEntry& entry, Core& core, Instant now) {
  if (stepper_ == nullptr || core.current != stepper_ || now >= core.slice_began + costs_.batch ||
      &entry.thread.process() == &stepper_->thread.process() || ++entry.batches_awaited % kWakeUpsForAPromptOne == 0) {
    return false;
  }
  core.batch_ends = core.slice_began + costs_.batch;
  return true;
}

// A core without a thread may still be at the kernel's work. Among those that are free in time, its last comes first.
Core* Scheduler::idle_core_for(const RunQueueEntry& entry, Instant ready) {
  const auto rank = [&](const Core& core) {
    return std::pair(std::max(core.reached, ready + costs_.core_wake), index_of(core) != entry.core);
  };
  Core* best = nullptr;
  for (Core& core : cores_) {
    if (core.current == nullptr && entry.may_use(index_of(core)) && (best == nullptr || rank(core) < rank(*best))) {
      best = &core;
    }
  }
  return best;
}

// No core that it may use is idle.
Core* Scheduler::core_to_preempt(const RunQueueEntry& entry, Instant now) {
  Core* best = nullptr;
  for (Core& core : cores_) {
    if (entry.may_use(index_of(core))) {
      catch_up(core, now);
      keep_in_range(*core.current, core.least_runtime);
      best =
          preempts(entry, *core.current, turns_.preempting_lead) && (best == nullptr || *best->current < *core.current)
              ? &core
              : best;
    }
  }
  return best;
}

void Scheduler::fill_idle_cores(Instant now, Instant ready) {
  has_vacancy_ = false;
  auto idle = is_throttled_ ? 0 : std::ranges::count(cores_, nullptr, &Core::current);
  for (auto next = queue_.begin(); idle > 0 && next != queue_.end();) {
    RunQueueEntry& entry = *next++;
    if (Core* core = idle_core_for(entry, ready)) {
      give(*core, entry, now, ready);
      --idle;
    }
  }
}

RunQueueEntry* Scheduler::first_waiting_for(const Core& core) {
  const auto found =
      std::ranges::find_if(queue_, [&](const RunQueueEntry& entry) { return entry.may_use(index_of(core)); });
  return found != queue_.end() ? &*found : nullptr;
}

Instant Scheduler::slice_end(const Core& core) const {
  const Duration share = turns_.period * cores_.size() / (cores_.size() + queue_.size());
  return std::min(core.slice_began + std::max(share, turns_.shortest), core.batch_ends);
}

void Scheduler::end_slice(Core& core, Instant now, VirtualRuntime tolerated_lead) {
  RunQueueEntry* next = first_waiting_for(core);
  if (next != nullptr) {
    // A thread whose weight is worth more than a core falls behind for as long as it has one. That is no claim either.
    core.current->runtime = std::max(core.current->runtime, next->runtime - longest_lead(*next));
  }
  raise_least_runtime(core);
  keep_in_range(*core.current, core.least_runtime);
  if (next != nullptr && next->runtime - core.current->runtime <= tolerated_lead) {
    give(core, *next, now, now);
  } else {
    core.slice_began = now;
    core.batch_ends = kNever;
  }
}

// Whoever had the core joins the queue.
void Scheduler::give(Core& core, RunQueueEntry& entry, Instant now, Instant ready) {
  Duration waking = time_to_wake(core, now);
  if (stepping_ != nullptr && stepping_ != &core) {
    // Were the delay fixed, a waiter could always come just when its waker held the lock again.
    waking = Duration{random_.below((2 * waking + costs_.context_switch).count())};
  }
  catch_up(core, now);
  entry.thread.process().last_tid_given_a_core = entry.thread.tid();
  if (entry.state == State::kQueued) {
    queue_.erase(queue_.iterator_to(entry));
  }
  if (RunQueueEntry* displaced = std::exchange(core.current, &entry)) {
    displaced->waits_since = core.reached;
    ++displaced->switches.involuntary;
    enqueue(*displaced);
    has_vacancy_ = true;  // It may be allowed a core that this one was not.
  }
  // Where it comes from, runtimes may be far lower.
  entry.runtime = std::max(entry.runtime, core.least_runtime - RunQueueEntry::weigh_at_nice_0(turns_.sleeper_credit()));
  entry.state = State::kRunning;
  entry.core = index_of(core);
  core.slice_began = core.reached = std::max(core.reached, ready + waking);
  end_wait(entry, core.reached);
  core.batch_ends = kNever;
  core.just_woken = false;
  core.owes_switch = entry.owed.total() == 0ns;
  entry.owed.system += core.owes_switch ? 0ns : costs_.context_switch;
  ++context_switches_;
}

void Scheduler::enqueue(RunQueueEntry& entry) {
  entry.state = State::kQueued;
  queue_.insert(entry);
}

// Taking turns never puts it further ahead of another than this.
VirtualRuntime Scheduler::longest_lead(const RunQueueEntry& entry) const {
  return RunQueueEntry::weigh_at_nice_0(turns_.period) + entry.weigh(turns_.period);
}

// A long sleep is no claim to a long turn. Nor is time on a core that nobody else wanted, or could use, a debt.
void Scheduler::keep_in_range(RunQueueEntry& entry, VirtualRuntime least) const {
  entry.runtime = std::clamp(entry.runtime, least - RunQueueEntry::weigh_at_nice_0(turns_.sleeper_credit()),
                             least + longest_lead(entry));
}

void Scheduler::raise_least_runtime(Core& core) {
  const RunQueueEntry* least = first_waiting_for(core);
  least = core.current != nullptr && (least == nullptr || *core.current < *least) ? core.current : least;
  if (least != nullptr) {
    core.least_runtime = std::max(core.least_runtime, least->runtime);
  }
}

void Scheduler::raise_least_runtimes() {
  for (Core& core : cores_) {
    raise_least_runtime(core);
  }
}

// That of the core where it would get the most time.
VirtualRuntime Scheduler::least_runtime_for(const RunQueueEntry& entry) const {
  VirtualRuntime least = 0;
  for (const Core& core : cores_) {
    least = entry.may_use(index_of(core)) ? std::max(least, core.least_runtime) : least;
  }
  return least;
}

// At one instant a woken thread goes first, so that it can take a lock before its waker takes it again.
void Scheduler::find_next_step() {
  next_step_ = kNever;
  for (Core& core : cores_) {
    core.next_step = kNever;
    if (core.current == nullptr) {
      continue;
    }
    core.next_step = core.reached + core.current->owed.total();
    if (!queue_.empty()) {
      core.next_step = std::clamp(slice_end(core), core.reached, core.next_step);
    }
    if (core.next_step < next_step_ || (core.next_step == next_step_ && core.just_woken)) {
      next_step_ = core.next_step;
      next_core_ = &core;
    }
  }
}

}  // namespace simclock::kernel
