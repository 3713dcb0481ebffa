#pragma once

#include <signal.h>

#include "base/time.h"

namespace simclock::machine {

// Comes for every Machine::kTick of CPU time.
inline constexpr int kTickSignal = SIGVTALRM;

// Comes when `set_alarm` says. It stops a thread where a tick would.
inline constexpr int kAlarmSignal = SIGALRM;

// After `first` of real time, and then a few more times, each a `period` after the last was taken. Zeros turn it off.
void set_alarm(Duration first, Duration period);

// Ticks do not stop translated code. This gives how many have come there since it was last called.
int take_translated_ticks();

// Once for each worker. Throws InputError if the host lacks a feature.
void install_traps();
// For a process that runs code in place, and its worker. Translations need no trap, and under a hypervisor one adds
// microseconds to each switch from a process that has it to one that has not. Throws as that does.
void trap_time_stamps();
// Turns on Syscall User Dispatch and the tick, which a new host process does not inherit.
void arm_this_process();

}  // namespace simclock::machine
