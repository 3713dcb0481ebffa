#include "guest/kernel/files/system/text.h"

#include <cstdarg>
#include <cstdio>

#include "guest/kernel/core/kernel.h"
#include "guest/world.h"

namespace simclock::kernel {

std::string format(const char* pattern, ...) {
  va_list arguments;
  va_start(arguments, pattern);
  std::string text(std::vsnprintf(nullptr, 0, pattern, arguments), '\0');
  va_end(arguments);
  va_start(arguments, pattern);
  std::vsnprintf(text.data(), text.size() + 1, pattern, arguments);
  va_end(arguments);
  return text;
}

std::string size_line(const char* name, uint64_t bytes) { return format("%s:\t%8lu kB\n", name, bytes / 1024); }

Random identity_stream(const Kernel& kernel, std::string_view purpose) {
  return {guest::world().scenario().seed, kernel.spec().name + "/" + std::string(purpose)};
}

}  // namespace simclock::kernel
