#include "guest/kernel/files/export.h"

#include <deque>

#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/stored_directory.h"
#include "guest/machine/machine.h"
#include "guest/sent_file.h"

namespace simclock::kernel {
namespace {

template <class Call>
void in_worker(Call call) {
  const machine::Machine::WorkerScope scope;
  call();
}

// Returns whether the sink has no need of the contents.
bool refer_to(const Contents& contents, guest::FileSink& sink) {
  if (contents.size() <= guest::FileSink::kLargestUnshared) {
    return false;
  }
  const std::optional<ContentId> sent = contents.original() != nullptr ? contents.original()->sent_as() : std::nullopt;
  ContentSummer summer;
  if (!sent) {
    contents.for_each_chunk([&](uint64_t offset, ByteView bytes) { summer.add(offset, bytes); });
  }
  const ContentId id = sent.value_or(summer.finish(contents.size()));
  const machine::Machine::WorkerScope scope;
  return sink.end_by_reference(id, guest::was_sent(id));
}

void export_node(const Node& node, const std::string& path, guest::FileSink& sink) {
  const auto hand_over = [&](uint64_t offset, ByteView bytes) { in_worker([&] { sink.contents(offset, bytes); }); };
  uint64_t size = 0;
  in_worker([&] { sink.begin(path, node.attributes().mode); });
  if (const auto* file = dynamic_cast<const RegularFile*>(&node)) {
    if (refer_to(file->contents(), sink)) {
      return;
    }
    file->contents().for_each_chunk(hand_over);
    size = file->size();
  } else if (const auto* link = dynamic_cast<const Symlink*>(&node)) {
    hand_over(0, as_view(link->target()));
    size = link->target().size();
  }
  in_worker([&] { sink.end(size); });
}

// With no recursion, since a guest chooses the depth.
class TreeExport {
 public:
  TreeExport(StoredDirectory& top, guest::FileSink& sink) : top_(top), sink_(sink) {}

  void run() {
    export_below(top_, "");
    for (; !too_deep_.empty(); too_deep_.pop_front()) {
      const auto& [name, folder] = too_deep_.front();
      export_node(*folder, name, sink_);
      export_below(*folder, name + "/");
    }
  }

 private:
  struct Level {
    StoredDirectory* folder = nullptr;
    size_t prefix_size = 0;
    std::vector<DirectoryEntry> entries;
    size_t next = 0;
  };

  static Level level_of(StoredDirectory& folder, size_t prefix_size) {
    auto entries = folder.entries();
    return {&folder, prefix_size, entries ? std::move(*entries) : std::vector<DirectoryEntry>{}};
  }

  void export_below(StoredDirectory& root, std::string path) {
    for (std::vector<Level> levels{level_of(root, path.size())}; !levels.empty();) {
      Level& level = levels.back();
      if (level.next == level.entries.size()) {
        levels.pop_back();
        continue;
      }
      const DirectoryEntry& entry = level.entries[level.next++];
      const auto node = level.folder->entry(entry.name);
      if (!node || !(S_ISDIR(entry.type) || S_ISREG(entry.type) || S_ISLNK(entry.type))) {
        continue;
      }
      path.resize(level.prefix_size);
      path += entry.name;
      auto* subfolder = dynamic_cast<StoredDirectory*>(node->get());
      if (subfolder != nullptr && (levels.size() > kMostExportedLevels || path.size() > kLongestExportedPath)) {
        move_to_top(*subfolder, path);
        continue;
      }
      export_node(**node, path, sink_);
      if (subfolder != nullptr) {
        levels.push_back(level_of(*subfolder, (path += '/').size()));
      }
    }
  }

  void move_to_top(StoredDirectory& folder, const std::string& path) {
    std::string name;
    do {
      name = kDeepFolderPrefix + std::to_string(++moved_);
    } while (top_.entry(name));
    in_worker([&] {
      sink_.begin(path, S_IFLNK | 0777);
      sink_.contents(0, as_view(name));
      sink_.end(name.size());
    });
    too_deep_.emplace_back(name, &folder);
  }

  StoredDirectory& top_;
  guest::FileSink& sink_;
  std::deque<std::pair<std::string, StoredDirectory*>> too_deep_;
  size_t moved_ = 0;
};

}  // namespace

void export_folder(StoredDirectory& folder, guest::FileSink& sink) { TreeExport(folder, sink).run(); }

}  // namespace simclock::kernel
