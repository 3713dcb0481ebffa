#pragma once

#include <filesystem>
#include <memory>

#include "guest/devices/disk_queue.h"
#include "guest/kernel/net/inet/name_server.h"
#include "guest/vm/disk_faults.h"
#include "guest/vm/disk_file.h"
#include "guest/vm/file_server.h"
#include "guest/vm/kernel_process.h"
#include "guest/vm/translation/translator.h"
#include "scenario/scenario.h"

namespace simclock::vm {

// If not, it has all names in /etc/hosts, and its programs are free to use port 53.
bool has_name_server(const scenario::Guest& guest);

// A VM's place on the host, which outlasts its boots: its disk, and its kernel's working folder.
class VmFolder {
 public:
  struct Boot {
    std::unique_ptr<KernelProcess> kernel;
    std::unique_ptr<Translator> translator;
    FileServer files;
    DiskFile& disk;
    DiskFaults& disk_faults;
    devices::DiskQueue disk_queue;
  };

  explicit VmFolder(GuestId id);
  VmFolder(const VmFolder&) = delete;
  VmFolder& operator=(const VmFolder&) = delete;
  ~VmFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  DiskFaults& disk_faults() { return disk_faults_; }
  // `guest` holds the processes' times for this boot. The disk is a sound and quick one until it is changed.
  Boot boot(const scenario::Guest& guest, const kernel::NameServer::State& names, uint64_t seed, BootPurpose purpose,
            std::string kept_sectors);

 private:
  GuestId id_;
  std::filesystem::path path_;
  DiskFile disk_;
  DiskFaults disk_faults_;
  bool is_disk_blank_ = true;
  uint64_t boots_ = 0;
};

}  // namespace simclock::vm
