#include "guest/kernel/files/system/table_directory.h"

#include <algorithm>
#include <optional>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/files/system/storage_text.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

using Kind = TableEntry::Kind;

Result<Subject> find_subject(Kernel& kernel, SubjectId id, const Process& asker) {
  Process* process = kernel.processes().find_by_any_id(id.pid != 0 ? id.pid : asker.pid);
  Thread* thread = id.tid != 0 ? kernel.processes().find_thread(id.tid) : nullptr;
  if (process == nullptr || (id.tid != 0 && id.tid != process->pid && thread == nullptr)) {
    return Errno{ESRCH};
  }
  return Subject{kernel, *process, thread, id.core, id.disk};
}

std::string text_of(const TableEntry& entry, const Subject& subject) {
  return entry.generate != nullptr ? entry.generate(subject) : entry.text;
}

uint32_t mode_of(Kind kind) {
  switch (kind) {
    case Kind::kFile:
      return S_IFREG | 0444;
    case Kind::kSetting:
      return S_IFREG | 0644;
    case Kind::kLink:
      return S_IFLNK | 0777;
    default:
      return S_IFDIR | 0555;
  }
}

// The text is made afresh by a read from the start.
class OpenTableFile final : public SeekableFile {
 public:
  OpenTableFile(std::shared_ptr<Node> node, int flags, const TableEntry& entry, SubjectId subject)
      : SeekableFile(std::move(node), flags), entry_(entry), subject_(subject) {}

  Result<size_t> read_at(Thread& thread, UserBuffer& buffer, uint64_t offset) override {
    if (offset == 0 || !text_) {
      text_ = text_of(entry_, TRY(find_subject(thread.kernel(), subject_, thread.process())));
    }
    const std::string_view part = std::string_view(*text_).substr(std::min(offset, text_->size()), buffer.remaining());
    const size_t copied = buffer.copy_out_until_fault(as_view(part));
    return copied > 0 || part.empty() ? Result<size_t>(copied) : Errno{EFAULT};
  }

  Result<size_t> write_at(Thread& /*thread*/, UserBuffer& buffer, uint64_t /*offset*/) override {
    return buffer.remaining();
  }

 private:
  const TableEntry& entry_;
  SubjectId subject_;
  std::optional<std::string> text_;
};

class TableFile final : public Node {
 public:
  TableFile(const NodeInfo& info, const TableEntry& entry, SubjectId subject)
      : Node(info), entry_(entry), subject_(subject) {}

  Result<std::shared_ptr<File>> open(Process& process, int flags) override {
    if ((flags & O_ACCMODE) != O_RDONLY && entry_.kind != Kind::kSetting) {
      process.kernel().warn("writing to " + path() + " is not supported");
      return Errno{EROFS};  // As in a container.
    }
    return std::make_shared<OpenTableFile>(shared_from_this(), flags, entry_, subject_);
  }

 private:
  const TableEntry& entry_;
  SubjectId subject_;
};

struct Child {
  std::string_view name;
  Kind kind;

  [[nodiscard]] bool is_for_each_core() const { return name.ends_with('#'); }
  [[nodiscard]] bool is_for_each_disk() const { return name == "@" || name == "%"; }
  [[nodiscard]] uint32_t copies(Kernel& kernel) const {
    return is_for_each_core() ? kernel.scheduler().cores().size() : is_for_each_disk() ? kernel.spec().disk_count() : 1;
  }
  [[nodiscard]] std::string name_of_copy(Volume& volume, uint32_t copy) const {
    if (is_for_each_disk()) {
      return name == "@" ? volume.drive(copy).device_name() : device_number_text(copy);
    }
    return is_for_each_core() ? std::string(name.substr(0, name.size() - 1)) + std::to_string(copy) : std::string(name);
  }
  // Which of them has that name.
  [[nodiscard]] std::optional<uint32_t> copy_named(Volume& volume, std::string_view wanted) const {
    if (!is_for_each_core() && !is_for_each_disk()) {
      return name == wanted ? std::optional(0) : std::nullopt;
    }
    for (uint32_t copy = 0; copy < copies(volume.kernel()); ++copy) {
      if (name_of_copy(volume, copy) == wanted) {
        return copy;
      }
    }
    return std::nullopt;
  }
};

// What the entry puts directly in the folder `prefix`, if it is below that.
std::optional<Child> child_from(const TableEntry& entry, std::string_view prefix) {
  if (!entry.path.starts_with(prefix)) {
    return std::nullopt;
  }
  const std::string_view rest = entry.path.substr(prefix.size());
  const size_t slash = rest.find('/');
  return Child{rest.substr(0, slash), slash == std::string_view::npos ? entry.kind : Kind::kFolder};
}

}  // namespace

Result<Subject> TableDirectory::subject(const Process& asker) const {
  const Result<Subject> found = find_subject(volume().kernel(), subject_, asker);
  return found ? found : Errno{ENOENT};
}

NodeInfo TableDirectory::child_info(std::string_view name, uint32_t mode) const {
  NodeInfo info = info_for(name, mode);
  info.attributes.uid = attributes().uid;
  info.attributes.gid = attributes().gid;
  return info;
}

std::shared_ptr<Node> TableDirectory::adopt(std::shared_ptr<Node> child, std::string_view name) {
  child->place(shared_as<Directory>(), name);
  child->count_link(1);
  return child;
}

Result<std::shared_ptr<Node>> TableDirectory::find(const Process& asker, std::string_view name) {
  Subject about = TRY(subject(asker));
  for (const TableEntry& entry : table_) {
    const std::optional<Child> child = child_from(entry, prefix_);
    const std::optional<uint32_t> copy = child ? child->copy_named(volume(), name) : std::nullopt;
    if (!copy) {
      continue;
    }
    SubjectId id = subject_;
    about.core = id.core = child->is_for_each_core() ? *copy : id.core;
    about.disk = id.disk = child->is_for_each_disk() ? *copy : id.disk;
    const uint32_t mode = mode_of(child->kind);
    if (child->kind == Kind::kFolder) {
      return make_child<TableDirectory>(name, mode, table_, id, prefix_ + std::string(child->name) + "/");
    }
    if (child->kind == Kind::kLink) {
      const std::shared_ptr<Node> node = entry.find_destination != nullptr ? entry.find_destination(about) : nullptr;
      const bool is_gone = entry.find_destination != nullptr && about.process.exit_status;
      return make_child<Symlink>(name, mode, node ? node->shown_path() : is_gone ? "" : text_of(entry, about), node);
    }
    return make_child<TableFile>(name, mode, entry, subject_);
  }
  return Errno{ENOENT};
}

Result<std::vector<DirectoryEntry>> TableDirectory::list(const Process& /*asker*/) {
  std::vector<DirectoryEntry> listing;
  for (const TableEntry& entry : table_) {
    const std::optional<Child> child = child_from(entry, prefix_);
    for (uint32_t copy = 0; child && copy < child->copies(volume().kernel()); ++copy) {
      if (const std::string name = child->name_of_copy(volume(), copy);
          std::ranges::count(listing, name, &DirectoryEntry::name) == 0) {
        listing.push_back({name, mode_of(child->kind) & S_IFMT, inode_for(name)});
      }
    }
  }
  return listing;
}

}  // namespace simclock::kernel
