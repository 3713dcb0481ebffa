#include "schedules/world/scheduler.h"

#include <cxxabi.h>
#include <link.h>
#include <sys/mman.h>
#include <sys/single_threaded.h>

#include <array>
#include <optional>
#include <utility>

#include "base/error.h"
#include "base/on_exit.h"

extern "C" {
// See statics.ld.
extern char process_statics_begin[];
extern char process_statics_end[];
// swapcontext makes a system call each time.
void switch_stacks(void** from, void* to);
}

asm(R"(
  .pushsection .text
switch_stacks:
  push %rbp; push %rbx; push %r12; push %r13; push %r14; push %r15
  mov %rsp, (%rdi)
  mov %rsi, %rsp
  pop %r15; pop %r14; pop %r13; pop %r12; pop %rbx; pop %rbp
  ret
  .popsection
)");

namespace simclock::schedules {

// What the C++ library keeps for each thread: the exceptions that it is handling, and how many are in flight.
using ExceptionState = std::array<void*, 2>;

struct Thread {
  Scheduler& scheduler;
  Process& process;
  int id = 0;
  std::function<void()> body;
  std::vector<char> locals;
  char* stack = nullptr;
  void* stack_pointer = nullptr;
  ExceptionState exceptions{};
  int error_number = 0;
  bool has_ended = false;
  std::vector<std::multimap<Scheduler::Key, Thread*>::iterator> waits;
  std::optional<std::multimap<WallTime, std::function<void()>>::iterator> alarm;
};

namespace {

constexpr size_t kStackBytes = 1 << 20;
constexpr size_t kGuardBytes = 64 << 10;
constexpr size_t kSavedRegisters = 6;

Thread* current = nullptr;

}  // namespace

Scheduler::Scheduler(Random& random) : random_(random), first_statics_(process_statics_begin, process_statics_end) {
  // The C++ library would else leave out some of its waking.
  __libc_single_threaded = 0;
  // The program itself comes first.
  dl_phdr_info program{};
  dl_iterate_phdr([](dl_phdr_info* found, size_t, void* to) { return *static_cast<dl_phdr_info*>(to) = *found, 1; },
                  &program);
  for (const auto& header : std::span(program.dlpi_phdr, program.dlpi_phnum)) {
    if (header.p_type == PT_TLS) {
      locals_ = {static_cast<char*>(program.dlpi_tls_data), header.p_memsz};
      first_locals_.resize(header.p_memsz);
      std::memcpy(first_locals_.data(), reinterpret_cast<void*>(program.dlpi_addr + header.p_vaddr), header.p_filesz);
    }
  }
}

Scheduler::~Scheduler() = default;

bool Scheduler::is_running() { return current != nullptr; }
int Scheduler::thread_id() const { return current->id; }
Process& Scheduler::process() const { return current->process; }

Process& Scheduler::add_process(Machine& machine) {
  return processes_.emplace_back(Process{.machine = machine, .id = ++last_id_, .statics = first_statics_});
}

int Scheduler::start(Process& process, std::function<void()> body) {
  if (spare_stacks_.empty()) {
    void* stack = mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_STACK, -1, 0);
    ensure(stack != MAP_FAILED && mprotect(stack, kGuardBytes, PROT_NONE) == 0, "there is no room for a stack");
    spare_stacks_.push_back(static_cast<char*>(stack));
  }
  const int id = ++last_id_;
  Thread& thread = *(threads_[id] = std::make_unique<Thread>(
                         Thread{*this, process, id, std::move(body), first_locals_, spare_stacks_.back()}));
  spare_stacks_.pop_back();
  auto* top = reinterpret_cast<void**>(thread.stack + kStackBytes);
  *--top = nullptr;
  *--top = reinterpret_cast<void*>(&enter);
  thread.stack_pointer = top - kSavedRegisters;
  process.threads.add(1);
  ready_.push_back(&thread);
  return id;
}

void Scheduler::enter() {
  std::exchange(current->body, nullptr)();
  current->has_ended = true;
  current->scheduler.leave_turn();
}

