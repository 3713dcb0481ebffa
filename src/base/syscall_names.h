#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace simclock {

// "read", or "syscall_999".
std::string syscall_name(uint64_t number);
std::optional<uint32_t> syscall_number(std::string_view name);

}  // namespace simclock
