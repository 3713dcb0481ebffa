#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <span>
#include <vector>

#include "base/random.h"
#include "base/time.h"

namespace simclock::schedules {

struct Machine;
struct Thread;

// How many there are of something, and the most that there have been.
struct Gauge {
  size_t now = 0;
  size_t most = 0;

  void add(int change) { most = std::max(most, now += change); }
};

struct Process {
  Machine& machine;
  int id = 0;
  bool is_alive = true;  // If not, its threads never run again, and destroy nothing.
  WallTime paused_until;
  Gauge threads;
  Gauge connections;
  std::vector<char> statics;  // The product's static variables, while another process runs.
};

// Runs the threads of many processes on one real thread, one at a time, in an order that only the seed decides. Time
// passes only while all of them wait.
class Scheduler {
 public:
  using Key = const void*;
  static constexpr WallTime kBeginning{1h};
  static constexpr WallTime kNoDeadline = WallTime::max();

  explicit Scheduler(Random& random);
  ~Scheduler();

  // Whether the caller is one of its threads.
  static bool is_running();

  Process& add_process(Machine& machine);
  // Returns the thread's id.
  int start(Process& process, std::function<void()> body);
  [[noreturn]] void run();

  // `action` runs between threads, and must not wait.
  void after(Duration span, std::function<void()> action) { timers_.emplace(now + span, std::move(action)); }
  void wake(Key key);

  // The rest are for its threads. A wait may end early, and returns false once the deadline has passed.
  bool wait(std::span<const Key> keys, WallTime deadline);
  bool wait(Key key, WallTime deadline = kNoDeadline) { return wait({&key, 1}, deadline); }
  void sleep(Duration span);
  // Now and then lets others run first, and seldom for milliseconds.
  void perhaps_yield();
  void join(int thread);
  [[nodiscard]] int thread_id() const;
  [[nodiscard]] Process& process() const;

  // Runs `action` in no time, with no other thread in between. It may kill the caller's process.
  void at_once(const std::function<void()>& action);
  [[nodiscard]] bool is_at_once() const { return is_at_once_; }

  WallTime now = kBeginning;
  uint64_t fingerprint = 0;  // Of every turn so far.

 private:
  static void enter();
  void put_aside(Thread& thread, std::span<const Key> keys, WallTime deadline);
  void make_ready(Thread& thread);
  void give_turn(Thread& thread);
  void leave_turn();

  Random& random_;
  std::list<Process> processes_;
  Process* loaded_ = nullptr;  // Whose statics are in place.
  std::vector<char> first_statics_;
  std::span<char> locals_;  // The program's thread_local variables.
  std::vector<char> first_locals_;
  std::map<int, std::unique_ptr<Thread>> threads_;
  int last_id_ = 1000;
  std::vector<char*> spare_stacks_;
  std::vector<Thread*> ready_;
  std::multimap<Key, Thread*> waiting_;
  std::multimap<WallTime, std::function<void()>> timers_;
  void* own_stack_ = nullptr;
  bool is_at_once_ = false;
};

}  // namespace simclock::schedules
