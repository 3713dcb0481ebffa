#include "guest/kernel/files/system/image_swap.h"

#include <algorithm>
#include <typeinfo>
#include <vector>

#include "guest/kernel/files/export.h"
#include "guest/kernel/files/tree/regular_file.h"

namespace simclock::kernel {
namespace {

// Whether the new image can be asked for that name instead.
bool is_just_the_images(const Node& node) {
  if (is_changed(node) || node.is_mount_point()) {
    return false;
  }
  if (const auto* file = dynamic_cast<const RegularFile*>(&node)) {
    return file->contents().original() != nullptr && file->contents().original()->in_image();
  }
  if (typeid(node) != typeid(HostDirectory)) {
    return !node.is_folder();
  }
  const auto& folder = static_cast<const HostDirectory&>(node);
  return folder.lower_layer().in_image() && folder.loaded_entries().empty();
}

// Null unless the image or the scenario has put that folder there, and it is to show what the new image has in it.
std::shared_ptr<StoredDirectory> as_merging_folder(const StoredDirectory& parent, std::string_view name,
                                                   const std::shared_ptr<Node>& node) {
  const auto* lowered = dynamic_cast<const HostDirectory*>(node.get());
  const bool merges = node && node->mount() == parent.mount() && node->inode() == parent.inode_for(name) &&
                      (lowered == nullptr || lowered->lower_layer().in_image());
  return merges ? std::dynamic_pointer_cast<StoredDirectory>(node) : nullptr;
}

// For a folder that the scenario needed, and that the old image lacked.
void give_lower_layer(StoredDirectory& plain, const HostPath& lower) {
  const auto parent = plain.parent()->shared_as<StoredDirectory>();
  const std::string name = plain.name();
  NodeInfo info = parent->info_for(name, S_IFDIR);
  info.attributes = plain.attributes();
  const auto merged = std::make_shared<HostDirectory>(info, lower);
  for (const auto& [entry, node] : StoredDirectory::Entries(plain.loaded_entries())) {
    merged->set_entry(entry, node);
    plain.set_entry(entry, nullptr);
  }
  parent->set_entry(name, merged);
}

}  // namespace

void swap_image(StoredDirectory& root, const HostPath& image, const std::set<const Node*>& staying) {
  std::vector<std::pair<std::shared_ptr<StoredDirectory>, HostPath>> folders{
      {root.shared_as<StoredDirectory>(), image}};
  for (size_t next = 0; next < folders.size(); ++next) {
    const auto [folder, lower] = folders[next];
    for (const auto& [name, node] : folder->loaded_entries()) {
      if (const auto below = staying.contains(node.get()) ? nullptr : as_merging_folder(*folder, name, node)) {
        folders.emplace_back(below, (lower / name).only_if_folder());
      }
    }
  }
  std::ranges::reverse(folders);
  for (const auto& [folder, lower] : folders) {
    folder->forget_entries_if(is_just_the_images);
    const Result<HostPath::Facts> facts = lower.facts();
    if (facts && folder->parent() && !is_changed(*folder)) {
      folder->restore_attributes(info_from(*folder->parent(), folder->name(), lower, *facts).attributes);
    }
    if (auto* lowered = dynamic_cast<HostDirectory*>(folder.get())) {
      lowered->set_lower_layer(lower);
    } else if (facts && !folder->is_mount_point()) {
      give_lower_layer(*folder, lower);
    }
  }
}

}  // namespace simclock::kernel
