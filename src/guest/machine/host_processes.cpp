#include "guest/machine/host_processes.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <string>
#include <utility>

#include "base/error.h"
#include "guest/machine/address_space.h"
#include "guest/machine/arena.h"
#include "guest/machine/host_memory.h"
#include "guest/machine/switch.h"
#include "guest/machine/traps.h"

namespace simclock::machine {
namespace {

constexpr size_t kChildStackBytes = 8 * kMiB;
constexpr size_t kMostUnreaped = 32;
constexpr timespec kLivenessInterval{0, 100'000'000};
// A guest that forks this often in a row, each within so many grants of the last, moves out of the worker.
constexpr uint32_t kQuickForksBeforeMoving = 3;
constexpr uint32_t kGrantsBetweenQuickForks = 200;

int worker_pid = 0;
uint8_t* child_stack = nullptr;

void unmap_guest_memory(Slot slot) {
  host_memory::unmap(slot.process());
  if (HostProcesses::has_low_memory(slot)) {
    host_memory::unmap(kLowMemoryAndStubs);
  }
}

void ensure_alive(int pid) {
  int status = 0;
  if (waitpid(pid, &status, WNOHANG | __WALL) == 0) {
    return;
  }
  Arena::current = nullptr;
  fatal("host process " + std::to_string(pid) + ", which held one of a guest's processes, " +
        (WIFSIGNALED(status) ? std::string("died: ") + strsignal(WTERMSIG(status)) : "exited"));
}

}  // namespace

void HostProcesses::prepare() {
  worker_pid = getpid();
  void* stack = mmap(nullptr, kChildStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) {
    throw_errno("making a stack for host processes");
  }
  child_stack = static_cast<uint8_t*>(stack);
  prepare_courier();
}

HostProcesses::HostProcesses(Slot slot, bool isolate) : slot_(slot), isolate_(isolate) { worker_.pid = worker_pid; }

size_t HostProcesses::child_count() const {
  return std::ranges::count_if(children_, [](const HostProcess& child) { return child.pid != 0; });
}

void HostProcesses::house(AddressSpace& space) {
  const auto spare = std::ranges::find_if(
      children_, [](const HostProcess& child) { return child.pid != 0 && child.space == nullptr; });
  if (worker_can_house(space)) {
    bind(space, worker_);
  } else if (holder_ != &worker_ && holder_->space == nullptr) {
    bind(space, *holder_);
  } else if (spare != children_.end()) {
    bind(space, *spare);
  } else {
    ++empty_starts_;
    bind(space, start_process(false));
  }
  space.host_->has_leftovers = !space.has_turn();
  note_low_memory();
}

void HostProcesses::house_fork(AddressSpace& child) {
  if (holder_ == &worker_) {
    quick_forks_ = std::exchange(grants_since_fork_, 0) < kGrantsBetweenQuickForks ? quick_forks_ + 1 : 1;
    needs_housekeeping_ = true;
  }
  bind(child, start_process(true));
  child.host_->newly_forked = true;
}

void HostProcesses::vacate(AddressSpace& space) {
  HostProcess& host = *space.host_;
  host.space = nullptr;
  host.newly_forked = false;
  host.has_leftovers = true;
  if (&host == holder_) {
    tidy();
  }
  needs_housekeeping_ = true;
}

void HostProcesses::take_turns(Machine& machine, Loop loop) {
  ++grants_since_fork_;
  simclock_clean_x87();
  while (AddressSpace* next = loop(machine)) {
    machine_ = &machine;
    loop_ = loop;
    finished_ = false;
    pass_turn(*next->host_);
    if (finished_) {
      break;
    }
    keep_house();
  }
  keep_house();
}

void HostProcesses::forget_processes() {
  const std::vector<AddressSpace*> homeless = spaces();
  children_.clear();
  unreaped_.clear();
  worker_.pid = worker_pid;
  worker_.space = nullptr;
  holder_ = &worker_;
  const uint32_t starts = empty_starts_;
  for (AddressSpace* space : homeless) {
    house(*space);
  }
  empty_starts_ = starts;
}

void HostProcesses::end_all() {
  for (HostProcess& child : children_) {
    if (child.pid != 0) {
      end_process(child);
    }
  }
  reap();
  worker_.space = nullptr;
  worker_.has_leftovers = true;
  tidy();
}

bool HostProcesses::worker_can_house(const AddressSpace& space) const {
  // Only the worker's own process knows whether its low memory is free.
  return !isolate_ && worker_.space == nullptr &&
         (!space.fixed_address() || (holder_ == &worker_ && low_memory_owner_ == kNoOwner));
}

std::vector<AddressSpace*> HostProcesses::spaces() const {
  std::vector<AddressSpace*> all{worker_.space};
  for (const HostProcess& child : children_) {
    all.push_back(child.space);
  }
  std::erase(all, nullptr);
  return all;
}

void HostProcesses::bind(AddressSpace& space, HostProcess& host) {
  host.space = &space;
  space.host_ = &host;
}

HostProcess& HostProcesses::start_process(bool copy_space) {
  end_spares();
  const auto unused = std::ranges::find(children_, 0, &HostProcess::pid);
  HostProcess& child = unused != children_.end() ? *unused : children_.emplace_back();
  child.turn = 0;
  child.has_leftovers = false;

  host_memory::exclude_guests_from_fork();
  host_memory::include_in_fork(copy_space ? slot_.whole() : slot_.arena());
  if (copy_space && has_low_memory(slot_)) {
    host_memory::include_in_fork(kLowMemoryAndStubs);
  }
  // All are the worker's own children, so that they die with it. They send it no signal.
  const int flags = CLONE_FILES | (holder_ == &worker_ ? 0 : CLONE_PARENT);
  std::pair start{this, &child};
  const auto child_main = [](void* argument) -> int {
    const auto [hosts, self] = *static_cast<decltype(start)*>(argument);
    hosts->serve(*self);
  };
  child.pid = clone(child_main, child_stack + kChildStackBytes, flags, &start);
  if (child.pid < 0) {
    fail_on_host("start a process for a guest (see ulimit -u)");
  }
  return child;
}

void HostProcesses::end_process(HostProcess& host) {
  kill(host.pid, SIGKILL);
  unreaped_.push_back(std::exchange(host.pid, 0));
  needs_housekeeping_ = true;
}

void HostProcesses::end_spares() {
  // A guest that keeps starting programs with vfork keeps a process ready for the next.
  bool keep_one = empty_starts_ > 1;
  for (HostProcess& child : children_) {
    if (child.pid != 0 && child.space == nullptr && &child != holder_ && !std::exchange(keep_one, false)) {
      end_process(child);
    }
  }
}

void HostProcesses::reap() {
  for (const int pid : unreaped_) {
    while (waitpid(pid, nullptr, __WALL) < 0 && errno == EINTR) {
    }
  }
  unreaped_.clear();
}

void HostProcesses::keep_house() {
  if (!needs_housekeeping_) [[likely]] {
    return;
  }
  if (quick_forks_ >= kQuickForksBeforeMoving && worker_.space != nullptr) {
    move_out_of_worker();
  }
  end_spares();
  reap();
  needs_housekeeping_ = false;
}

// A fork of the worker costs time for every mapping of every guest in it. A fork of a host process does not.
void HostProcesses::move_out_of_worker() {
  bind(*worker_.space, start_process(true));
  worker_.space = nullptr;
  worker_.has_leftovers = true;
  tidy();
  quick_forks_ = 0;
}

void HostProcesses::serve(HostProcess& self) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != worker_pid) {
    _exit(1);
  }
  arm_this_process();
  await_turn(self, getpid());
  for (;;) {
    if (errand_ != nullptr) {
      errand_(*this);
      pass_turn(worker_);
      continue;
    }
    simclock_clean_x87();
    AddressSpace* next = loop_(*machine_);
    finished_ = next == nullptr;
    pass_turn(finished_ || unreaped_.size() > kMostUnreaped ? worker_ : *next->host_);
  }
}

