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

// Contents that the records only name.
struct WantedFile {
  GuestId guest = 0;
  uint32_t number = 0;  // As a LeftFile has it.
  ContentId id;
};

// Any thread may call these.
struct FileSupply {
  // Into an empty file. Throws std::system_error if that cannot be written, and another std::runtime_error if no sound
  // copy is to be had.
  std::function<void(const WantedFile&, const FileDescriptor& into)> copy;
  // For a file with a number. Two with one id and one answer have the same blocks. It gives nothing if it cannot tell.
  std::function<std::optional<std::string>(const WantedFile&)> locate;
  // Files are cheapest to copy in the order of these answers.
  using Position = std::pair<uint64_t, uint64_t>;
  std::function<Position(const WantedFile&)> position_of = [](const WantedFile&) { return Position{}; };
};

// Whether the tree has a file of that name and id, executable if the guest's was, which a fetch would only make again.
bool is_in_place(const std::filesystem::path& root, const LeftFile& file);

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

  enum class Misfit : uint8_t { kThrows, kIsLeftOut };  // An entry for which there is no room.

  FileUnpacker(RootOf root_of, FileSupply supply, Misfit misfit = Misfit::kThrows)
      : root_of_(std::move(root_of)), supply_(std::move(supply)), misfit_(misfit) {}

  // As replay_files calls them.
  void add_contents(const LeftFile& file, uint64_t offset, ByteView bytes);
  void add(const LeftFile& file);

  // Call it last. Large files, and all that must be fetched, are empty until then.
  std::vector<Missing> finish();

 private:
  struct Place {
    GuestId guest = 0;
    std::string path;
    uint32_t mode = 0;
    uint32_t number = 0;
  };
  // Files with one id. Of those that prove equal only the first is filled, and the others are made from it.
  struct Namesakes {
    std::vector<Place> places;
    bool is_filled = false;
  };
  using Equals = std::vector<Place>;
  // Stands in one guest's tree at a time.
  class Cursor {
   public:
    explicit Cursor(const RootOf& root_of) : root_of_(root_of) {}

    EntryAt locate(const Place& place);
    FileDescriptor create(const Place& place);
    // Of one that has been created, and is still empty.
    FileDescriptor reopen(const Place& place);
    void remove(const Place& place);

   private:
    const RootOf& root_of_;
    std::optional<std::pair<GuestId, FolderCursor>> in_;
  };

  // Returns why the work failed, if that concerns just one entry.
  std::optional<std::string> attempt(const std::function<void()>& work) const;
  void add_regular(const LeftFile& file, const Place& place);
  void give_up(Cursor& cursor, const Place& place, const std::string& why);
  [[nodiscard]] std::vector<Equals> sort_by_location(const ContentId& id, const std::vector<Place>& places) const;
  void fill(Cursor& cursor, const ContentId& id, const Namesakes& namesakes);
  void fill_small(Cursor& cursor, const ContentId& id, const Place& place);
  void make_copies(Cursor& cursor, const ContentId& id, const Equals& places);

  RootOf root_of_;
  FileSupply supply_;
  Misfit misfit_;
  Cursor cursor_{root_of_};
  // Of the entry that is being added.
  FileDescriptor file_;
  std::optional<std::string> failure_;

  std::map<ContentId, Namesakes> large_;
  std::vector<std::pair<ContentId, Place>> small_;  // That must be fetched.
  std::map<ContentId, std::string> why_lost_;       // Of contents in the records.
  std::mutex mutex_;
  std::vector<Missing> missing_;
};

}  // namespace simclock::records
