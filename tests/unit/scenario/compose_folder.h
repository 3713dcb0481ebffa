#pragma once

#include <cstdlib>
#include <map>

#include "unit/scenario/folder.h"

namespace simclock::scenario {

// A folder for a Compose file, with the image `app`. That has /bin/sh and /bin/env, and no command of its own.
class ComposeTest : public ::testing::Test {
 protected:
  using Strings = std::vector<std::string>;

  ComposeTest() {
    setenv("XDG_CACHE_HOME", (folder_.path / "cache").c_str(), 1);
    folder_.write("images/app/etc/passwd", "root:x:0:0::/root:/bin/sh\ndb:x:70:71::/home/db:/bin/sh\n");
    std::filesystem::create_directory(folder_.path / "images/app/bin");
    std::filesystem::copy_file("/usr/bin/busybox", folder_.path / "images/app/bin/sh");
    std::filesystem::create_symlink("sh", folder_.path / "images/app/bin/env");
  }
  ~ComposeTest() override { unsetenv("XDG_CACHE_HOME"); }

  [[nodiscard]] Scenario load(const std::string& text, const Strings& flags = {}) const {
    return folder_.load(text, with(flags));
  }
  [[nodiscard]] std::string error(const std::string& text, const Strings& flags = {}) const {
    return folder_.error(text, with(flags));
  }

  // The service `s`, whose further keys are on line 4.
  static std::string service(const std::string& keys) {
    return "x-app: &app {image: app, command: env}\nservices:\n  s:\n    {<<: *app, " + keys + "}\n";
  }

  // Without what every process gets.
  static std::map<std::string, std::string> environment_of(const Guest& guest) {
    std::map<std::string, std::string> values;
    for (const std::string& entry : guest.processes.at(0).environment) {
      values[entry.substr(0, entry.find('='))] = entry.substr(entry.find('=') + 1);
    }
    for (const char* usual : {"HOME", "HOSTNAME", "PATH"}) {
      values.erase(usual);
    }
    return values;
  }

  Folder folder_;

 private:
  [[nodiscard]] Overrides with(const Strings& flags) const {
    return {.duration = 10s, .assignments = flags, .images = folder_.path / "images"};
  }
};

}  // namespace simclock::scenario
