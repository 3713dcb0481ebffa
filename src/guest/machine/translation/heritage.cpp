#include "guest/machine/translation/heritage.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstdlib>
#include <system_error>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/on_exit.h"
#include "guest/machine/translation/translations.h"

namespace simclock::machine::translation {
namespace {

// The file is a row of these, each before its bytes. The last has none.
struct Extent {
  uint64_t offset = 0;
  uint64_t size = 0;
  uint64_t checksum = 0;  // It goes on from that of the one before.
};

const char* const kPath = std::getenv("SIMCLOCK_TRANSLATIONS");
size_t inherited_blocks = 0;

// The translations point into the worker's program, and into their own second mapping.
uint64_t first_checksum() {
  struct stat program {};
  check_call(stat("/proc/self/exe", &program), "cannot find the worker's program");
  return hash64(bytes_of(std::array<int64_t, 3>{program.st_size, program.st_mtim.tv_sec, program.st_mtim.tv_nsec}),
                Translations::memory().mapping.start);
}

bool visit_extents(ByteView rest, const std::function<bool(const Extent&, ByteView)>& visit) {
  while (rest.size() >= sizeof(Extent)) {
    const auto extent = load<Extent>(rest.data());
    rest = rest.subspan(sizeof extent);
    if (extent.size > rest.size() || !visit(extent, rest.first(extent.size))) {
      return false;
    }
    if (extent.size == 0) {
      return true;
    }
    rest = rest.subspan(extent.size);
  }
  return false;
}

// What was translated from files serves anyone who maps the same bytes. Nothing leads to the rest.
void forget_spaces(Translations& translations) {
  translations.spaces.clear();
  translations.running_space = nullptr;
  translations.running_code = nullptr;
  translations.renewal = {};
  std::fill_n(Translations::tables().bases.begin(), translations.modules.size(), Tables::Base{0, Tables::kAbsent});
}

}  // namespace

void inherit() {
  const FileDescriptor file(kPath != nullptr ? open(kPath, O_RDONLY | O_CLOEXEC) : -1);
  const off_t size = file ? lseek(file.get(), 0, SEEK_END) : 0;
  void* start = size > 0 ? mmap(nullptr, size, PROT_READ, MAP_SHARED | MAP_POPULATE, file.get(), 0) : MAP_FAILED;
  if (start == MAP_FAILED) {
    return;
  }
  const OnExit unmap([&] { munmap(start, size); });
  const ByteView all(static_cast<const uint8_t*>(start), size);
  uint64_t checksum = first_checksum();
  if (!visit_extents(all, [&](const Extent& extent, ByteView bytes) {
        checksum = hash64(bytes, checksum + extent.offset);
        return checksum == extent.checksum;
      })) {
    return;
  }
  const FileDescriptor& memory = Translations::memory().file;
  visit_extents(all, [&](const Extent& extent, ByteView bytes) {
    memory.seek(extent.offset);
    memory.write_all(bytes);
    return true;
  });
  forget_spaces(*Translations::existing());
  Translations::existing()->forget_pages();
  inherited_blocks = Translations::existing()->block_count();
}

size_t count_inherited_blocks() { return inherited_blocks; }

void bequeath() try {
  static bool has_tried = false;
  if (kPath == nullptr || std::exchange(has_tried, true) || Translations::existing() == nullptr ||
      access(kPath, F_OK) == 0) {
    return;
  }
  const std::string partial = std::string(kPath) + ".partial";
  const auto file = FileDescriptor::open(partial, O_WRONLY | O_CREAT | O_EXCL, 0600);
  const auto [memory, mapping] = Translations::memory();
  Extent extent{.checksum = first_checksum()};
  do {
    const off_t data = lseek(memory.get(), static_cast<off_t>(extent.offset + extent.size), SEEK_DATA);
    extent.offset = std::max<off_t>(data, 0);
    extent.size = data < 0 ? 0 : lseek(memory.get(), data, SEEK_HOLE) - data;
    const ByteView bytes(mapping.data() + extent.offset, extent.size);
    extent.checksum = hash64(bytes, extent.checksum + extent.offset);
    file.write_all(bytes_of(extent));
    file.write_all(bytes);
  } while (extent.size > 0);
  rename(partial.c_str(), kPath);
} catch (const std::system_error&) {
  return;  // Later workers translate for themselves.
}

}  // namespace simclock::machine::translation
