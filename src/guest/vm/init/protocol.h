#pragma once

// What the worker and a VM's init program tell each other.

#include <bit>
#include <string>
#include <vector>

#include "base/fields.h"
#include "guest/corruption_notes.h"
#include "guest/kernel/net/inet/name_server.h"
#include "scenario/scenario.h"

namespace simclock::vm {

// The kernel's first root is a folder with these in it. It also has each scenario::Process under its number, which
// init reads only when it is to start it.
inline constexpr const char* kInitFile = "init";
inline constexpr const char* kPlanFile = "plan";
inline constexpr const char* kKeptSectorsFile = "kept";  // Any number of KeptSectors, each with its bytes behind it.
inline constexpr const char* kSdkLibraryFile = "voidstar";
inline constexpr const char* kStagingFolder = "mnt";
// The names by which that folder, the scenario's files and the tree under the VM's writes are mounted.
inline constexpr const char* kHostBootFolder = "boot";
inline constexpr const char* kHostBundleFolder = "bundle";
inline constexpr const char* kLowerTree = "/";
inline constexpr const char* kFormerLowerTree = "former";  // While the image is changed.

struct ServedNames {
  std::vector<guest::NameBook::Entry> guests;
  kernel::NameServer::State state;
  uint64_t seed = 0;
  uint64_t fault_seed = 0;  // Its own for each guest and boot.
  GuestId own = 0;
  SIMCLOCK_FIELDS(guests, state, seed, fault_seed, own)
};

struct KeptSectors {
  uint32_t inode = 0, generation = 0;
  uint64_t offset = 0, size = 0;
  uint64_t disk = 0;
};

enum class BootPurpose : uint8_t { kRun, kExport, kWriteKeptSectors, kChangeImage, kFindLostDamage };

struct BootPlan {
  scenario::Guest guest;
  std::vector<uint8_t> are_disks_blank;  // By number.
  BootPurpose purpose = BootPurpose::kRun;
  std::optional<ServedNames> names;  // If init is to serve them.
  bool has_control_group = false;
  std::vector<uint64_t> written_copies;  // For a change of image: in order, as SIMCLOCK_FILE_WRITTEN names them.
  std::vector<guest::CorruptionNotes::Place> damage;  // In order. For that, or to find which of it is lost.

  [[nodiscard]] bool is_disk_blank(size_t number = 0) const { return are_disks_blank[number] != 0; }
  SIMCLOCK_FIELDS(guest, are_disks_blank, purpose, names, has_control_group, written_copies, damage)
};

// The value of SIMCLOCK_ORDER_SIGNAL is one of these, negated, or else a step of CLOCK_REALTIME.
struct Order {
  // The first four are as kernel::Services::Init has them, and the last four change kernel::NameServer::State.
  enum class Kind : uint8_t {
    kStart = 1,
    kSignal,
    kKillGroup,
    kKillAll,
    kCorrupt,
    kQuota,
    kNamesLatency,
    kNamesErrors,
    kNamesLoss,
    kMove
  };
  static constexpr double kCertain = 1e9;

  uint32_t subject = 0;  // A process; or thousandths of a core, microseconds, a share of kCertain, or an address.
  uint16_t signal = 0;
  Kind kind = Kind::kStart;
  uint8_t zero = 0;

  [[nodiscard]] int64_t encoded() const { return -std::bit_cast<int64_t>(*this); }
  static Order decode(int64_t order) { return std::bit_cast<Order>(-order); }
};
inline int64_t order_to_step(Duration step) { return step.count(); }

// One write to the control device: this, then any bytes.
struct InitNotice {
  enum class Kind : uint32_t {
    kReady,         // Programs can start.
    kCannotStart,   // `index` is the process, and `value` the errno.
    kCatches,       // The same, with a signal that it is sent.
    kSurvived,      // The same, once it has gone back to sleep.
    kIgnores,       // As kCatches.
    kStarted,       // The same, with its pid.
    kExited,        // The same, with its status.
    kListening,     // `value` is the port.
    kObeyed,        // One order.
    kFlipped,       // `value` is the bit's number, and the bytes are its file's path.
    kCorrupted,     // One `corrupt` event is over.
    kDamageLost,    // The bytes are a CorruptionNotes::Place.
    kSectorFound,   // The same, and `value` is what CorruptionNotes::sum_of gives for its sector.
    kSynced,        // A chore is done, or what an export leaves to another boot is saved.
    kAllKilled,     // At the end of the run.
    kTrouble,       // The bytes say why init cannot go on.
    kFileBegin,     // `index` is the depth, `value` the mode, and the bytes are its name in its folder.
    kFileIdentity,  // `value` is the same for all names of a regular file. If it has come before, the file ends here.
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
