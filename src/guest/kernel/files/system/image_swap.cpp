#include "guest/kernel/files/system/image_swap.h"

#include <algorithm>
#include <deque>
#include <map>
#include <typeinfo>
#include <vector>

#include "guest/image_change.h"
#include "guest/kernel/core/kernel.h"
#include "guest/kernel/files/export.h"
#include "guest/kernel/files/tree/node_extras.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

template <class Facts>
guest::ModeAndOwner mode_and_owner_in(const Facts& facts) {
  return {facts.mode, facts.uid, facts.gid};
}

bool has_bytes_of(const RegularFile& file, const HostPath& given) {
  constexpr uint64_t kPieceBytes = 64 << 10;
  if (file.size() != given.facts()->size) {
    return false;
  }
  const auto flips = file.flipped_bytes();
  Bytes own;
  Bytes theirs;
  for (uint64_t offset = 0; offset < file.size() && own == theirs; offset += kPieceBytes) {
    own.resize(std::min(kPieceBytes, file.size() - offset));
    theirs.resize(own.size());
    file.contents().read(offset, own);
    given.read(offset, theirs);
    guest::overlook_flips(flips, offset, own, theirs);
  }
  return own == theirs;
}

// A truncation or a hole is saved by the journal, with no bytes.
bool is_written(const Node& node, const HostPath& given) {
  const auto* file = dynamic_cast<const RegularFile*>(&node);
  return (node.extras_if_any() != nullptr && !node.extras_if_any()->extended_attributes.empty()) ||
         (file != nullptr &&
          (file->has_saved_bytes() || (file->contents().original() == nullptr && !has_bytes_of(*file, given))));
}

class ImageSwap {
 public:
  ImageSwap(StoredDirectory& root, const std::set<const Node*>& staying)
      : root_(root), staying_(staying), laid_over_(guest::paths_laid_over_images(root.volume().kernel().spec())) {}

  // With no recursion, since a guest chooses the depth.
  void run(const HostPath& image) {
    load_other_names_of_changes(root_);
    folders_.push_back({root_.shared_as<StoredDirectory>(), *root_.lower_layer_if_any(), image, true});
    for (size_t next = 0; next < folders_.size();) {
      sort_entries(folders_[next++]);  // It adds more.
    }
    for (const auto& [node, is_in_place] : own_) {
      node->make_own();
      // Its number follows from a name that a new image may give to something else.
      if (!is_in_place && !root_.volume().has_counted_out(node->inode())) {
        const uint64_t inode = root_.volume().next_inode_number();
        auto* folder = dynamic_cast<StoredDirectory*>(node);
        folder != nullptr ? folder->renumber_in_place(inode) : node->renumber(inode);
      }
    }
    std::for_each(folders_.rbegin(), folders_.rend(), give_back);
    recount_links();
    for (const auto& [path, change] : access_changes_) {
      apply(path, change, image);
    }
  }

 private:
  struct Folder {
    std::shared_ptr<StoredDirectory> node;
    HostPath old_place;  // In each image, at the path that the folder has now.
    HostPath new_place;
    bool shows_old_place = false;
    std::vector<std::string> given_names;  // Of what is still the old image's.
  };

  // Nothing may go on coming from where a moved folder was. And what the guest has removed with a folder stays removed,
  // though it has put another folder there.
  static void stand_alone(const Folder& folder) {
    const auto entries = folder.node->entries();
    for (const DirectoryEntry& entry : entries ? *entries : std::vector<DirectoryEntry>{}) {
      if (const auto node = folder.node->entry(entry.name)) {
        (*node)->keep_loaded();
      }
    }
    const auto replaced = folder.old_place.list();
    for (const NameAndType& entry : replaced ? *replaced : std::vector<NameAndType>{}) {
      folder.node->hide_if_absent(entry.name);
    }
  }

  // Those of the scenario's leave no trace as they are removed, unless the image has their names too.
  void hide_removed_files(const Folder& folder) const {
    const std::string prefix = folder.old_place.text() + "/";
    for (auto each = laid_over_.lower_bound(prefix); each != laid_over_.end() && each->starts_with(prefix); ++each) {
      if (const std::string name = each->substr(prefix.size());
          name.find('/') == std::string::npos && !folder.node->entry(name)) {
        folder.node->hide_if_absent(name);
      }
    }
  }

