#include "guest/kernel/files/export.h"

#include <deque>
#include <set>

#include "guest/kernel/files/tree/path_walk.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/special_nodes.h"
#include "guest/kernel/files/tree/stored_directory.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/machine/machine.h"
#include "guest/sent_file.h"
#include "scenario/left_links.h"
#include "scenario/scenario.h"

namespace simclock::kernel {
namespace {

template <class Call>
void in_worker(Call call) {
  const machine::Machine::WorkerScope scope;
  call();
}

// Returns whether the sink has no need of the contents.
bool refer_to(const Contents& contents, guest::FileSink& sink) {
  const std::optional<ContentId> sent = contents.original() != nullptr ? contents.original()->sent_as() : std::nullopt;
  const machine::Machine::WorkerScope scope;
  const bool is_sent = sent && guest::path_of_sent(*sent);
  is_sent ? sink.end_as_sent(*sent) : void();
  return is_sent;
}

// Returns where the rest begins. A mapping may have stored past the end in the last block, so that is left.
uint64_t export_stored_blocks(RegularFile& file, guest::FileSink& sink) {
  const uint64_t end = file.contents().original() != nullptr ? 0 : file.size() / blocks::kBlockBytes;
  if (end > 0) {
    file.for_each_block_run([&](uint64_t first, std::span<const BlockId> run) {
      in_worker([&] { sink.stored_blocks(first, run.first(std::min(run.size(), end - std::min(first, end)))); });
    });
  }
  return end * blocks::kBlockBytes;
}

void export_node(Node& node, const std::string& path, guest::FileSink& sink, uint32_t mark = 0) {
  const auto hand_over = [&](uint64_t offset, ByteView bytes) { in_worker([&] { sink.contents(offset, bytes); }); };
  uint64_t size = 0;
  in_worker([&] { sink.begin(path, node.attributes().mode | mark); });
  if (auto* file = dynamic_cast<RegularFile*>(&node)) {
    if (refer_to(file->contents(), sink)) {
      return;
    }
    // Its folder keeps each node that has been loaded, so no other gets its address.
    bool has_ended = false;
    in_worker(
        [&] { has_ended = file->has_other_names() && sink.end_as_other_name(reinterpret_cast<uintptr_t>(file)); });
    if (has_ended) {
      return;
    }
    file->contents().for_each_chunk(hand_over, export_stored_blocks(*file, sink));
    size = file->size();
  } else if (const auto* link = dynamic_cast<const Symlink*>(&node)) {
    hand_over(0, as_view(link->target()));
    size = link->target().size();
  }
  in_worker([&] { sink.end(size); });
}

// The results take in other disks that are mounted below a folder, but nothing that is mounted in memory.
bool lies_with(const Node& node, const Node& folder) {
  return node.mount() == folder.mount() || (node.is_on_disk() && folder.is_on_disk());
}

// Then all that it was given lies somewhere else now.
bool lies_in_moved_folder(const Node& node) {
  for (const Node* above = &node; above != nullptr; above = above->parent().get()) {
    if (static_cast<const StoredDirectory*>(above)->was_moved()) {
      return true;
    }
  }
  return false;
}

// What the guest has made or changed below `top`, and the folders that lead there. All of that is loaded.
std::set<const Node*> find_changes(StoredDirectory& top, const ExportedMounts& mounts) {
  load_other_names_of_changes(top);
  std::set<const Node*> changes;
  for (const StoredDirectory* folder : top.folders_from_below()) {
    for (const auto& [name, node] : folder->loaded_entries()) {
      const auto mount = mounts.in_place_of.find(node.get());
      if (mount != mounts.in_place_of.end()
              ? mount->second != nullptr
              : node && lies_with(*node, *folder) && (is_changed(*node) || changes.contains(node.get()))) {
        changes.insert({node.get(), folder});
      }
    }
  }
  return changes;
}

// With no recursion, since a guest chooses the depth.
class TreeExport {
 public:
  TreeExport(StoredDirectory& top, const ExportedMounts& mounts, guest::FileSink& sink)
      : top_(top), mounts_(mounts), sink_(sink) {}

  void run(bool only_changes) {
    changes_ = only_changes ? find_changes(top_, mounts_) : std::set<const Node*>{};
    // The volumes come first, since whatever comes second under one name gets another.
    for (const auto& [name, folder] : mounts_.volumes) {
      later_.emplace_back(scenario::kVolumeFolderPrefix + name, folder, true);
    }
    export_what_waits();
    export_below(top_, "", !only_changes || lies_in_moved_folder(top_));
    export_what_waits();
  }

 private:
  struct Level {
    StoredDirectory* folder = nullptr;
    size_t prefix_size = 0;
    std::vector<DirectoryEntry> entries;
    bool is_whole = true;
    size_t next = 0;
  };

  void export_what_waits() {
    for (; !later_.empty(); later_.pop_front()) {
      const auto& [name, folder, is_whole] = later_.front();
      export_node(*folder, name, sink_);
      export_below(*folder, name + "/", is_whole);
    }
  }

