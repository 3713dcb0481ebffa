#include "guest/kernel/files/system/process_nodes.h"

#include <charconv>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/files/system/text.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/process/process_syscalls.h"
#include "guest/machine/other_memory.h"

namespace simclock::kernel {

namespace {

// A folder with an entry for each of a process's descriptors.
class PerDescriptorFolder : public TableDirectory {
 public:
  PerDescriptorFolder(const NodeInfo& info, SubjectId id, uint32_t entry_type)
      : TableDirectory(info, {}, id), entry_type_(entry_type) {}

  Result<std::shared_ptr<Node>> find(const Process& asker, std::string_view name) final {
    const std::shared_ptr<DescriptorTable> table = TRY(subject(asker)).process.descriptors;
    if (!table || table->find(number_in(name)) == nullptr) {
      return Errno{ENOENT};
    }
    return entry_for(name, *table->share_any(number_in(name)), table->closes_on_exec(number_in(name)));
  }

  Result<std::vector<DirectoryEntry>> list(const Process& asker) final {
    const std::shared_ptr<DescriptorTable> table = TRY(subject(asker)).process.descriptors;
    std::vector<DirectoryEntry> listing;
    for (int fd = 0; table && fd < table->end(); ++fd) {
      if (table->find(fd) != nullptr) {
        listing.push_back(numbered_entry(*this, fd, entry_type_));
      }
    }
    return listing;
  }

 private:
  virtual std::shared_ptr<Node> entry_for(std::string_view name, const std::shared_ptr<File>& file,
                                          bool closes_on_exec) = 0;

  uint32_t entry_type_;
};

class DescriptorFolder final : public PerDescriptorFolder {
 public:
  DescriptorFolder(const NodeInfo& info, SubjectId id) : PerDescriptorFolder(info, id, S_IFLNK) {}

 private:
  std::shared_ptr<Node> entry_for(std::string_view name, const std::shared_ptr<File>& file,
                                  bool /*closes_on_exec*/) override {
    const uint32_t access =
        (file->open_for_reading() ? S_IRUSR | S_IXUSR : 0) | (file->open_for_writing() ? S_IWUSR | S_IXUSR : 0);
    return make_child<Symlink>(name, S_IFLNK | access, file->link_text(), node_of(volume(), file));
  }
};

class DescriptorInfoFolder final : public PerDescriptorFolder {
 public:
  DescriptorInfoFolder(const NodeInfo& info, SubjectId id) : PerDescriptorFolder(info, id, S_IFREG) {}

 private:
  std::shared_ptr<Node> entry_for(std::string_view name, const std::shared_ptr<File>& file,
                                  bool closes_on_exec) override {
    const Node& node = *node_of(volume(), file);
    const Result<int64_t> position = file->seek(0, SEEK_CUR);
    // Only the lines that all files have. Linux adds more for epoll, eventfd and their like.
    const std::string text =
        format("pos:\t%ld\nflags:\t0%o\nmnt_id:\t%d\nino:\t%lu\n", position ? *position : 0,
               file->status_flags | (closes_on_exec ? O_CLOEXEC : 0), static_cast<int>(node.mount()) + 1, node.inode());
    return make_child<RegularFile>(name, S_IFREG | 0444, as_view(text));
  }
};

// Every process is in the first namespace of each kind. These are the numbers that Linux gives those.
constexpr std::pair<std::string_view, uint32_t> kNamespaces[] = {
    {"cgroup", 4026531835}, {"ipc", 4026531839},
    {"mnt", 4026531841},    {"net", 4026531840},
    {"pid", 4026531836},    {"pid_for_children", 4026531836},
    {"time", 4026531834},   {"time_for_children", 4026531834},
    {"user", 4026531837},   {"uts", 4026531838}};

class NamespaceFolder final : public TableDirectory {
 public:
  NamespaceFolder(const NodeInfo& info, SubjectId id) : TableDirectory(info, {}, id) {}

  Result<std::shared_ptr<Node>> find(const Process& asker, std::string_view name) override {
    TRY(subject(asker));
    for (const auto& [own_name, number] : kNamespaces) {
      if (own_name == name) {
        const std::string text = std::string(name.substr(0, name.find('_'))) + ":[" + std::to_string(number) + "]";
        const auto target =
            std::make_shared<RegularFile>(NodeInfo{volume(), Mount::kAnonymous, number, {S_IFREG | 0444}});
        target->place(nullptr, text);
        target->count_link(1);
        return make_child<Symlink>(name, S_IFLNK | 0777, text, target);
      }
    }
    return Errno{ENOENT};
  }

