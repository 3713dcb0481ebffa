#include "unit/scenario/any_text.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const simclock::scenario::AnyText any;
  std::ignore = any.load(std::string(data, data + size));
  return 0;
}
