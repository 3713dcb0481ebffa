#pragma once

// The folders of /proc and /sys. A constant table describes each, and nodes are made as they are looked up, so they
// cost a guest no memory.

#include <span>
#include <string>
#include <string_view>

#include "guest/kernel/files/tree/directory.h"

namespace simclock::kernel {

class Kernel;
class Thread;

// What a file tells of. Outside /proc/PID it is whoever reads.
struct Subject {
  Kernel& kernel;
  Process& process;
  Thread* thread;     // Set under /proc/PID/task.
  uint32_t core = 0;  // Set under a folder that there is one of for each core.
  uint32_t disk = 0;  // Likewise.
};

struct TableEntry {
  enum class Kind : uint8_t {
    kFile,
    kSetting,  // A file that takes writes and ignores them.
    kLink,
    kFolder,  // Needed only for an empty one.
  };
  using Generate = std::string (*)(const Subject&);
  using FindNode = std::shared_ptr<Node> (*)(const Subject&);

  constexpr TableEntry(std::string_view entry_path, const char* entry_text, Kind entry_kind = Kind::kFile)
      : path(entry_path), text(entry_text), kind(entry_kind) {}
  constexpr TableEntry(std::string_view entry_path, Generate generator, Kind entry_kind = Kind::kFile)
      : path(entry_path), generate(generator), kind(entry_kind) {}
  // A link that leads to a node even once that has been replaced or deleted. The text is for pid 1, which has none.
  constexpr TableEntry(std::string_view entry_path, FindNode finder, const char* entry_text)
      : path(entry_path), text(entry_text), find_destination(finder), kind(Kind::kLink) {}

  // With the folders that lead to it. A # at the end of one's name is each core's number. The name @ is each disk's
  // name, and % is each disk's device number.
  std::string_view path;
  const char* text = nullptr;
  Generate generate = nullptr;
  FindNode find_destination = nullptr;
  Kind kind;
};

using Table = std::span<const TableEntry>;

// Which process, thread or core a folder tells of. An id of zero is none.
struct SubjectId {
  int pid = 0;
  int tid = 0;
  uint32_t core = 0;
  uint32_t disk = 0;
};

class TableDirectory : public Directory {
 public:
  TableDirectory(const NodeInfo& info, Table table, SubjectId subject = {}, std::string prefix = {})
      : Directory(info), table_(table), subject_(subject), prefix_(std::move(prefix)) {}

  Result<std::shared_ptr<Node>> find(const Process& asker, std::string_view name) override;
  Result<std::vector<DirectoryEntry>> list(const Process& asker) override;

  [[nodiscard]] SubjectId subject_id() const { return subject_; }

 protected:
  // Fails once the process or thread is gone.
  [[nodiscard]] Result<Subject> subject(const Process& asker) const;

  // A node in this folder, with this folder's owner.
  template <class T, class... Arguments>
  std::shared_ptr<Node> make_child(std::string_view name, uint32_t mode, Arguments&&... arguments) {
    return adopt(std::make_shared<T>(child_info(name, mode), std::forward<Arguments>(arguments)...), name);
  }
  [[nodiscard]] NodeInfo child_info(std::string_view name, uint32_t mode) const;
  std::shared_ptr<Node> adopt(std::shared_ptr<Node> child, std::string_view name);

 private:
  Table table_;
  SubjectId subject_;
  std::string prefix_;  // Where in the table this folder is: empty, or ending in a slash.
};

}  // namespace simclock::kernel
