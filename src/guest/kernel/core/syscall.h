#pragma once

// A handler is a plain function with typed arguments:
//
//   SyscallResult sys_listen(Thread& thread, int fd, int backlog);
//   table.add<sys_listen>(SYS_listen);
//
// It runs at one instant and never suspends. To wait, it returns thread.block(...), and it is called again from the top
// with the same arguments once the thread is woken.

#include <array>
#include <cstdint>
#include <ctime>
#include <type_traits>
#include <utility>

#include "base/result.h"
#include "guest/machine/user_memory.h"

namespace simclock::kernel {

using machine::UserBytes;
using machine::UserPtr;
using machine::UserString;

class Thread;

// Made by Thread::block.
struct Blocked {};

class [[nodiscard]] SyscallResult {
 public:
  SyscallResult(int64_t value) : value_(value) {}
  SyscallResult(Errno error) : value_(-error.code) {}
  SyscallResult(Blocked) : blocked_(true) {}
  SyscallResult(const Status& status) : value_(-status.error().code) {}
  template <class T>
  requires std::is_integral_v<T> SyscallResult(const Result<T>& result)
      : value_(result ? static_cast<int64_t>(*result) : -result.error().code) {}

  [[nodiscard]] bool blocked() const { return blocked_; }
  // As the guest gets it: an error is negative.
  [[nodiscard]] int64_t value() const { return value_; }

 private:
  int64_t value_ = 0;
  bool blocked_ = false;
};

// The handler of a call that always fails.
template <int kError>
SyscallResult sys_fail(Thread&) {
  return Errno{kError};
}

using SyscallArguments = std::array<uint64_t, 6>;
using SyscallHandler = SyscallResult (*)(Thread&, const SyscallArguments&);

// How a trace shows an argument. It follows from the handler's parameter type.
enum class ArgumentKind : uint8_t { kNone, kInt, kUnsigned, kLong, kWord, kPointer, kString, kStrings, kBytes, kTime };
using SyscallSignature = std::array<ArgumentKind, 6>;

// One for the whole worker, filled before any guest exists.
class SyscallTable {
 public:
  template <auto Handler>
  void add(int number) {
    handlers_.at(number) = [](Thread& thread, const SyscallArguments& arguments) {
      return invoke(Handler, thread, arguments);
    };
    signatures_.at(number) = signature_of(Handler);
  }

  [[nodiscard]] SyscallHandler find(uint64_t number) const {
    return number < handlers_.size() ? handlers_[number] : nullptr;
  }
  [[nodiscard]] SyscallSignature signature(uint64_t number) const {
    return number < signatures_.size() ? signatures_[number] : SyscallSignature{};
  }

 private:
  template <class T>
  static constexpr ArgumentKind kind_of() {
    if constexpr (std::is_same_v<T, UserString>) {
      return ArgumentKind::kString;
    } else if constexpr (std::is_same_v<T, UserPtr<UserString>>) {
      return ArgumentKind::kStrings;
    } else if constexpr (std::is_same_v<T, UserPtr<timespec>>) {
      return ArgumentKind::kTime;
    } else if constexpr (std::is_same_v<T, UserBytes>) {
      return ArgumentKind::kBytes;
    } else if constexpr (std::is_class_v<T>) {
      return ArgumentKind::kPointer;
    } else if constexpr (sizeof(T) <= sizeof(int)) {
      return std::is_signed_v<T> ? ArgumentKind::kInt : ArgumentKind::kUnsigned;
    } else {
      return std::is_signed_v<T> ? ArgumentKind::kLong : ArgumentKind::kWord;
    }
  }

  template <class... Arguments>
  static constexpr SyscallSignature signature_of(SyscallResult (*)(Thread&, Arguments...)) {
    return {kind_of<Arguments>()...};
  }

  template <class T>
  static T convert(uint64_t word) {
    if constexpr (std::is_class_v<T>) {
      return T{word};
    } else {
      return static_cast<T>(word);
    }
  }

  template <class... Arguments>
  static SyscallResult invoke(SyscallResult (*handler)(Thread&, Arguments...), Thread& thread,
                              [[maybe_unused]] const SyscallArguments& words) {
    return [&]<size_t... Index>(std::index_sequence<Index...>) {
      return handler(thread, convert<Arguments>(words[Index])...);
    }
    (std::index_sequence_for<Arguments...>{});
  }

  std::array<SyscallHandler, 512> handlers_{};
  std::array<SyscallSignature, 512> signatures_{};
};

// For a structure that a later Linux may have made longer than the `known` bytes.
inline Status check_rest_is_zero(uint64_t address, size_t known, size_t size) {
  constexpr size_t kLargest = 4096;
  if (size > kLargest) {
    return Errno{E2BIG};
  }
  for (; known < size; ++known) {
    if (TRY(UserPtr<uint8_t>{address + known}.read()) != 0) {
      return Errno{E2BIG};
    }
  }
  return {};
}

}  // namespace simclock::kernel
