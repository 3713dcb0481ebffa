#pragma once

#include <memory>
#include <string>

#include "guest/kernel/files/disk/write_failures.h"
#include "guest/kernel/files/file.h"
#include "guest/kernel/files/tree/second_places.h"

namespace simclock::kernel {

// An open node. By itself it is what O_PATH gives.
class NodeFile : public File {
 public:
  NodeFile(std::shared_ptr<Node> node, int flags);
  ~NodeFile() override { NodeFile::node(); }

  [[nodiscard]] bool pollable() const override { return false; }
  [[nodiscard]] std::string link_text() const override;
  // What is then done to the node is announced under this file's name for it.
  Node* node() override;
  // For a sync through that file. Null unless it is an open node.
  static std::shared_ptr<WriteFailures::Listener> listener_of(File* file);

 private:
  OpenName name_;  // Not for a folder, which has only one.
  uint64_t tellings_at_open_;
  SecondPlaces::Ways ways_;
  std::shared_ptr<WriteFailures::Listener> listener_;  // From its first sync on.
};

// An open node that has a position.
class SeekableFile : public NodeFile {
 public:
  using NodeFile::NodeFile;

  Result<size_t> read(Thread& thread, UserBuffer& buffer) override;
  Result<size_t> write(Thread& thread, UserBuffer& buffer) override;
  Result<int64_t> seek(int64_t offset, int whence) override;

 protected:
  uint64_t position_ = 0;
};

}  // namespace simclock::kernel
