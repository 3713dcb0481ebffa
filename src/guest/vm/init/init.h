#pragma once

#include <functional>
#include <set>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "guest/vm/init/protocol.h"
#include "scenario/layout.h"

namespace simclock::vm {

inline constexpr int kControlDescriptor = 3;
void notify(const InitNotice& notice, ByteView bytes = {});

// These are in the staging folder, which is outside the programs' root.
inline constexpr const char* kRoot = "root";
inline constexpr const char* kTree = "tree";           // The overlay, with nothing mounted on it.
inline constexpr const char* kChanges = "disk/upper";  // Its upper layer.
inline constexpr const char* kLower = "host";
inline constexpr const char* kOverlaysWork = "disk/work";

// Where the staging folder has what lies at that path of the guest's, if that is on any disk.
std::string staged_path_of(const scenario::Guest& guest, const std::string& path);

// Copies what an area begins with from the lower tree, but for the areas inside it. Call it in the staging folder.
void copy_first_contents(const scenario::Layout& layout, const std::string& path, const std::string& target);

bool is_in_memory(const std::string& path);
void format_disk(const char* device);
// Leaves this process in the root that programs see, and gives the staging folder.
FileDescriptor build_root(const BootPlan& plan);
// Then for a boot that runs programs.
void set_up_files(const scenario::Guest& guest);
// For a container that starts again.
void renew_mounts(const FileDescriptor& staging, const scenario::Guest& guest);
void renew_etc(const FileDescriptor& staging, const scenario::Guest& guest);
void set_up_network(const scenario::Guest& guest);
// Asks the worker for the next `corrupt` event, and carries it out.
void corrupt_files(const std::string& guest);
// Returns when the run is over, with every program gone.
void supervise(const BootPlan& plan, const FileDescriptor& staging);
// These are for a boot that runs no program.
// By number. A raw one has none.
std::vector<FileDescriptor> mount_bare_disks(const scenario::Guest& guest);
// Leaves this process in the staging folder.
void mount_own_disk();
// Then for a guest with an image. From here on, the disk holds no blocks back.
void with_overlay_on(const char* lower_tree, const std::function<void()>& use);
// The inodes of those of the lower layer that have several names, and that the overlay has copied.
std::set<ino_t> changed_linked_files();
// Extended ones, for a path in the overlay.
bool has_attributes(const std::string& path);
void change_image(const BootPlan& plan);
// `id` is the generation, then the inode. It stays closed if the disk has no such file.
FileDescriptor open_by_id(const FileDescriptor& disk, uint64_t id, int flags);
void write_kept_sectors(const scenario::Guest& guest);
void find_lost_damage(const BootPlan& plan);
void export_files(const FileDescriptor& staging, const scenario::Guest& guest, bool is_first_boot);
// What that cannot read is left to a boot that sees only the disks.
void save_for_another_boot();
// Call it for each file of a walk that changes many. Init's work takes no time, so Linux never writes the changes back
// by itself, and they would fill its memory.
void write_back_now_and_then();

}  // namespace simclock::vm
