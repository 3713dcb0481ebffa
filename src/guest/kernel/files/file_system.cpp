#include "guest/kernel/files/file_system.h"

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/core/process.h"
#include "guest/kernel/crash/core_dumps.h"
#include "guest/kernel/files/corruption.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/export.h"
#include "guest/kernel/files/output_file.h"
#include "guest/kernel/files/system/etc.h"
#include "guest/kernel/files/system/tree_layout.h"
#include "guest/kernel/files/tree/names.h"
#include "guest/kernel/files/tree/node_file.h"
#include "guest/kernel/files/tree/volume.h"
#include "scenario/guest_paths.h"

namespace simclock::kernel {

FileSystem::FileSystem(Kernel& kernel)
    : volume_(std::make_unique<Volume>(kernel)),
      layout_(std::make_unique<TreeLayout>(*volume_)),
      core_dumps_(std::make_unique<CoreDumps>(kernel, volume_->scratch())) {}

FileSystem::~FileSystem() = default;

void FileSystem::set_up_process(Process& process) {
  process.paths = std::make_shared<PathContext>(
      PathContext{volume_->root(), layout_->folder_to_start_in(), volume_->second_places.ways});
  open_standard_streams(process);
}

void FileSystem::open_standard_streams(Process& process) {
  process.descriptors = std::make_shared<DescriptorTable>();
  DescriptorTable& table = *process.descriptors;
  table.replace(process, STDIN_FILENO, layout_->open_null_device(process, O_RDONLY), false);
  const auto output = [&](guest::OutputStream stream) {
    return std::make_shared<OutputFile>(stream, next_inode_number(), volume_->user());
  };
  table.replace(process, STDOUT_FILENO, output(guest::OutputStream::kStdout), false);
  table.replace(process, STDERR_FILENO, output(guest::OutputStream::kStderr), false);
}

void FileSystem::discard_output(Process& process) {
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    process.descriptors->replace(process, descriptor, layout_->open_null_device(process, O_WRONLY), false);
  }
}

void FileSystem::copy_paths(const Process& parent, Process& child) {
  child.paths = std::make_shared<PathContext>(*parent.paths);
}

void FileSystem::release_process(Process& process) {
  for (int fd = 0; process.descriptors && fd < process.descriptors->end(); ++fd) {
    if (File* file = process.descriptors->find(fd)) {
      file->on_close(process);
    }
  }
}

Result<FileSystem::Executable> FileSystem::open_executable(Process& process, int folder, std::string_view path,
                                                           int flags, Role role) {
  constexpr uint64_t kHeadBytes = 256;
  const std::shared_ptr<Node> node = TRY(find_node(process, folder, path, flags));
  auto* file = dynamic_cast<RegularFile*>(node.get());
  if (file == nullptr) {
    return Errno{node->type() == S_IFLNK ? ELOOP : EACCES};
  }
  TRY(file->check_access(process.credentials, X_OK));
  const FileClaims::Claim claim = TRY(file->claims.to_run());
  Bytes head(std::min(kHeadBytes, file->size()));
  file->contents().read(0, head);
  file->note_read(0, file->size());
  for (const uint32_t event : {IN_OPEN, IN_ACCESS, IN_CLOSE_NOWRITE}) {
    file->announce_use(event);
  }
  Executable executable{file->map(false, false, role == Role::kProgram ? claim : nullptr),
                        std::make_shared<NodeFile>(node, O_PATH), std::string(as_text(head))};
  RegularFile::keep_open(*executable.contents, executable.opened);
  return executable;
}

Result<std::shared_ptr<machine::Mappable>> FileSystem::create_shared_memory(uint64_t size, std::string name) {
  const auto file = volume_->new_memory_file(name.starts_with('/') ? name.erase(0, 1) : name, 0, 0);
  if (!file->resize(size)) {
    return Errno{ENOMEM};
  }
  return file->map(true);
}

uint64_t FileSystem::next_inode_number() { return volume_->next_inode_number(); }

Result<uint64_t> FileSystem::create_socket_node(Process& process, std::string_view path, uint32_t mode) {
  const Place place = TRY(locate(process, AT_FDCWD, path, LastLink::kKeep));
  if (place.node) {
    return Errno{EADDRINUSE};
  }
  return TRY(create_node<Node>(process, place, mode))->inode();
}

Result<uint64_t> FileSystem::find_socket_node(Process& process, std::string_view path) {
  const std::shared_ptr<Node> node = TRY(find_node(process, AT_FDCWD, path));
  TRY(node->check_access(process.credentials, W_OK));
  if (node->type() != S_IFSOCK) {
    return Errno{ECONNREFUSED};
  }
  return node->inode();
}

void FileSystem::lose_power() {
  volume_->lose_unsynced_changes();
  layout_->renew_memory_mounts();
}

void FileSystem::empty_disk(size_t number) { layout_->empty_disk(number); }

void FileSystem::change_image(uint32_t version) { layout_->change_image(version); }

void FileSystem::renew_for_container() {
  layout_->renew_memory_mounts();
  const auto found = volume_->root()->entry("etc");
  if (auto* etc = found ? dynamic_cast<EtcDirectory*>(found->get()) : nullptr) {
    for (const std::string& name : scenario::renewed_in_etc(volume_->kernel().spec())) {
      etc->renew(name);
    }
  }
}

void FileSystem::corrupt(const scenario::Corruption& corruption) {
  Kernel& kernel = volume_->kernel();
  guest::CorruptionNotes& notes = volume_->corruption_notes();
  FilesToCorrupt({volume_->root(), layout_->find_working_folder()}, notes).corrupt(corruption, kernel.spec().name);
  notes.on_end(corruption);
}

void FileSystem::save(ByteSink& image) { volume_->scratch().save(image); }

void FileSystem::restore(ByteSource& image) { volume_->scratch().restore(image); }

void FileSystem::export_files(guest::FileSink& sink) {
  const ExportedMounts mounts = layout_->mounts_for_export();
  const std::shared_ptr<StoredDirectory> top = layout_->find_working_folder();
  volume_->second_places.ways = 0;
  export_folders(*top, volume_->has_image() && top->mount() == Mount::kDisk, mounts, sink);
  core_dumps_->export_to(sink);
}

}  // namespace simclock::kernel
