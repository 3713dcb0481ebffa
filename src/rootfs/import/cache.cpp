#include "rootfs/import/cache.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/random.h>
#include <sys/stat.h>

#include <set>

#include "base/cache_folder.h"
#include "base/error.h"
#include "base/folders.h"
#include "base/hash.h"
#include "base/on_exit.h"
#include "rootfs/import/packer.h"

namespace simclock::rootfs {
namespace {

namespace fs = std::filesystem;

// Raise it whenever an image would be packed differently, or refused for a new reason: what is in the cache is not
// judged again.
constexpr uint64_t kFormat = 6;
// A run that has been loaded may be yet to send it.
constexpr Duration kKeptAtLeast = 1h;
constexpr Duration kKeptUnused = 30 * 24h;

// A note's file is this and then the origin's path. Its own time is that of the last use.
struct Note {
  KeyedSum::Value origin_sum{};
  ContentId id;
  std::array<char, kStrongIdDigits> digits{};

  [[nodiscard]] StrongId strong_id() const { return {digits.begin(), digits.end()}; }
  [[nodiscard]] fs::path file() const { return packed_file(id, strong_id()); }
};

// Any later write moves it, so damage is found without reading gigabytes.
const fs::file_time_type kPackedTime = std::chrono::file_clock::from_sys(std::chrono::sys_seconds(946'684'800s));

class Cache {
 public:
  Cache() {
    // An image may hold secrets.
    make_folders(notes_.parent_path().parent_path());
    make_folders(notes_, S_IRWXU);
    make_folders(packed_, S_IRWXU);
  }

  Packed find_or_pack(const Origin& origin) const {
    // Inodes, sizes and times would be cheaper, but reproducible builds repeat them all.
    const KeyedSum::Key key = key_of_sums();
    const KeyedSum::Value sum = sum_of_contents(origin, key);
    const std::string path = fs::canonical(origin.path);
    const fs::path note_file = notes_ / fmt::format("{:016x}", hash64(as_view(path + '\0' + origin.name), kFormat));
    // The runs of a study start together, and one packs while the others wait.
    const auto turn = FileDescriptor::open(note_file, O_RDWR | O_CREAT);
    check_call(flock(turn.get(), LOCK_EX), "cannot lock " + note_file.string());
    Note note;
    if (turn.read_fully(mutable_bytes_of(note)) != sizeof note || note.origin_sum != sum || !holds(note)) {
      drop_unused();
      note = pack(origin, sum, note_file);
      if (sum_of_contents(origin, key) != sum) {
        throw InputError("it changed while it was being read; run again once it is built");
      }
    }
    turn.seek(0);
    turn.write_all(as_view(std::string(as_text(bytes_of(note))) + path));
    return {note.file(), note.id};
  }

 private:
  // If it is lost or damaged, each image is packed once more.
  [[nodiscard]] KeyedSum::Key key_of_sums() const {
    const fs::path path = notes_.parent_path() / "key";
    const auto file = FileDescriptor::open(path, O_RDWR | O_CREAT, S_IRUSR | S_IWUSR);
    check_call(flock(file.get(), LOCK_EX), "cannot lock " + path.string());
    KeyedSum::Key key{};
    if (file.read_fully(key) != key.size()) {
      check_call(getrandom(key.data(), key.size(), 0), "cannot draw a key");
      file.seek(0);
      file.write_all(key);
    }
    return key;
  }

  [[nodiscard]] static bool holds(const Note& note) {
    std::error_code absent;
    return fs::last_write_time(note.file(), absent) == kPackedTime;
  }

  [[nodiscard]] Note pack(const Origin& origin, const KeyedSum::Value& sum, const fs::path& note_file) const {
    const fs::path part = (packed_ / note_file.filename()) += ".part";
    const fs::path scratch = (packed_ / note_file.filename()) += ".tar";
    const OnExit tidy([&] {
      unlink(part.c_str());
      unlink(scratch.c_str());
    });
    Note note{sum, pack_image(origin, part, scratch)};
    std::ranges::copy(strong_id_of(FileDescriptor::open(part, O_RDONLY), note.id.size), note.digits.begin());
    fs::last_write_time(part, kPackedTime);
    fs::rename(part, note.file());
    return note;
  }

  // Others do the same meanwhile, so whatever cannot be read or removed is passed over.
  void drop_unused() const {
    const auto age_of = [](const fs::path& file) {
      struct stat status {};
      return std::chrono::seconds(stat(file.c_str(), &status) == 0 ? time(nullptr) - status.st_ctime : 0);
    };
    std::error_code ignored;
    std::set<StrongId> wanted;
    for (const fs::path& file : fs::directory_iterator(notes_)) {
      const FileDescriptor input(open(file.c_str(), O_RDONLY | O_CLOEXEC));
      std::array<uint8_t, sizeof(Note) + PATH_MAX + 1> bytes{};
      const bool is_whole = input && input.read_fully(bytes) > sizeof(Note);
      const bool has_origin = is_whole && fs::exists(reinterpret_cast<const char*>(&bytes[sizeof(Note)]), ignored);
      if (age_of(file) > (has_origin ? kKeptUnused : kKeptAtLeast) && flock(input.get(), LOCK_SH | LOCK_NB) == 0) {
        fs::remove(file, ignored);
      } else {
        wanted.insert(load<Note>(bytes.data()).strong_id());
      }
    }
    for (const fs::path& file : fs::directory_iterator(packed_)) {
      if (!wanted.contains(strong_id_of_packed(file)) && age_of(file) > kKeptAtLeast) {
        fs::remove_all(file, ignored);
      }
    }
  }

  fs::path notes_ = cache_folder() / "images/notes";
  fs::path packed_ = packed_folder();
};

}  // namespace

Packed find_or_pack(const Origin& origin) try {
  return Cache().find_or_pack(origin);
} catch (const std::system_error& error) {
  throw InputError(fmt::format("cannot pack it into {}: {}; XDG_CACHE_HOME chooses another folder",
                               cache_folder().string(), error.what()));
}

fs::path packed_folder() { return cache_folder() / "images/packed"; }

fs::path packed_file(const ContentId& id, const StrongId& strong_id) {
  return packed_folder() / (id.name() + '.' + strong_id);
}

fs::path folder_beside_packed(const StrongId& strong_id) { return packed_folder() / strong_id; }

StrongId strong_id_of_packed(const fs::path& file) {
  const std::string name = file.filename();
  return name.substr(name.rfind('.') + 1);
}

ContentId id_of_packed(const fs::path& file) {
  const std::string name = file.filename();
  constexpr size_t kDigits = 16;
  return {.size = std::stoull(name.substr(2 * kDigits + 1)),
          .low = std::stoull(name.substr(kDigits, kDigits), nullptr, kDigits),
          .high = std::stoull(name.substr(0, kDigits), nullptr, kDigits)};
}

}  // namespace simclock::rootfs
