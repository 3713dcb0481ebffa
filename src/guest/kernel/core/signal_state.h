#pragma once

// What threads and processes hold of signals. The rules are in kernel/signals.

#include <array>
#include <csignal>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

namespace simclock::kernel {

// Bit n - 1 stands for signal n.
using SignalSet = uint64_t;
inline constexpr int kSignalCount = 64;
inline constexpr int kFirstRealtimeSignal = 32;

constexpr SignalSet signal_bit(int signal) { return SignalSet{1} << (signal - 1); }
constexpr bool is_signal(int number) { return number >= 1 && number <= kSignalCount; }
inline constexpr SignalSet kUnblockableSignals = signal_bit(SIGKILL) | signal_bit(SIGSTOP);

// As rt_sigaction takes it.
struct SignalAction {
  static constexpr uint64_t kDefault = 0;
  static constexpr uint64_t kIgnore = 1;

  uint64_t handler = kDefault;
  uint64_t flags = 0;
  uint64_t restorer = 0;
  SignalSet mask = 0;
};
using SignalActions = std::array<SignalAction, kSignalCount>;

// As sigaltstack takes it.
struct AlternateStack {
  uint64_t base = 0;
  uint32_t flags = SS_DISABLE;
  uint32_t padding = 0;
  uint64_t size = 0;
};

class PendingSignals {
 public:
  [[nodiscard]] SignalSet set() const { return set_; }
  [[nodiscard]] const std::vector<siginfo_t>& queue() const { return queue_; }

  // A standard signal that is pending already is lost.
  void add(const siginfo_t& info);
  // Faults first, then the lowest number, then the oldest.
  std::optional<siginfo_t> take(SignalSet wanted);
  void discard(SignalSet signals);
  void discard_those_of_timers();

 private:
  SignalSet set_ = 0;
  std::vector<siginfo_t> queue_;
};

struct ThreadSignals {
  SignalSet blocked = 0;
  SignalSet awaited = 0;  // By sigtimedwait.
  PendingSignals pending;
  AlternateStack alternate_stack;
  // The last fault, as a signal frame shows it.
  uint64_t fault_trap = 0, fault_error = 0, fault_address = 0;
  // The last signal from init or the kernel that it began to handle, and where its frame has the context.
  int handled = 0;
  uint64_t handled_context = 0;
};

struct ProcessSignals {
  [[nodiscard]] SignalAction& action(int signal) const { return (*actions)[signal - 1]; }
  // As for exec: what is ignored stays so, and the rest gets its default.
  void forget_handlers() const;

  std::shared_ptr<SignalActions> actions = std::make_shared<SignalActions>();
  PendingSignals pending;
  int returned_from = 0;  // The last of its threads' `handled` whose handler has returned.
};

}  // namespace simclock::kernel