void Scheduler::run() {
  while (true) {
    if (ready_.empty()) {
      ensure(!timers_.empty(), "every thread waits for ever");
      const auto timer = timers_.extract(timers_.begin());
      now = std::max(now, timer.key());
      timer.mapped()();
      continue;
    }
    std::swap(ready_[random_.below(ready_.size())], ready_.back());
    Thread& thread = *ready_.back();
    ready_.pop_back();
    if (now < thread.process.paused_until) {
      put_aside(thread, std::array<Key, 1>{&thread.process}, thread.process.paused_until);
    } else if (thread.process.is_alive) {
      give_turn(thread);
    }
  }
}

void Scheduler::give_turn(Thread& thread) {
  fingerprint = mix64(fingerprint + thread.id) + now.time_since_epoch().count();
  if (Process* before = std::exchange(loaded_, &thread.process); before != loaded_) {
    if (before != nullptr) {
      std::copy(process_statics_begin, process_statics_end, before->statics.begin());
    }
    std::ranges::copy(loaded_->statics, process_statics_begin);
  }
  auto& exceptions = *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals());
  std::memcpy(locals_.data(), thread.locals.data(), locals_.size());
  exceptions = thread.exceptions;
  errno = thread.error_number;
  current = &thread;
  switch_stacks(&own_stack_, thread.stack_pointer);
  current = nullptr;
  thread.error_number = errno;
  thread.exceptions = std::exchange(exceptions, {});
  std::memcpy(thread.locals.data(), locals_.data(), locals_.size());
  if (thread.has_ended) {
    thread.process.threads.add(-1);
    wake(&thread);
    spare_stacks_.push_back(thread.stack);
    threads_.erase(int{thread.id});
  }
}

void Scheduler::leave_turn() { switch_stacks(&current->stack_pointer, own_stack_); }

void Scheduler::make_ready(Thread& thread) {
  for (const auto& wait : thread.waits) {
    waiting_.erase(wait);
  }
  thread.waits.clear();
  if (const auto alarm = std::exchange(thread.alarm, std::nullopt)) {
    timers_.erase(*alarm);
  }
  // A killed thread may have waited for what has since been freed, and whether its address is used again is chance.
  if (thread.process.is_alive) {
    ready_.push_back(&thread);
  }
}

// Keys are addresses, which differ from run to run. Those with one key stay in the order in which they came.
void Scheduler::wake(Key key) {
  for (auto first = waiting_.lower_bound(key); first != waiting_.end() && first->first == key;
       first = waiting_.lower_bound(key)) {
    make_ready(*first->second);
  }
}

void Scheduler::put_aside(Thread& thread, std::span<const Key> keys, WallTime deadline) {
  for (const Key key : keys) {
    thread.waits.push_back(waiting_.emplace(key, &thread));
  }
  if (deadline != kNoDeadline) {
    thread.alarm = timers_.emplace(deadline, [this, &thread] {
      thread.alarm.reset();
      make_ready(thread);
    });
  }
}

bool Scheduler::wait(std::span<const Key> keys, WallTime deadline) {
  ensure(!is_at_once_, "what was to take no time has to wait");
  put_aside(*current, keys, deadline);
  leave_turn();
  return now < deadline;
}

void Scheduler::sleep(Duration span) {
  if (!is_at_once_) {
    wait(std::span<const Key>{}, now + span);
  }
}

void Scheduler::perhaps_yield() {
  constexpr uint64_t kOneIn = 8;
  constexpr uint64_t kLongOneIn = 400;
  if (is_at_once_ || random_.below(kOneIn) != 0) {
    return;
  }
  if (random_.below(kLongOneIn) == 0) {
    sleep(Duration(random_.below(Duration(10ms).count())));
  } else if (!ready_.empty()) {
    ready_.push_back(current);
    leave_turn();
  }
}

void Scheduler::join(int thread) {
  while (threads_.contains(thread)) {
    wait(threads_.at(thread).get());
  }
}

void Scheduler::at_once(const std::function<void()>& action) {
  {
    const OnExit restore([this, was = std::exchange(is_at_once_, true)] { is_at_once_ = was; });
    action();
  }
  if (!is_at_once_ && current != nullptr && !current->process.is_alive) {
    leave_turn();
  }
}

}  // namespace simclock::schedules
