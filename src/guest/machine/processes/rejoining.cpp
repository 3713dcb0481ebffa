#include "guest/machine/processes/rejoining.h"

#include <sys/mman.h>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/snapshot.h"
#include "guest/machine/translation/space_code.h"

namespace simclock::machine {
namespace {

// It could be too large for the guest's arena.
class Image final : public ByteSink, public ByteSource {
 public:
  Image() : file_(memfd_create("simclock-rejoining", MFD_CLOEXEC)) {
    if (!file_) {
      fail_on_host("hold a copy of a guest's memory");
    }
  }

  void write(ByteView bytes) override { file_.write_all(bytes); }
  void rewind() const { file_.seek(0); }
  void read(MutableByteView bytes) override {
    ensure(file_.read_fully(bytes) == bytes.size(), "the copy of a guest's memory is cut short");
  }

 private:
  FileDescriptor file_;
};

}  // namespace

void rejoin_mappings(const AddressSpace& space) {
  Image image;
  save_private_pages(space, nullptr, image);
  image.rewind();
  translation::SpaceCode::forget(space);
  restore_mappings(space, nullptr, image);
}

}  // namespace simclock::machine
