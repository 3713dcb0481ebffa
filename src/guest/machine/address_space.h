#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "guest/machine/mappable.h"

namespace simclock::machine {

struct MapRequest {
  uint64_t address = 0;
  uint64_t length = 0;
  int protection = 0;  // As for mmap, like `flags`.
  int flags = 0;
  std::shared_ptr<Mappable> file;
  uint64_t offset = 0;
};

struct MappingInfo {
  uint64_t start = 0;
  uint64_t end = 0;
  int protection = 0;
  bool shared = false;
  uint64_t offset = 0;
  uint64_t inode = 0;
  std::string name;
};

// Names a word of shared memory, wherever it is mapped.
struct SharedWord {
  uint64_t object = 0;
  uint64_t offset = 0;
};

// One process's memory. It lives in the worker's own address space if it can, and otherwise in a host process of its
// own; a guest cannot tell which. Except where noted, it may be used only while it has the turn (see Machine).
class AddressSpace {
 public:
  ~AddressSpace();  // From any host process.

  Result<uint64_t> map(const MapRequest& request);
  Status unmap(uint64_t address, uint64_t length);
  Status protect(uint64_t address, uint64_t length, int protection);

  Result<std::shared_ptr<AddressSpace>> fork();

  // From any host process.
  [[nodiscard]] bool has_turn() const;
  [[nodiscard]] std::vector<MappingInfo> mappings() const;
  // Nothing if the address is in private memory.
  [[nodiscard]] std::optional<SharedWord> shared_word(uint64_t address) const;
};

}  // namespace simclock::machine