  Result<std::vector<DirectoryEntry>> list(const Process& /*asker*/) override {
    std::vector<DirectoryEntry> listing;
    for (const auto& [name, number] : kNamespaces) {
      listing.push_back({std::string(name), S_IFLNK, inode_for(name)});
    }
    return listing;
  }
};

// It keeps to the address space that the process had when this was opened.
class OpenMemory final : public SeekableFile {
 public:
  OpenMemory(std::shared_ptr<Node> node, int flags, std::weak_ptr<machine::AddressSpace> space)
      : SeekableFile(std::move(node), flags), space_(std::move(space)) {}

  Result<size_t> read_at(Thread& /*thread*/, UserBuffer& buffer, uint64_t offset) override {
    return move(buffer, [&](machine::AddressSpace& space, size_t done, size_t size) -> Result<size_t> {
      const Bytes bytes = machine::read_memory_of(space, offset + done, size, machine::Protection::kOverridden);
      TRY(buffer.copy_out(bytes));
      return bytes.size();
    });
  }

  Result<size_t> write_at(Thread& /*thread*/, UserBuffer& buffer, uint64_t offset) override {
    return move(buffer, [&](machine::AddressSpace& space, size_t done, size_t size) -> Result<size_t> {
      Bytes bytes(size);
      TRY(buffer.copy_in(bytes));
      return machine::write_memory_of(space, offset + done, std::move(bytes), machine::Protection::kOverridden);
    });
  }

 private:
  template <class MovePiece>
  Result<size_t> move(UserBuffer& buffer, MovePiece move_piece) {
    constexpr size_t kPieceBytes = 64 << 10;
    const std::shared_ptr<machine::AddressSpace> space = space_.lock();
    size_t done = 0;
    while (space && buffer.remaining() > 0) {
      const size_t size = std::min(buffer.remaining(), kPieceBytes);
      const size_t moved = TRY(move_piece(*space, done, size));
      done += moved;
      if (moved < size) {
        return done > 0 ? Result<size_t>(done) : Errno{EIO};
      }
    }
    return done;
  }

  std::weak_ptr<machine::AddressSpace> space_;
};

// Unlike Linux's, it keeps to the pages' protections.
class MemoryFile final : public Node {
 public:
  MemoryFile(const NodeInfo& info, int pid) : Node(info), pid_(pid) {}

  Result<std::shared_ptr<File>> open(Process& process, int flags) override {
    const Process* target = process.kernel().processes().find_by_any_id(pid_);
    if (target == nullptr || !may_inspect(process, *target)) {
      return Errno{target == nullptr ? ESRCH : EACCES};
    }
    return std::make_shared<OpenMemory>(shared_from_this(), flags, target->memory);
  }

 private:
  int pid_;
};

NodeInfo with_mode(NodeInfo info, uint32_t mode) {
  info.attributes.mode = mode;
  return info;
}

}  // namespace

std::shared_ptr<Node> make_descriptor_folder(NodeInfo info, SubjectId id) {
  return std::make_shared<DescriptorFolder>(with_mode(info, S_IFDIR | 0555), id);
}

std::shared_ptr<Node> make_descriptor_info_folder(NodeInfo info, SubjectId id) {
  return std::make_shared<DescriptorInfoFolder>(with_mode(info, S_IFDIR | 0555), id);
}

std::shared_ptr<Node> make_namespace_folder(NodeInfo info, SubjectId id) {
  return std::make_shared<NamespaceFolder>(with_mode(info, S_IFDIR | 0511), id);
}

std::shared_ptr<Node> make_memory_file(NodeInfo info, SubjectId id) {
  return std::make_shared<MemoryFile>(with_mode(info, S_IFREG | 0600), id.pid);
}

int number_in(std::string_view name) {
  int number = -1;
  const bool is_padded = name.size() > 1 && name.starts_with('0');
  return !is_padded && std::from_chars(name.begin(), name.end(), number).ptr == name.end() ? number : -1;
}

DirectoryEntry numbered_entry(const Directory& folder, int number, uint32_t type) {
  const std::string name = std::to_string(number);
  return {name, type, folder.inode_for(name)};
}

}  // namespace simclock::kernel
