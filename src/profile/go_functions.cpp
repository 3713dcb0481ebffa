#include "profile/go_functions.h"

#include <boost/range/irange.hpp>

#include <algorithm>

namespace simclock::profile {
namespace {

// With the sizes of an instruction and of a pointer.
constexpr uint64_t kMagicOf118 = 0x0801'0000'ffff'fff0;
constexpr uint64_t kMagicOf120 = kMagicOf118 + 1;

// Offsets in the header, and in a function's record.
constexpr uint64_t kCount = 8, kText = 24, kNames = 32, kSteps = 56, kIndex = 64;
constexpr uint64_t kName = 4, kStackSteps = 16, kFlagsOf118 = 37, kFlagsOf120 = 41;
constexpr uint8_t kIsOutermost = 1, kSwitchesStacks = 2;

}  // namespace

template <class T>
T GoFunctions::at(uint64_t offset) const {
  return offset < table_.size() && sizeof(T) <= table_.size() - offset ? load<T>(&table_[offset]) : 0;
}

std::optional<GoFunctions> GoFunctions::find_in(ByteView section, uint64_t text) {
  for (size_t offset = 0; offset < section.size(); offset += sizeof(uint64_t)) {
    GoFunctions found(section.subspan(offset), text);
    if (const auto magic = found.at<uint64_t>(0); magic == kMagicOf118 || magic == kMagicOf120) {
      found.text_ = found.at<uint64_t>(kText) != 0 ? found.at<uint64_t>(kText) : text;
      return found;
    }
  }
  return std::nullopt;
}

// The index has the start of each function's code, and the place of its record.
std::optional<GoFunctions::Frame> GoFunctions::frame_at(uint64_t address) const {
  const auto index = at<uint64_t>(kIndex);
  const auto start_of = [&](uint64_t function) { return text_ + at<uint32_t>(index + 8 * function); };
  const auto functions = boost::irange<uint64_t>(at<uint32_t>(kCount));
  if (address < start_of(0) || address >= start_of(functions.size())) {
    return std::nullopt;
  }
  const uint64_t function = *std::partition_point(functions.begin(), functions.end(),
                                                  [&](uint64_t each) { return start_of(each + 1) <= address; });
  const uint64_t record = index + at<uint32_t>(index + 8 * function + 4);
  const std::string_view name =
      as_text(table_).substr(std::min(at<uint64_t>(kNames) + at<uint32_t>(record + kName), table_.size()));
  const auto flags = at<uint8_t>(record + (at<uint64_t>(0) == kMagicOf118 ? kFlagsOf118 : kFlagsOf120));
  const auto steps = at<uint32_t>(record + kStackSteps);
  return Frame{name.substr(0, name.find('\0')),
               (flags & (kIsOutermost | kSwitchesStacks)) != 0 || steps == 0
                   ? std::nullopt
                   : frame_size(at<uint64_t>(kSteps) + steps, address - start_of(function))};
}

// A step is two numbers: the change in the size, zigzag-coded, and for how much code that holds.
std::optional<uint64_t> GoFunctions::frame_size(uint64_t steps, uint64_t offset) const {
  const auto number = [&] {
    uint64_t value = 0;
    for (unsigned shift = 0, byte = 0x80; byte >= 0x80 && shift < 64; shift += 7) {
      byte = at<uint8_t>(steps++);
      value |= uint64_t{byte & 0x7f} << shift;
    }
    return value;
  };
  uint64_t size = -1;
  for (uint64_t end = 0, change = number(); change != 0; change = number()) {
    size += (change >> 1) ^ -(change & 1);
    end += number();
    if (offset < end) {
      return size;
    }
  }
  return std::nullopt;
}

}  // namespace simclock::profile