  Level level_of(StoredDirectory& folder, size_t prefix_size, bool is_whole) const {
    if (!is_whole && !folder.was_moved()) {
      Level level{&folder, prefix_size, {}, false};
      for (const auto& [name, node] : folder.loaded_entries()) {
        if (changes_.contains(node.get())) {
          level.entries.push_back({name, node->type()});
        }
      }
      return level;
    }
    auto entries = folder.entries();
    return {&folder, prefix_size, entries ? std::move(*entries) : std::vector<DirectoryEntry>{}};
  }

  void export_below(StoredDirectory& root, std::string path, bool is_whole) {
    for (std::vector<Level> levels{level_of(root, path.size(), is_whole)}; !levels.empty();) {
      Level& level = levels.back();
      if (level.next == level.entries.size()) {
        levels.pop_back();
        continue;
      }
      const DirectoryEntry& entry = level.entries[level.next++];
      const auto found = level.folder->entry(entry.name);
      Node* node = found ? found->get() : nullptr;
      const auto mount = mounts_.in_place_of.find(node);
      const bool is_mount = mount != mounts_.in_place_of.end();
      node = is_mount ? mount->second : node;
      if (node == nullptr || !(is_mount || lies_with(*node, *level.folder)) ||
          !(node->is_folder() || node->type() == S_IFREG || node->type() == S_IFLNK)) {
        continue;
      }
      const bool is_whole_below = is_mount || level.is_whole;
      path.resize(level.prefix_size);
      path += entry.name;
      auto* subfolder = dynamic_cast<StoredDirectory*>(node);
      if (subfolder != nullptr && (levels.size() > kMostExportedLevels || path.size() > kLongestExportedPath)) {
        move_to_top(*subfolder, path, is_whole_below);
        continue;
      }
      export_node(*node, path, sink_, leads_to_a_change(*node, *level.folder) ? scenario::kLeadsToAChange : 0);
      if (subfolder != nullptr) {
        levels.push_back(level_of(*subfolder, (path += '/').size(), is_whole_below));
      }
    }
  }

  [[nodiscard]] bool leads_to_a_change(const Node& node, StoredDirectory& folder) const {
    const auto* link = dynamic_cast<const Symlink*>(&node);
    if (link == nullptr || !scenario::may_lead_out(link->target())) {
      return false;
    }
    const std::shared_ptr<Node> target =
        find_stored_node({top_.volume().root(), folder.shared_as<StoredDirectory>()}, link->target());
    top_.volume().second_places.ways = 0;
    if (auto* below = dynamic_cast<StoredDirectory*>(target.get())) {
      return is_changed(*below) || !find_changes(*below, {}).empty();
    }
    return target && target->type() == S_IFREG && is_changed(*target);
  }

  void move_to_top(StoredDirectory& folder, const std::string& path, bool is_whole) {
    std::string name;
    do {
      name = kDeepFolderPrefix + std::to_string(++moved_);
    } while (top_.entry(name));
    in_worker([&] {
      sink_.begin(path, S_IFLNK | 0777);
      sink_.contents(0, as_view(name));
      sink_.end(name.size());
    });
    later_.emplace_back(name, &folder, is_whole);
  }

  StoredDirectory& top_;
  const ExportedMounts& mounts_;
  guest::FileSink& sink_;
  std::set<const Node*> changes_;
  std::deque<std::tuple<std::string, StoredDirectory*, bool>> later_;  // To go at the top, and whether whole.
  size_t moved_ = 0;
};

}  // namespace

// A power loss may undo a file's times and leave its new bytes, and `corrupt` changes no time.
bool is_changed(const Node& node) {
  const auto* file = dynamic_cast<const RegularFile*>(&node);
  return node.attributes().changed != host_file_time() ||
         (file != nullptr && (file->has_saved_bytes() || file->has_had_flips()));
}

void load_other_names_of_changes(StoredDirectory& top) {
  std::set<uint64_t> inodes;
  for (const auto& [inode, node] : top.volume().nodes_with_links()) {
    if (node && is_changed(*node)) {
      inodes.insert(inode);
    }
  }
  for (std::deque<StoredDirectory*> folders(inodes.empty() ? 0 : 1, &top); !folders.empty(); folders.pop_front()) {
    const auto entries = folders.front()->entries();
    for (const DirectoryEntry& entry : entries ? *entries : std::vector<DirectoryEntry>{}) {
      const auto node =
          S_ISDIR(entry.type) || inodes.contains(entry.inode) ? folders.front()->entry(entry.name) : Errno{ENOENT};
      if (auto* below = node ? dynamic_cast<StoredDirectory*>(node->get()) : nullptr;
          below != nullptr && lies_with(*below, top)) {
        folders.push_back(below);
      }
    }
  }
}

void export_folders(StoredDirectory& working_folder, bool only_changes, const ExportedMounts& mounts,
                    guest::FileSink& sink) {
  TreeExport(working_folder, mounts, sink).run(only_changes);
}

}  // namespace simclock::kernel
