// HostProcesses' part that passes the turn from one process to another.

#include <sched.h>
#include <unistd.h>

#include <utility>

#include "base/buffer.h"
#include "base/task.h"
#include "guest/machine/address_space.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/cpu/traps.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/processes/host_processes.h"
#include "guest/machine/processes/spawning.h"

namespace simclock::machine {
namespace {

constexpr size_t kMostUnreaped = 32;

}  // namespace

void HostProcesses::take_turns(Machine& machine, Loop loop) {
  const BufferPool::Lending lending(may_borrow());
  ++grants_since_fork_;
  simclock_clean_x87();
  while (AddressSpace* next = loop(machine)) {
    machine_ = &machine;
    loop_ = loop;
    finished_ = false;
    residence_.note_pass_to(*next->host_);
    pass_turn(*next->host_);
    catch_up_store_watch();
    if (finished_) {
      break;
    }
    keep_house();
  }
  clear_low_addresses();
  residence_.end_grant();
  keep_house();
}

void HostProcesses::serve(void* hosts, void* self) noexcept {
  arm_this_process();
  low_memory = {static_cast<HostProcesses*>(hosts)->slot_.annex().start, true};
  BufferPool::stop_lending();
  host_memory::unmap_other_packed_arenas(static_cast<HostProcesses*>(hosts)->slot_);
  static_cast<HostProcesses*>(hosts)->await_turn(*static_cast<HostProcess*>(self), getpid());
  static_cast<HostProcesses*>(hosts)->use_turns();
}

void HostProcesses::use_turns() {
  const Doing doing(Task::kKernel);
  for (;;) {
    if (errand_.run != nullptr) {
      run_errand();
      pass_turn(worker_);
      continue;
    }
    catch_up_store_watch();
    simclock_clean_x87();
    AddressSpace* next = loop_(*machine_);
    finished_ = next == nullptr;
    pass_turn(finished_ || children_.unreaped_count() > kMostUnreaped ? worker_ : *next->host_);
  }
}

void HostProcesses::visit(AddressSpace& space, void (*work)(void*), void* context) {
  if (space.has_turn()) {
    work(context);
    return;
  }
  space.hosts_.visit(*space.host_, work, context);
}

void HostProcesses::visit(HostProcess& host, void (*work)(void*), void* context) {
  visit_ = {work, context, holder_};
  pass_turn(host);
}

void HostProcesses::pass_turn(HostProcess& to) {
  const Doing doing(Task::kSwitching);
  HostProcess& self = *holder_;
  const int own_pid = self.pid;
  give_turn(to);
  await_turn(self, own_pid);
}

void HostProcesses::give_turn(HostProcess& to) {
  clear_low_addresses();
  holder_->turn.store(0, std::memory_order_relaxed);
  holder_ = &to;
  ++passes_;
  if (const int core = sched_getcpu(); &to != &worker_ && std::exchange(to.core, core) != core) {
    spawning::share_cores_with(to.pid);
  }
  spawning::post(to.turn, to.pid);
}

void HostProcesses::await_turn(HostProcess& self, int own_pid) {
  for (;;) {
    while (!spawning::await(self.turn, own_pid, &self != &worker_)) {
      check_holder_alive();
    }
    tidy();
    if (visit_.work == nullptr) [[likely]] {
      return;
    }
    const Visit visit = std::exchange(visit_, {});
    catch_up_store_watch();
    visit.work(visit.context);
    give_turn(*visit.visitor);
  }
}

void HostProcesses::check_holder_alive() {
  // Only the holder's death can leave us waiting. Meanwhile it may pass the turn on, and then be ended on purpose.
  const auto holder_pid = [this] { return std::atomic_ref(std::atomic_ref(holder_).load()->pid).load(); };
  if (const int pid = holder_pid(); pid != 0 && spawning::has_died(pid) && holder_pid() == pid) {
    spawning::fail_for_death_of(pid);
  }
}

}  // namespace simclock::machine
