#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/bytes.h"

namespace simclock::profile {

// The table by which Go's runtime, from 1.18 on, walks its own stacks. Stripping a program leaves it in.
class GoFunctions {
 public:
  struct Frame {
    std::string_view name;
    std::optional<uint64_t> size;  // From the stack pointer to the return address. Nothing if no caller lies there.
  };

  // Looks for it in a section. `text` is where the code starts, should the table not say.
  static std::optional<GoFunctions> find_in(ByteView section, uint64_t text);

  [[nodiscard]] std::optional<Frame> frame_at(uint64_t address) const;

 private:
  GoFunctions(ByteView table, uint64_t text) : table_(table), text_(text) {}

  // 0 outside the table.
  template <class T>
  [[nodiscard]] T at(uint64_t offset) const;
  [[nodiscard]] std::optional<uint64_t> frame_size(uint64_t steps, uint64_t offset) const;

  ByteView table_;
  uint64_t text_;
};

}  // namespace simclock::profile
