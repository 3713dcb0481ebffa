#pragma once

#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "rootfs/index.h"

namespace simclock::rootfs {

// Puts the path before the message of any InputError.
void blame_member(const std::string& path, const std::function<void()>& work);

// The tree that an image's layers add up to, as the OCI specification defines it. It exists only in memory, so nothing
// that a layer names can reach this machine's files. Failures throw InputError.
class FlatTree {
 public:
  FlatTree();

  struct Member {
    std::string path;
    Entry facts;         // Its mode, owner and time, and the place of its contents.
    std::string target;  // Of a link of either kind.
    bool is_hard_link = false;
  };

  // Members take effect when their layer ends, since a whiteout hides only what lower layers have, wherever it stands.
  void add(Member member);
  void end_layer();
  // After the last layer. A guest's own files need /etc to be a folder, so a link to one becomes a folder of links.
  void make_etc_a_folder();

  // As Index reads it. It leaves out devices, which would be the host's, and sockets, on which nothing listens.
  [[nodiscard]] Bytes index() const;

 private:
  struct File {
    Entry facts;
    std::string link_target;
    std::map<std::string, File*> names;
  };
  enum class Missing : uint8_t { kMake, kGiveUp };

  // Null if it gives up.
  File* folder_of(const std::filesystem::path& path, Missing missing);
  bool enter(std::vector<File*>& folders, const std::filesystem::path& steps, Missing missing, int& links_left);
  File* find(const std::filesystem::path& path);
  void apply_whiteout(const std::filesystem::path& mark, const std::set<std::string>& paths_of_layer);
  void put(const Member& member);

  std::deque<File> files_;  // The root comes first.
  // Of the layer that has not ended. Their paths are relative to the root.
  std::vector<Member> members_;
  std::multimap<std::filesystem::path, std::string> whiteouts_;  // By folder, so the outer come first.
};

}  // namespace simclock::rootfs
