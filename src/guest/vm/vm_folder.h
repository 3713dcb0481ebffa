#pragma once

#include <filesystem>
#include <memory>
#include <set>

#include "guest/kernel/net/inet/name_server.h"
#include "guest/vm/board_disks.h"
#include "guest/vm/disk_store.h"
#include "guest/vm/file_server.h"
#include "guest/vm/kernel_process.h"
#include "scenario/scenario.h"

namespace simclock::vm {

// If not, it has all names in /etc/hosts, and its programs are free to use port 53.
bool has_name_server(const scenario::Guest& guest);

// What outlasts a VM's boots: its disks, and its kernel's working folder on the host.
class VmFolder {
 public:
  struct Boot {
    std::unique_ptr<KernelProcess> kernel;
    FileServer files;
    BoardDisks disks;
  };

  explicit VmFolder(GuestId id) : id_(id), disks_(id) {}
  VmFolder(const VmFolder&) = delete;
  VmFolder& operator=(const VmFolder&) = delete;
  ~VmFolder();

  DiskStore& disks() { return disks_; }
  // While the power is off. That disk becomes as it was at the start; 0 is the guest's own.
  void empty_disk(size_t number) { disks_.empty(number); }
  // For later boots. If the VM keeps its disk under a new image, the next must be one with kChangeImage.
  // Returns whether the image is another than before.
  bool renew(const scenario::Renewal& renewal, scenario::Version version);
  // `guest` holds the processes' times for this boot.
  Boot boot(const scenario::Guest& guest, const kernel::NameServer::State& names, uint64_t seed, BootPurpose purpose,
            std::string kept_sectors, std::vector<guest::CorruptionNotes::Place> damage);
  // A kernel that goes on from its saved memory.
  [[nodiscard]] std::unique_ptr<KernelProcess> resume(ByteSource& image) const;

 private:
  GuestId id_;
  DiskStore disks_;
  uint64_t boots_ = 0;
  scenario::Version programs_ = 0;
  LowerTree::Versions versions_;
  LowerTree::Versions former_versions_;
  // Those of the overlay's copies to which a program's bytes have been saved, since the last change of image.
  std::set<uint64_t> written_copies_;
};

}  // namespace simclock::vm