  void sort_entries(Folder& folder) {
    if (!folder.shows_old_place) {
      stand_alone(folder);
    }
    hide_removed_files(folder);
    for (const auto& [name, node] : folder.node->loaded_entries()) {
      const HostPath old_place = folder.old_place / name;
      if (!node || node->mount() != root_.mount() || staying_.contains(node.get()) ||
          laid_over_.contains(old_place.text())) {
        continue;
      }
      const Result<HostPath::Facts> facts = old_place.facts();
      bool is_in_place = false;
      if (const auto below = std::dynamic_pointer_cast<StoredDirectory>(node)) {
        const HostPath* lower = below->lower_layer_if_any();
        is_in_place = lower != nullptr && lower->in_image() && lower->text() == old_place.text();
        folders_.push_back(
            {below, old_place.only_if_folder(), (folder.new_place / name).only_if_folder(), is_in_place});
        if (lower == nullptr && node->inode() == folder.node->inode_for(name) && !is_changed(*node) &&
            !node->is_own()) {
          access_changes_[old_place.text()] = {mode_and_owner_in(node->attributes()),
                                               mode_and_owner_in(node->attributes())};
          continue;  // The scenario needs it, and the old image lacks it.
        }
      } else if (facts && folder.shows_old_place) {
        is_in_place = node->inode() == (facts->inode != 0 ? facts->inode : folder.node->inode_for(name));
      }
      if (!is_in_place || node->is_own() || !facts || (facts->mode & S_IFMT) != node->type() ||
          is_written(*node, old_place)) {
        own_.emplace_back(node.get(), is_in_place);
        continue;
      }
      folder.given_names.push_back(name);
      const guest::AccessChange change{mode_and_owner_in(*facts), mode_and_owner_in(node->attributes())};
      if (node->is_folder() || !change.is_none()) {
        access_changes_[old_place.text()] = change;
      }
    }
  }

  static void give_back(const Folder& folder) {
    for (const std::string& name : folder.given_names) {
      Node& node = *folder.node->loaded_entries().at(name);
      const bool can_go = !node.is_folder() || (typeid(node) == typeid(HostDirectory) &&
                                                static_cast<StoredDirectory&>(node).loaded_entries().empty());
      if (can_go && !node.is_mount_point()) {
        folder.node->forget_entry(name);
      }
    }
    if (folder.node->lower_layer_if_any() != nullptr || folder.new_place.facts()) {
      folder.node->set_lower_layer(folder.new_place);
    }
  }

  // An image's file counts all the names that it has there, loaded or not. Those that stay now have only their own.
  void recount_links() {
    std::map<const Node*, int> names;
    for (const auto& [inode, node] : root_.volume().nodes_with_links()) {
      names[node.get()] = 0;
    }
    for (const StoredDirectory* folder : root_.folders_from_below()) {
      for (const auto& [name, node] : folder->loaded_entries()) {
        if (const auto found = names.find(node.get()); found != names.end()) {
          ++found->second;
        }
      }
    }
    root_.volume().forget_nodes_with_links_if([&](Node& node) {
      const bool leaves = names[&node] == 0 || node.is_own() || is_changed(node);
      if (leaves) {
        struct stat status {};
        node.describe(status);
        node.count_link(names[&node] - static_cast<int>(status.st_nlink));
      }
      return leaves;
    });
  }

  // It follows no link.
  void apply(const std::filesystem::path& path, const guest::AccessChange& change, HostPath place) {
    std::shared_ptr<Node> node = root_.shared_from_this();
    for (const std::filesystem::path& name : path.relative_path()) {
      auto* folder = dynamic_cast<StoredDirectory*>(node.get());
      const auto found = folder != nullptr ? folder->entry(name.native()) : Errno{ENOTDIR};
      if (!found) {
        return;
      }
      node = *found;
      place = place / name.native();
    }
    const Result<HostPath::Facts> facts = place.facts();
    if (!facts || !change.suits(facts->mode)) {
      return;
    }
    const Attributes fresh = info_from(*node->parent(), node->name(), place, *facts).attributes;
    Attributes attributes = is_changed(*node) ? node->attributes() : fresh;
    // Another name of a file may have brought a change already.
    const guest::ModeAndOwner wanted = change.applied_to(mode_and_owner_in(node->is_folder() ? fresh : attributes));
    if (wanted != mode_and_owner_in(fresh)) {
      attributes.changed = root_.volume().kernel().realtime();
      node->keep_loaded();
    }
    attributes.mode = wanted.mode;
    attributes.uid = wanted.uid;
    attributes.gid = wanted.gid;
    node->restore_attributes(attributes);
  }

  StoredDirectory& root_;
  const std::set<const Node*>& staying_;
  std::set<std::string> laid_over_;
  std::deque<Folder> folders_;  // Each comes before those in it.
  // Marked only at the end, since a file may have one name that is still the image's.
  std::vector<std::pair<Node*, bool>> own_;
  std::map<std::string, guest::AccessChange> access_changes_;
};

}  // namespace

void swap_image(StoredDirectory& root, const HostPath& image, const std::set<const Node*>& staying) {
  ImageSwap(root, staying).run(image);
}

}  // namespace simclock::kernel
