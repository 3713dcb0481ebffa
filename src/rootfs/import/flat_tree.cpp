#include "rootfs/import/flat_tree.h"

#include <fmt/format.h>
#include <linux/limits.h>
#include <sys/stat.h>

#include <algorithm>
#include <unordered_map>

#include "base/error.h"

namespace simclock::rootfs {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kWhiteout = ".wh.";
constexpr std::string_view kOpaque = ".wh..wh..opq";
constexpr size_t kMostFiles = 5'000'000;
constexpr size_t kMostLevels = PATH_MAX / 2;
constexpr int kMostLinks = 40;
constexpr Entry kPlainFolder{.mode = S_IFDIR | 0755};

// Relative to the root, for which it is empty.
fs::path inside_image(const std::string& written) {
  if (written.size() >= PATH_MAX) {
    throw InputError("its path is longer than Linux allows");
  }
  fs::path path = (fs::path(written).relative_path() / "").lexically_normal().parent_path();
  if (!path.empty() && *path.begin() == "..") {
    throw InputError(fmt::format("the path {} escapes from the image", written));
  }
  if (std::any_of(path.begin(), path.end(), [](const fs::path& step) { return step.native().size() > NAME_MAX; })) {
    throw InputError("a name in its path is longer than Linux allows");
  }
  return path;
}

}  // namespace

FlatTree::FlatTree() : files_{{kPlainFolder}} {}

FlatTree::File& FlatTree::folder_of(const fs::path& path, Missing missing) {
  if (files_.size() > kMostFiles) {
    throw InputError(fmt::format("this makes more files than an image's limit of {}", kMostFiles));
  }
  std::vector<File*> folders{&files_.front()};
  int links_left = kMostLinks;
  enter(folders, path.parent_path(), missing, links_left);
  return *folders.back();
}

void FlatTree::enter(std::vector<File*>& folders, const fs::path& steps, Missing missing, int& links_left) {
  folders.resize(steps.is_absolute() ? 1 : folders.size());
  for (const fs::path& step : steps.relative_path()) {
    if (step.empty() || step == "." || (step == ".." && folders.size() > 1)) {
      folders.resize(folders.size() - (step == ".." ? 1 : 0));
      continue;
    }
    std::map<std::string, Name>& names = folders.back()->names;
    if (step == ".." || (missing == Missing::kRefuse && !names.contains(step))) {
      throw InputError(fmt::format("it escapes from the image, which has no folder {}", steps.string()));
    }
    Name& name = names[step];
    name.file = name.file != nullptr ? name.file : &files_.emplace_back(File{kPlainFolder});
    if (S_ISLNK(name.file->facts.mode) && --links_left >= 0) {
      enter(folders, name.file->link_target, Missing::kRefuse, links_left);
    } else if (S_ISDIR(name.file->facts.mode) && folders.size() < kMostLevels) {
      name.layer = missing == Missing::kMake ? layer_ : name.layer;
      folders.push_back(name.file);
    } else {
      throw InputError(fmt::format("its way leads through {}, which is no folder that can be entered", step.string()));
    }
  }
}

void FlatTree::add(const std::string& path, const Entry& facts, std::string link_target) {
  const fs::path place = inside_image(path);
  if (link_target.size() >= PATH_MAX) {
    throw InputError("its target is longer than Linux allows");
  }
  // As in a container, the root is open to all, whatever folder the image was made from.
  if (place.empty()) {
    return;
  }
  Name& name = folder_of(place, Missing::kMake).names[place.filename()];
  name.layer = layer_;
  if (name.file != nullptr && S_ISDIR(name.file->facts.mode) && S_ISDIR(facts.mode)) {
    name.file->facts = facts;
  } else {
    name.file = &files_.emplace_back(File{facts, std::move(link_target)});
  }
}

void FlatTree::add_hard_link(const std::string& path, const std::string& existing) {
  const fs::path place = inside_image(path);
  const fs::path other = inside_image(existing);
  const auto& names = folder_of(other, Missing::kRefuse).names;
  const auto found = names.find(other.filename());
  if (place.empty() || found == names.end() || S_ISDIR(found->second.file->facts.mode)) {
    throw InputError(fmt::format("it is a hard link to {}, which is no file in the image", existing));
  }
  const Name link{found->second.file, layer_};
  folder_of(place, Missing::kMake).names[place.filename()] = link;
}

bool FlatTree::apply_if_whiteout(const std::string& path) {
  const fs::path place = inside_image(path);
  const std::string mark = place.filename();
  if (!mark.starts_with(kWhiteout)) {
    return false;
  }
  const std::string hidden = mark.substr(kWhiteout.size());
  if (hidden.empty() || hidden == "." || hidden == "..") {
    throw InputError("the whiteout escapes from its folder");
  }
  File& folder = folder_of(place, Missing::kMake);
  if (mark == kOpaque) {
    hide_lower_layers_in(folder);
  } else if (const auto found = folder.names.find(hidden); found != folder.names.end() && !stays(found->second)) {
    folder.names.erase(found);
  }
  return true;
}

// A whiteout may come after what its own layer puts in the same place, and leaves that.
bool FlatTree::stays(Name& name) {
  if (name.layer == layer_) {
    hide_lower_layers_in(*name.file);
  }
  return name.layer == layer_;
}

void FlatTree::hide_lower_layers_in(File& folder) {
  for (auto name = folder.names.begin(); name != folder.names.end();) {
    name = stays(name->second) ? std::next(name) : folder.names.erase(name);
  }
}

Bytes FlatTree::index() const {
  std::vector<const File*> order{&files_.front()};
  std::vector<Entry> entries{files_.front().facts};
  std::unordered_map<const File*, uint64_t> first_names;
  std::string text;
  for (size_t next = 0; next < order.size(); ++next) {
    const File& file = *order[next];
    Entry& entry = entries[next];
    const auto [first, is_first] = first_names.emplace(&file, next);
    entry.first_name = first->second;
    entries[entry.first_name].links += is_first ? 0 : 1;
    if (S_ISLNK(entry.mode)) {
      entry.at = text.size();
      entry.size = file.link_target.size();
      text += file.link_target;
    } else if (S_ISDIR(entry.mode)) {
      entry.at = entries.size();
      entry.size = file.names.size();
    }
    for (const auto& [name, held] : file.names) {
      order.push_back(held.file);
      entries.push_back(held.file->facts);
      entries.back().name_at = text.size();
      entries.back().name_size = name.size();
      text += name;
    }
  }
  if (text.size() > UINT32_MAX) {
    throw InputError("its names and links take more than the limit of 4 GiB");
  }
  Bytes bytes;
  append(bytes, bytes_of(uint64_t{entries.size()}));
  for (Entry& entry : entries) {
    entry.links = entries[entry.first_name].links;
    append(bytes, bytes_of(entry));
  }
  append(bytes, as_view(text));
  return bytes;
}

}  // namespace simclock::rootfs
