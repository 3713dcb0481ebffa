#include "guest/kernel/trace/call_trace.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/signals/signals.h"
#include "guest/machine/machine.h"

namespace simclock::kernel {
namespace {

struct NamedCall {
  uint64_t number;
  std::string_view name;
};

constexpr NamedCall kNamedCalls[] = {
#include "syscall_names.inc"
};

constexpr size_t kShownBytes = 48;
constexpr size_t kShownStrings = 8;
constexpr size_t kShownStringBytes = 4096;
// A word above this is more likely an address or a set of flags than a count.
constexpr uint64_t kLargestDecimal = 1 << 20;
constexpr int64_t kLargestErrno = 4095;

std::string hexadecimal(uint64_t word) { return fmt::format("{:#x}", word); }

std::string show_word(uint64_t word) { return word <= kLargestDecimal ? std::to_string(word) : hexadecimal(word); }
std::string show_pointer(uint64_t word) { return word == 0 ? "NULL" : hexadecimal(word); }

std::string quote(std::string_view text) {
  constexpr std::string_view kEscaped = "\n\r\t\"\\";
  constexpr std::string_view kEscapes = "nrt\"\\";
  std::string quoted = "\"";
  for (const char letter : text) {
    const auto byte = static_cast<uint8_t>(letter);
    if (const size_t index = kEscaped.find(letter); index != std::string_view::npos) {
      quoted += {'\\', kEscapes[index]};
    } else if (byte < ' ' || byte > '~') {
      quoted += fmt::format("\\x{:02x}", byte);
    } else {
      quoted += letter;
    }
  }
  return quoted + '"';
}

std::string show_string(uint64_t address) {
  const Result<std::string> text = machine::read_user_string(address, kShownStringBytes);
  return text ? quote(*text) : show_pointer(address);
}

std::string show_strings(UserPtr<UserString> list) {
  std::string text = "[";
  for (size_t index = 0;; ++index) {
    const Result<UserString> item = (list + index).read();
    if (!item || !*item || index == kShownStrings) {
      return text + (item && *item ? ", ...]" : "]");
    }
    text += (index > 0 ? ", " : "") + show_string(item->address);
  }
}

std::string show_time(UserPtr<timespec> pointer) {
  const Result<timespec> time = pointer.read();
  return time ? fmt::format("{}.{:09}s", time->tv_sec, time->tv_nsec) : show_pointer(pointer.address);
}

std::string show_bytes(uint64_t address, size_t count) {
  Bytes bytes(std::min(count, kShownBytes));
  if (count == 0 || !machine::copy_from_user(bytes, address)) {
    return show_pointer(address);
  }
  return quote(as_text(bytes)) + (count > bytes.size() ? "..." : "");
}

std::string show_argument(ArgumentKind kind, uint64_t word, size_t bytes_moved) {
  switch (kind) {
    case ArgumentKind::kInt:
      return std::to_string(static_cast<int32_t>(word));
    case ArgumentKind::kUnsigned:
      return show_word(static_cast<uint32_t>(word));
    case ArgumentKind::kLong:
      return std::to_string(static_cast<int64_t>(word));
    case ArgumentKind::kPointer:
      return show_pointer(word);
    case ArgumentKind::kString:
      return show_string(word);
    case ArgumentKind::kStrings:
      return show_strings({word});
    case ArgumentKind::kTime:
      return show_time({word});
    case ArgumentKind::kBytes:
      return show_bytes(word, bytes_moved);
    default:
      return show_word(word);
  }
}

std::string show_call(uint64_t number, const SyscallSignature& signature, const SyscallArguments& arguments,
                      size_t bytes_moved) {
  std::string text = syscall_name(number) + '(';
  for (size_t index = 0; index < signature.size() && signature[index] != ArgumentKind::kNone; ++index) {
    text += (index > 0 ? ", " : "") + show_argument(signature[index], arguments[index], bytes_moved);
  }
  return text + ')';
}

std::string show_result(int64_t value) {
  if (value >= 0 || value < -kLargestErrno) {
    return show_word(value);
  }
  const char* name = strerrorname_np(static_cast<int>(-value));
  return "-1 " + (name != nullptr ? name : std::to_string(-value));
}

}  // namespace

std::string syscall_name(uint64_t number) {
  const auto* found = std::ranges::find(kNamedCalls, number, &NamedCall::number);
  return found != std::end(kNamedCalls) ? std::string(found->name) : "syscall_" + std::to_string(number);
}

void trace_line(Thread& thread, std::string_view text) {
  const std::string line = '[' + std::to_string(thread.tid()) + "] " + std::string(text) + '\n';
  thread.kernel().write_output(guest::OutputStream::kStrace, as_view(line));
}

void trace_fault(Thread& thread, int signal, uint64_t address) {
  trace_line(thread, "fault: " + signal_name(signal) + " for address " + hexadecimal(address) + ", at instruction " +
                         hexadecimal(thread.context.registers.rip));
}

SyscallResult attempt_traced(Thread& thread, const SyscallTable& table, SyscallHandler handler, uint64_t number,
                             const SyscallArguments& arguments) {
  // The arguments are read first, since an exec takes them with it.
  const SyscallSignature signature = table.signature(number);
  const auto show = [&](size_t bytes_moved) {
    thread.kernel().machine().serves_call = false;
    std::string text = show_call(number, signature, arguments, bytes_moved);
    thread.kernel().machine().serves_call = true;
    return text;
  };
  const std::string call = show(0);
  const SyscallResult result = handler(thread, arguments);
  if (thread.step != Step::kCall) {
    trace_line(thread, call + (thread.step == Step::kLoad ? " = 0" : " = ?"));
  } else if (!result.blocked()) {
    const size_t moved = std::max<int64_t>(result.value(), 0);
    trace_line(thread, show(moved) + " = " + show_result(result.value()));
  } else if (!thread.call.retried) {
    trace_line(thread, call + " waits");
  }
  return result;
}

}  // namespace simclock::kernel
