#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "records/store/folder_tree.h"
#include "records/store/guest_files.h"

namespace simclock::records {

// Writes contents that the records only name into an empty file. Any thread may call it. Throws std::system_error if
// that file cannot be written, and another std::runtime_error if no sound copy is to be had.
using CopyFile = std::function<void(const ContentId& id, const FileDescriptor& into)>;

// Makes folders, regular files and symbolic links. Other kinds hold no data, and are left out.
// An entry that cannot be had, or that this file system cannot hold, costs only itself. Trouble with the disk throws.
class FileUnpacker {
 public:
  struct Missing {
    GuestId guest = 0;
    std::string path;
    std::string why;
  };
  using RootOf = std::function<std::filesystem::path(GuestId)>;

  FileUnpacker(RootOf root_of, CopyFile copy) : root_of_(std::move(root_of)), copy_(std::move(copy)) {}

  // As replay_files calls them.
  void add_contents(const LeftFile& file, uint64_t offset, ByteView bytes);
  void add(const LeftFile& file);

  // Call it last. Large files are empty until then.
  std::vector<Missing> finish();

 private:
  struct Place {
    GuestId guest = 0;
    std::string path;
    uint32_t mode = 0;
  };
  // Files with equal contents. Only the first is filled, and the others are made from it.
  struct Equals {
    std::vector<Place> places;
    bool is_filled = false;
  };
  // Stands in one guest's tree at a time.
  class Cursor {
   public:
    explicit Cursor(const RootOf& root_of) : root_of_(root_of) {}

    EntryAt locate(const Place& place);
    FileDescriptor create(const Place& place);
    void remove(const Place& place);

   private:
    const RootOf& root_of_;
    std::optional<std::pair<GuestId, FolderCursor>> in_;
  };

  void add_regular(const LeftFile& file, const Place& place);
  void give_up(Cursor& cursor, const Place& place, const std::string& why);
  void fill(Cursor& cursor, const ContentId& id, const Equals& equals);
  void make_copies(Cursor& cursor, const ContentId& id, const std::vector<Place>& places) const;

  RootOf root_of_;
  CopyFile copy_;
  Cursor cursor_{root_of_};
  // Of the entry that is being added.
  FileDescriptor file_;
  std::optional<std::string> failure_;

  std::map<ContentId, Equals> large_;
  std::map<ContentId, std::string> why_lost_;  // Of contents in the records.
  std::mutex mutex_;
  std::vector<Missing> missing_;
};

}  // namespace simclock::records
