#pragma once

// Starts host processes. Each shares the worker's descriptors, is its child and dies with it, and sends it no signal.

#include <atomic>
#include <cstdint>

namespace simclock::machine::spawning {

// What a new process runs. It does not return.
struct Task {
  void (*main)(void* first, void* second);
  void* first;
  void* second;
};

void prepare();
[[nodiscard]] int worker_pid();
// With no system call.
[[nodiscard]] int own_pid();

// A copy of the calling process, with only those guest mappings that host_memory was told to include.
int fork_self(Task task);

// The nursery is an idle copy of the worker, made before that has a guest or a network. Forking costs time for every
// mapping and private page of the process that forks, so it is far cheaper to have the nursery do it.
// These are for the worker's process.
void open_nursery();
[[nodiscard]] bool has_nursery();
int fork_nursery(Task task);

// Lets a process run where the caller may. A worker moves from core to core, and whoever takes its turn must follow.
void share_cores_with(int pid);

// Sets a futex, and wakes whoever waits on it.
void post(std::atomic<int>& word, int value);
// With `patient` false, gives up after a tenth of a second or so, for the caller to see who has died.
bool await(std::atomic<int>& word, int value, bool patient);

// Both are for the worker's process. The first leaves the child to be reaped; the second ends the worker.
[[nodiscard]] bool has_died(int pid);
[[noreturn]] void fail_for_death_of(int pid);

}  // namespace simclock::machine::spawning
