#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>

namespace simclock::scenario {

struct InputsRead {
  // Every file and folder that was read or sent, or would have been if it were there. A path is as the scenario wrote
  // it, with no link resolved.
  std::set<std::filesystem::path> paths;
  // The file that each name stood for, where the environment or what is installed decides that. A key's first line is
  // the name, and the rest is whatever else in the scenario bears on it.
  std::map<std::string, std::string> meanings;
  // Likewise, for names that may lead to another copy from another folder. What was read there must be the same.
  std::map<std::string, std::filesystem::path> aliases;
  // Symbolic links that are sent as links.
  std::set<std::filesystem::path> links;
  // The name of each image's packed file, by its origin's path and its name there.
  std::map<std::pair<std::filesystem::path, std::string>, std::string> images;
};

// While it lives, it collects what loading reads on this thread.
class InputLog {
 public:
  // A folder that is sent does not take `output` along, since that changes while the scenario runs.
  // `is_made` if it has been made since the scenario was first loaded, and so must still count as absent.
  explicit InputLog(const std::filesystem::path& output, bool is_made = false);
  InputLog(const InputLog&) = delete;
  ~InputLog();

  [[nodiscard]] const InputsRead& read() const { return read_; }

  // For those who read. They may call these when there is no log.
  static void note(const std::filesystem::path& path);
  static void note_meaning(const std::string& key, const std::string& file);
  static void note_absence(const std::filesystem::path& path);
  static void note_alias(const std::string& key, const std::filesystem::path& path);
  static void note_link(const std::filesystem::path& path);
  static void note_image(const std::filesystem::path& path, const std::string& name, const std::string& packed);
  static bool is_output(const std::filesystem::path& path);
  static bool is_made_output(const std::filesystem::path& path);

 private:
  std::filesystem::path output_;
  bool is_made_;
  InputsRead read_;
  InputLog* outer_;
};

}  // namespace simclock::scenario
