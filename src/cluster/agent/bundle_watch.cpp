#include "cluster/agent/bundle_watch.h"

#include "guest/bundle_time.h"

namespace simclock::cluster {

namespace fs = std::filesystem;

BundleWatch::Seen BundleWatch::look_at(const fs::path& path) {
  std::error_code ignored;
  return {stamp_of(path), fs::status(path, ignored).permissions(), fingerprint_of(path)};
}

void BundleWatch::watch(const std::vector<fs::path>& paths) {
  const std::scoped_lock lock(mutex_);
  for (const fs::path& path : paths) {
    seen_[path] = look_at(path);
  }
}

void BundleWatch::check() {
  const std::scoped_lock lock(mutex_);
  for (auto& [path, before] : seen_) {
    if (stamp_of(path) == before.stamp && (before.stamp || guest::has_bundle_time(path))) {
      continue;
    }
    // Profilers and backup tools give files second names, which moves the stamp and nothing that a guest sees.
    const Seen now = look_at(path);
    const bool only_linked = now.stamp && before.stamp && now.stamp->inode == before.stamp->inode &&
                             now.permissions == before.permissions && now.fingerprint == before.fingerprint &&
                             guest::has_bundle_time(path);
    if (!only_linked) {
      throw std::runtime_error(path.string() + " was removed or changed");
    }
    before = now;
  }
}

}  // namespace simclock::cluster
