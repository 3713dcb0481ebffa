#pragma once

// What the worker and a VM's init program tell each other.

#include <map>
#include <string>
#include <vector>

#include "base/fields.h"
#include "scenario/scenario.h"

namespace simclock::vm {

// The kernel's first root is a folder with these in it.
inline constexpr const char* kInitFile = "init";
inline constexpr const char* kPlanFile = "plan";
inline constexpr const char* kStagingFolder = "mnt";
// The names by which that folder and the scenario's files are mounted. The host's own tree is "/".
inline constexpr const char* kHostBootFolder = "boot";
inline constexpr const char* kHostBundleFolder = "bundle";

struct BootPlan {
  scenario::Guest guest;  // Its processes have the times of this boot, and kNever if they are not to start.
  std::map<std::string, std::string> etc_files;
  bool is_disk_blank = false;
  bool only_exports = false;  // It hands back the files on the disk at once.
  SIMCLOCK_FIELDS(guest, etc_files, is_disk_blank, only_exports)
};

// The value of SIMCLOCK_ORDER_SIGNAL: a signal for the scenario's processes, negated, or a step of CLOCK_REALTIME.
inline int64_t order_to_signal(uint32_t signal) { return -int64_t{signal}; }
inline int64_t order_to_step(Duration step) { return step.count(); }
// Or only to do what is due.
inline constexpr int64_t kOrderToCatchUp = 0;

// One write to the control device: this, then any bytes.
struct InitNotice {
  enum class Kind : uint32_t {
    kReady,         // Programs can start.
    kStarted,       // `value` is the pid.
    kCannotStart,   // `value` is the errno.
    kToldToStop,    //
    kExited,        // `index` is the pid, and `value` the status.
    kObeyed,        // One order.
    kAllKilled,     // At the end of the run.
    kTrouble,       // The bytes say why init cannot go on.
    kFileBegin,     // `index` is the depth, `value` the mode, and the bytes are its name in its folder.
    kFileId,        // The bytes are its ContentId, if it is a regular file.
    kFileContents,  // `value` is the offset.
    kFileEnd,       // `value` is the size.
    kFileLost,      // As kFileBegin, but `value` is an errno. It may take the place of kFileEnd.
    kFilesDone,
  };
  Kind kind = Kind::kTrouble;
  uint32_t index = 0;
  uint64_t value = 0;
};

}  // namespace simclock::vm
