#include "base/syscall_names.h"

#include <algorithm>

namespace simclock {
namespace {

struct NamedCall {
  uint32_t number;
  std::string_view name;
};

constexpr NamedCall kNamedCalls[] = {
#include "syscall_names.inc"
};

}  // namespace

std::string syscall_name(uint64_t number) {
  const auto* found = std::ranges::find(kNamedCalls, number, &NamedCall::number);
  return found != std::end(kNamedCalls) ? std::string(found->name) : "syscall_" + std::to_string(number);
}

std::optional<uint32_t> syscall_number(std::string_view name) {
  const auto* found = std::ranges::find(kNamedCalls, name, &NamedCall::name);
  return found != std::end(kNamedCalls) ? std::optional(found->number) : std::nullopt;
}

}  // namespace simclock