void HostProcesses::pass_turn(HostProcess& to) {
  HostProcess& self = *holder_;
  const int own_pid = self.pid;
  self.turn.store(0, std::memory_order_relaxed);
  holder_ = &to;
  to.turn.store(to.pid, std::memory_order_release);
  // A killed process that had this record may still be waiting on the word, and must not use up the wake.
  syscall(SYS_futex, &to.turn, FUTEX_WAKE, INT32_MAX);
  await_turn(self, own_pid);
}

void HostProcesses::await_turn(HostProcess& self, int own_pid) {
  const bool is_worker = &self == &worker_;
  for (int seen = 0; (seen = self.turn.load(std::memory_order_acquire)) != own_pid;) {
    if (syscall(SYS_futex, &self.turn, FUTEX_WAIT, seen, is_worker ? &kLivenessInterval : nullptr) != 0 &&
        errno == ETIMEDOUT) {
      check_holder_alive();
    }
  }
  tidy();
}

void HostProcesses::check_holder_alive() const {
  // The others are running, so the list is not ours to walk; but only the holder's death can leave us waiting.
  const HostProcess* holder = *static_cast<HostProcess* const volatile*>(&holder_);
  const int pid = *static_cast<const volatile int*>(&holder->pid);
  siginfo_t exit{};
  if (holder != &worker_ && pid != 0 && waitid(P_PID, pid, &exit, WEXITED | WNOHANG | WNOWAIT | __WALL) == 0 &&
      exit.si_pid != 0 && holder == holder_ && pid == holder->pid) {
    ensure_alive(pid);
  }
}

void HostProcesses::tidy() {
  HostProcess& self = *holder_;
  if (std::exchange(self.has_leftovers, false)) {
    unmap_guest_memory(slot_);
  }
  note_low_memory();
  if (std::exchange(self.newly_forked, false)) {
    self.space->finish_fork();
  }
}

void HostProcesses::note_low_memory() const {
  if (holder_->space != nullptr && holder_->space->fixed_address()) {
    low_memory_owner_ = slot_.number();
  } else if (has_low_memory(slot_)) {
    low_memory_owner_ = kNoOwner;
  }
}

}  // namespace simclock::machine
