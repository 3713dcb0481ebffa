#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "guest/guest.h"
#include "guest/machine/mappable.h"

namespace simclock::scenario {
struct Corruption;
}

namespace simclock::kernel {

class CoreDumps;
class File;
class Kernel;
class TreeLayout;
class Process;
class Thread;
class Volume;

// A guest's whole file tree: the host's or its image's, read-only, under its own writes.
class FileSystem {
 public:
  explicit FileSystem(Kernel& kernel);
  ~FileSystem();

  // Gives one of the scenario's processes its working folder, its umask and descriptors 0 to 2.
  void set_up_process(Process& process);
  void open_standard_streams(Process& process);
  void discard_output(Process& process);
  // Gives a forked child a copy of its parent's working folder and umask.
  static void copy_paths(const Process& parent, Process& child);
  // Drops the process's record locks. Called as it exits, before its descriptors go.
  void release_process(Process& process);

  struct Executable {
    std::shared_ptr<machine::Mappable> contents;
    std::shared_ptr<File> opened;
    std::string head;  // Its first 256 bytes, for a #! line.
  };
  enum class Role : uint8_t { kProgram, kLoader };
  // `folder` and `flags` are as for execveat. A program's file cannot be written for as long as `contents` lasts.
  Result<Executable> open_executable(Process& process, int folder, std::string_view path, int flags, Role role);

  // An empty file with no name that can be mapped, for shared memory.
  Result<std::shared_ptr<machine::Mappable>> create_shared_memory(uint64_t size, std::string name);
  // For things with no path, such as pipes and sockets.
  uint64_t next_inode_number();

  // Unix sockets. Each gives the inode number of the socket's node.
  Result<uint64_t> create_socket_node(Process& process, std::string_view path, uint32_t mode);
  Result<uint64_t> find_socket_node(Process& process, std::string_view path);

  // Power loss, once every process is gone: what was not synced is lost.
  void lose_power();
  // While the power is off. That disk becomes as it was at the start; 0 is the guest's own.
  void empty_disk(size_t number);
  // Likewise: the image of that version of the guest takes the place of the one that it has.
  void change_image(uint32_t version);
  void renew_for_container();
  // A `corrupt` event. What it hits is noted in the records.
  void corrupt(const scenario::Corruption& corruption);

  // The part of a checkpoint that is not in the arena: the contents of written files.
  // All three run in the worker's process.
  void save(ByteSink& image);
  void restore(ByteSource& image);
  void export_files(guest::FileSink& sink);

  Volume& volume() { return *volume_; }
  CoreDumps& core_dumps() { return *core_dumps_; }

 private:
  std::unique_ptr<Volume> volume_;
  std::unique_ptr<TreeLayout> layout_;
  std::unique_ptr<CoreDumps> core_dumps_;
};

}  // namespace simclock::kernel
