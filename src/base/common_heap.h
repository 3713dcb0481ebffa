#pragma once

#include <cstdint>
#include <functional>

#include "base/file_descriptor.h"

namespace simclock {

// Memory in which one process makes an object for itself and for other processes of the same program. It has the same
// address in all, so the object may hold ordinary containers. Afterwards it can only be read. It needs the worker's
// `operator new`. See journal/decisions/cluster/a-workers-share.md.
class CommonHeap {
 public:
  // A process can have one object in each.
  enum class Part : uint8_t {
    kLasting,
    kPassing,  // It may point into the other. Forks do not get it, and another can take its place once it is dropped.
  };

  // The first caller runs `make`, and the others wait for that. Whatever `file` holds is dropped afterwards.
  template <class T>
  static const T& make_once(Part part, const FileDescriptor& file, const std::function<T()>& make) {
    return *static_cast<const T*>(root_of(part, file, [&] { return new T(make()); }));
  }
  static void drop(Part part);

  // Whether `new` must allocate here. Nothing is ever freed.
  static inline bool is_filling = false;
  static void* allocate(size_t size, size_t alignment);
  static bool holds(const void* memory) { return reinterpret_cast<uint64_t>(memory) - kAddress < 2 * kMostBytes; }

 private:
  // Between a worker's own heap and its guests.
  static constexpr uint64_t kAddress = 0xa'7300'0000;
  static constexpr uint64_t kMostBytes = uint64_t{8} << 30;  // In each part.

  static uint8_t* start_of(Part part);
  static const void* root_of(Part part, const FileDescriptor& file, const std::function<const void*()>& make);
};

}  // namespace simclock
