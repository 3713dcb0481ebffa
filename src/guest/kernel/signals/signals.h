#pragma once

#include <optional>
#include <string>

#include "guest/kernel/core/signal_state.h"
#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

inline constexpr SignalSet kStopSignals =
    signal_bit(SIGSTOP) | signal_bit(SIGTSTP) | signal_bit(SIGTTIN) | signal_bit(SIGTTOU);

enum class Disposition : uint8_t { kHandle, kIgnore, kStop, kTerminate };
Disposition disposition_of(const Process& process, int signal);

// "SIGTERM", or "signal 40".
std::string signal_name(int signal);
// From a wait status: "exited with status 1", or "was killed by SIGTERM".
std::string describe_exit(int status);

// Every other byte is zero.
siginfo_t make_signal_info(int signal, int code);
siginfo_t make_signal_info(int signal, int code, const Process& sender);
// For F_SETSIG: why the descriptor is ready. `reason` is POLL_IN or the like.
siginfo_t make_readiness_info(int signal, int reason, int descriptor);
// What SIGCHLD and waitid say of a child with this wait status.
siginfo_t make_child_info(const Process& child, int status);

// One of its threads may be `asked_first` to take it.
void send_signal(Process& process, const siginfo_t& info, Thread* asked_first = nullptr);
void send_signal(Thread& thread, const siginfo_t& info);
// For a fault: if the thread blocks or ignores the signal, the process dies of it.
void force_signal(Thread& thread, const siginfo_t& info);
// Whatever the process has asked for that signal.
void die_of(Thread& taker, int signal);
// The process exits with this wait status as soon as it has the core.
void doom(Process& process, int status);

// The thread's own, and its process's.
SignalSet pending_signals(Thread& thread);
void discard_signals(Process& process, SignalSet signals);
void set_blocked_signals(Thread& thread, SignalSet blocked);
void refresh_signal_pending(Thread& thread);
// Wakes other threads for the process's pending signals that this one will no longer take.
void pass_on_signals(Thread& thread, SignalSet signals);

// Takes one of the thread's own pending signals, or else one of its process's.
std::optional<siginfo_t> take_signal(Thread& thread, SignalSet wanted);
// Acts on pending signals until one needs its handler, or the process stops or is doomed.
std::optional<siginfo_t> take_handled_signal(Thread& thread);
// For the end of a pause. Its threads have run ahead to their next calls, which would else come before the signals.
void put_signals_before_calls(Process& process);

// Job control.
void stop_process(Process& process, int signal);
void continue_process(Process& process);
// Whenever a thread of a stopped process comes to rest.
void report_stop_if_whole(Process& process);
// For a blocked call that a stop has woken, or a signal that runs no handler.
void disturb_call(Thread& thread);
// Whether no member has a parent elsewhere in its session, which could continue it.
bool is_orphaned_group(ProcessTable& processes, int group);

}  // namespace simclock::kernel
