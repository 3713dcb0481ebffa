#include "guest/kernel/files/system/devices.h"

#include <sys/sysmacros.h>

#include <array>

#include "guest/kernel/antithesis/sdk_outlets.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/system/assertion_output.h"
#include "guest/kernel/files/terminal/sides.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kMemoryMajor = 1;
enum MemoryMinor : uint32_t { kNull = 3, kZero = 5, kFull = 7, kRandom = 8, kUrandom = 9 };
constexpr uint32_t kTerminalMajor = 5;
enum TerminalMinor : uint32_t { kOwnTerminal = 0, kNewTerminal = 2 };
// Among the numbers that Linux leaves for local use. The device is not listed, and only some guests have it.
constexpr uint32_t kAssertionMajor = 240;

struct DeviceEntry {
  std::string_view name;
  uint32_t major = 0, minor = 0;
  const char* link = nullptr;

  [[nodiscard]] uint32_t type() const { return link != nullptr ? S_IFLNK : S_IFCHR; }
};

constexpr DeviceEntry kEntries[] = {
    {"null", kMemoryMajor, kNull},
    {"zero", kMemoryMajor, kZero},
    {"full", kMemoryMajor, kFull},
    {"random", kMemoryMajor, kRandom},
    {"urandom", kMemoryMajor, kUrandom},
    {"tty", kTerminalMajor, kOwnTerminal},
    {"ptmx", kTerminalMajor, kNewTerminal},
    {.name = "fd", .link = "/proc/self/fd"},
    {.name = "stdin", .link = "/proc/self/fd/0"},
    {.name = "stdout", .link = "/proc/self/fd/1"},
    {.name = "stderr", .link = "/proc/self/fd/2"},
};

class OpenDevice final : public NodeFile {
 public:
  OpenDevice(std::shared_ptr<Node> node, int flags, uint32_t minor) : NodeFile(std::move(node), flags), minor_(minor) {}

  Result<size_t> read(Thread& thread, UserBuffer& buffer) override {
    const size_t wanted = minor_ == kNull ? 0 : buffer.remaining();
    std::array<uint8_t, 4096> chunk{};
    for (size_t done = 0; done < wanted; done += chunk.size()) {
      const auto bytes = std::span(chunk).first(std::min(chunk.size(), wanted - done));
      if (minor_ == kRandom || minor_ == kUrandom) {
        thread.kernel().random().fill(bytes);
      }
      if (const size_t copied = buffer.copy_out_until_fault(bytes); copied < bytes.size()) {
        return done + copied > 0 ? Result<size_t>(done + copied) : Errno{EFAULT};
      }
    }
    return wanted;
  }

  Result<size_t> write(Thread& /*thread*/, UserBuffer& buffer) override {
    const size_t count = buffer.remaining();
    buffer.skip(count);
    return minor_ == kFull ? Errno{ENOSPC} : Result<size_t>(count);
  }

  Result<size_t> read_at(Thread& thread, UserBuffer& buffer, uint64_t) override { return read(thread, buffer); }
  Result<size_t> write_at(Thread& thread, UserBuffer& buffer, uint64_t) override { return write(thread, buffer); }
  Result<int64_t> seek(int64_t, int) override { return 0; }
  [[nodiscard]] bool pollable() const override { return minor_ == kRandom; }

  Result<std::shared_ptr<machine::Mappable>> mappable(int, bool) override {
    if (minor_ != kZero) {
      return Errno{ENODEV};
    }
    return nullptr;
  }

 private:
  uint32_t minor_;
};

}  // namespace

void Device::describe(struct stat& status) const {
  Node::describe(status);
  status.st_rdev = number_;
}

bool Device::takes_assertions() {
  return type() == S_IFCHR && major(number_) == kAssertionMajor && volume().kernel().spec().reports_assertions;
}

Result<std::shared_ptr<File>> Device::open(Process& process, int flags) {
  if (takes_assertions()) {
    note_opened_outlet(process);
    return std::make_shared<AssertionOutput>(shared_from_this(), flags);
  }
  const auto is_this = [&](const DeviceEntry& entry) {
    return entry.link == nullptr && makedev(entry.major, entry.minor) == number_;
  };
  if (type() != S_IFCHR || std::ranges::none_of(kEntries, is_this)) {
    return Errno{ENXIO};
  }
  if (major(number_) == kTerminalMajor) {
    const auto open_terminal = minor(number_) == kNewTerminal ? open_new_terminal : open_controlling_terminal;
    return open_terminal(process, shared_from_this(), flags);
  }
  return std::make_shared<OpenDevice>(shared_from_this(), flags, minor(number_));
}

Result<std::shared_ptr<Node>> DeviceDirectory::load(std::string_view name) {
  if (volume().kernel().spec().reports_assertions && "/dev/" + std::string(name) == scenario::kAssertionDevice) {
    return std::make_shared<Device>(info_for(name, S_IFCHR | 0666), makedev(kAssertionMajor, 0));
  }
  const DeviceEntry* entry = std::ranges::find(kEntries, name, &DeviceEntry::name);
  if (entry == std::end(kEntries)) {
    return Errno{ENOENT};
  }
  if (entry->link != nullptr) {
    return std::make_shared<Symlink>(info_for(name, S_IFLNK | 0777), entry->link);
  }
  return std::make_shared<Device>(info_for(name, S_IFCHR | 0666), makedev(entry->major, entry->minor));
}

Result<std::vector<NameAndType>> DeviceDirectory::lower_names() {
  std::vector<NameAndType> names;
  for (const DeviceEntry& entry : kEntries) {
    names.push_back({std::string(entry.name), entry.type()});
  }
  return names;
}

}  // namespace simclock::kernel
