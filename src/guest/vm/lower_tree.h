#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "guest/kernel/files/storage/host_path.h"
#include "scenario/layout.h"

namespace simclock::vm {

// A file, folder or link that a VM's kernel can be shown.
struct Place {
  static Result<Place> of(kernel::HostPath path, const scenario::User& user);
  static Place folder(uint32_t permissions = 0755, const scenario::User& owner = scenario::User::root());
  // The text must outlive it.
  static Place holding(std::string_view text, uint32_t mode, const scenario::User& owner = scenario::User::root());

  // Of a file, which has them all.
  void read(uint64_t offset, MutableByteView bytes) const;

  kernel::HostPath::Facts facts;
  std::optional<kernel::HostPath> source;
  std::string_view text;  // With no source: a file's bytes or a link's target.
};

// What lies under a VM's own writes: the host's tree or the guest's image, with its mounts, its own files of /etc,
// and a folder for everything that init mounts. It has the first contents of every area of the guest's layout, and
// init copies those that do not lie in the overlay.
class LowerTree {
 public:
  // Whose images it shows.
  struct Versions {
    scenario::Version present = 0;
    scenario::Version of_volumes = 0;  // What the guest had when its disk was blank.
  };

  LowerTree(GuestId id, Versions versions, std::map<std::string, std::string> etc_files);

  // Paths are absolute, and plain as the kernel gives them: with no dots, and through no link.
  [[nodiscard]] Result<Place> find(std::string_view path) const;
  // In order of name.
  [[nodiscard]] Result<std::vector<kernel::NameAndType>> list(const std::string& path) const;

 private:
  void put_mount(GuestId id, const scenario::Area& area, size_t index, scenario::Version version);
  void put(const std::string& path, Place place, const Place& on_the_way = Place::folder());
  void put_unless_a_folder_is_there(const std::string& path, const Place& folder,
                                    const Place& on_the_way = Place::folder());
  [[nodiscard]] Place bundled(const std::string& name) const;

  kernel::HostPath root_;
  scenario::User user_;
  std::map<std::string, std::string> etc_files_;
  std::list<std::string> mounted_texts_;
  std::map<std::string, Place, std::less<>> laid_over_;
};

}  // namespace simclock::vm
