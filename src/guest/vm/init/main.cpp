// Process 1 of a VM.
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/serialize.h"
#include "guest/vm/init/init.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {
namespace {

// These take the numbers 0 to 3. Programs inherit the first three.
void open_streams() {
  close_range(0, ~0U, 0);
  open("/dev/null", O_RDONLY);
  open("/dev/simclock/stdout", O_WRONLY);
  open("/dev/simclock/stderr", O_WRONLY);
  open("/dev/simclock/control", O_WRONLY | O_CLOEXEC);
}

void run() {
  // For the programs, and for init's own walks, which hold each level's folders.
  const rlimit open_files{scenario::ResourceLimit::kMostOpenFiles, scenario::ResourceLimit::kMostOpenFiles};
  check_call(setrlimit(RLIMIT_NOFILE, &open_files), "raise the limit on open files");
  const auto plan = decode<BootPlan>(read_file(kPlanFile));
  if (plan.purpose == BootPurpose::kWriteKeptSectors) {
    return write_kept_sectors(plan.guest);
  }
  if (plan.purpose == BootPurpose::kFindLostDamage) {
    return find_lost_damage(plan);
  }
  if (plan.purpose == BootPurpose::kChangeImage) {
    return change_image(plan);
  }
  if (plan.guest.reports_assertions) {
    std::filesystem::copy_file(kSdkLibraryFile, SIMCLOCK_SDK_LIBRARY);
  }
  const FileDescriptor staging = build_root(plan);
  if (plan.purpose != BootPurpose::kExport) {
    set_up_files(plan.guest);
    set_up_network(plan.guest);
    notify({InitNotice::Kind::kReady});
    supervise(plan, staging);
  }
  try {
    export_files(staging, plan.guest, plan.purpose != BootPurpose::kExport);
  } catch (const std::exception&) {
    save_for_another_boot();
    throw;
  }
}

}  // namespace

void notify(const InitNotice& notice, ByteView bytes) {
  Bytes message;
  append(message, bytes_of(notice));
  append(message, bytes);
  check_call(write(kControlDescriptor, message.data(), message.size()), "write to the worker");
}

}  // namespace simclock::vm

int main() {
  using namespace simclock::vm;
  open_streams();
  try {
    run();
  } catch (const std::exception& error) {
    notify({InitNotice::Kind::kTrouble}, simclock::as_view(error.what()));
  }
  while (true) {
    pause();
  }
}
