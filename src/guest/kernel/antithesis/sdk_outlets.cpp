#include "guest/kernel/antithesis/sdk_outlets.h"

#include <fcntl.h>

#include "events/process_notes.h"
#include "guest/kernel/core/mailbox.h"
#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/volume.h"

extern "C" const uint8_t simclock_voidstar_start[], simclock_voidstar_end[];

namespace simclock::kernel {
namespace {

constexpr std::string_view kLocalOutput = "ANTITHESIS_SDK_LOCAL_OUTPUT=";
// Scripts, which have no SDK, append their reports to sdk.jsonl there.
constexpr std::string_view kOutputFolder = "ANTITHESIS_OUTPUT_DIR=";
constexpr std::string_view kReportsFile = "sdk.jsonl";

std::string_view last_name_of(std::string_view path) { return path.substr(path.rfind('/') + 1); }

std::shared_ptr<Node> make_voidstar(Kernel& kernel) {
  const auto file = kernel.files().volume().new_memory_file("libvoidstar.so", 0, 0);
  Bytes image(simclock_voidstar_start, simclock_voidstar_end);
  UserBuffer bytes = UserBuffer::from_kernel(image);
  return file->write(0, bytes) ? file : nullptr;
}

void add_report(const Process& process, std::string_view bytes) {
  const events::AssertionNote note{process.origin, static_cast<uint32_t>(process.pid), bytes};
  process.kernel().outbox().add_note(process.kernel().now(), note.text());
}

}  // namespace

void add_sdk_variables(const Kernel& kernel, std::vector<std::string>& environment) {
  if (!kernel.spec().reports_assertions) {
    return;
  }
  std::erase_if(environment, [](const std::string& each) { return each.starts_with(kLocalOutput); });
  environment.push_back(std::string(kLocalOutput) + scenario::kAssertionDevice);
  if (std::ranges::none_of(environment, [](const std::string& each) { return each.starts_with(kOutputFolder); })) {
    environment.push_back(std::string(kOutputFolder) + "/tmp");
  }
}

std::shared_ptr<Node> sdk_outlet_for(Process& process, std::string_view path, int flags, const Node* found) {
  if (!process.kernel().spec().reports_assertions || (flags & (O_PATH | O_DIRECTORY)) != 0) {
    return nullptr;
  }
  if ((flags & O_ACCMODE) == O_RDONLY) {
    if (found == nullptr) {
      note_missing_file(process, path);
    }
    return found != nullptr && last_name_of(path) == "libvoidstar.so" ? make_voidstar(process.kernel()) : nullptr;
  }
  if (last_name_of(path) != kReportsFile && (found == nullptr || found->name() != kReportsFile)) {
    return nullptr;
  }
  const auto device = find_node(process, AT_FDCWD, scenario::kAssertionDevice);
  return device ? *device : nullptr;
}

void note_missing_file(Process& process, std::string_view path) {
  if (process.kernel().spec().reports_assertions && path == "/usr/lib/libvoidstar.so" &&
      !std::exchange(process.seeks_sdk_outlet, true)) {
    add_report(process, "");
  }
}

void note_opened_outlet(Process& process) {
  if (std::exchange(process.seeks_sdk_outlet, false)) {
    add_report(process, " ");
  }
}

void note_new_name(Process& process, std::string_view old_path, std::string_view new_path) {
  if (process.kernel().spec().reports_assertions && last_name_of(new_path) == kReportsFile &&
      last_name_of(old_path) != kReportsFile) {
    add_report(process, "{\"simclock_unheard\":1}\n");
  }
}

}  // namespace simclock::kernel
