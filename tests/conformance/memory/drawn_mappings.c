// Draws stores, truncations, forks and evictions, and checks what mappings hold against a model that Linux confirms.
//
// guest-wrapper: restored-at-each-step
#include <sys/mman.h>

#include "chance.h"
#include "files.h"

// The pages that it uses lie far apart, since the host loads those that are near together.
enum { kStride = 1 << 20, kPages = 96, kBytes = kPages * kStride, kViews = 3, kSteps = 40, kDrawsInAStep = 8 };

// All processes share this. Each page is stood for by its first byte.
static struct {
  int step, pages;
  char bytes[kPages];
  int cuts[kPages];  // A truncation takes private copies with it.
} * model;

// The first is shared.
static struct View {
  volatile char* at;
  char copies[kPages];
  int cuts[kPages];
} views[kViews];

static int file;

static void map(struct View* view) {
  const int flags = (view == views ? MAP_SHARED : MAP_PRIVATE) | (view->at != NULL ? MAP_FIXED : 0);
  *view = (struct View){mmap((void*)view->at, kBytes, PROT_READ | PROT_WRITE, flags, file, 0)};
  CHECK(view->at != MAP_FAILED);
}

static void check_page(const struct View* view, size_t page) {
  const int has_copy = view->copies[page] != 0 && view->cuts[page] == model->cuts[page];
  CHECK_EQ(view->at[page * kStride], has_copy ? view->copies[page] : model->bytes[page]);
}

// In a drawn order, since the use of one page brings in its neighbours.
static void check_all(void) {
  const int first = below(kPages * kViews);
  for (int each = 0; each < kPages * kViews; ++each) {
    const int place = (first + each * 37) % (kPages * kViews);
    if (place % kPages < model->pages) {
      check_page(&views[place / kPages], place % kPages);
    }
  }
}

static void store(struct View* view, size_t page, char byte) {
  view->at[page * kStride] = byte;
  *(view == views ? &model->bytes[page] : &view->copies[page]) = byte;
  view->cuts[page] = model->cuts[page];
}

static void resize(int pages) {
  CHECK_EQ(ftruncate(file, (off_t)pages * kStride), 0);
  for (int page = model->pages = pages; page < kPages; ++page) {
    model->bytes[page] = 0;
    ++model->cuts[page];
  }
}

static void write_from(int page, char byte) {
  resize(kPages);
  for (; page < kPages; ++page) {
    CHECK_EQ(pwrite(file, &byte, 1, (off_t)page * kStride), 1);
    model->bytes[page] = byte;
  }
}

static void move(struct View* view) {
  void* place = mmap(NULL, kBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  view->at = mremap((void*)view->at, kBytes, kBytes, MREMAP_MAYMOVE | MREMAP_FIXED, place);
  CHECK(view->at == place);
}

static void change(void) {
  struct View* view = &views[below(kViews)];
  const int page = below(kPages);
  const char byte = (char)(1 + below(100));
  switch (below(14)) {
    case 0:
      resize(page);
      break;
    case 1:
    case 2:
      resize(page / 2);
      write_from(page / 2, byte);
      break;
    case 3:
      write_from(page, byte);
      break;
    case 4:
      CHECK_EQ(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, (off_t)page * kStride, kStride), 0);
      model->bytes[page] = 0;
      break;
    case 5:
      CHECK_EQ(fsync(file), 0);
      CHECK_EQ(posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED), 0);
      break;
    case 6:
      CHECK_EQ(madvise((void*)view->at, (size_t)page * kStride, MADV_DONTNEED), 0);
      memset(view->copies, 0, page);
      break;
    case 7:
      CHECK_EQ(mprotect((void*)view->at, kBytes, (int)ONE_OF(PROT_NONE, PROT_READ)), 0);
      CHECK_EQ(mprotect((void*)view->at, kBytes, PROT_READ | PROT_WRITE), 0);
      break;
    case 8:
      (below(2) != 0 ? map : move)(view);
      break;
    default:
      for (int each = page / 4, stride = 1 + below(8); each < model->pages; each += stride) {
        store(view, each, byte);
      }
  }
}

// A child takes the next steps while its parent keeps its own copies.
static void take_steps_until(int last) {
  while (model->step < last && model->step < kSteps) {
    for (int draw = 0; draw < kDrawsInAStep; ++draw) {
      change();
    }
    if (below(4) != 0) {
      const int steps = (int)ONE_OF(0, 0, 0, 2);
      const pid_t child = fork();
      if (child == 0) {
        srandom(random());
        take_steps_until(model->step + steps);
        _exit(0);
      }
      CHECK_EQ(wait_for(child), 0);
    }
    ++model->step;
    sleep_ms(in_guest() ? 100 : 0);
    check_all();
  }
}

int main(int count, char** words) {
  seed_from(count, words);
  model = mmap(NULL, sizeof *model, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  file = open_or_fail("table", O_RDWR | O_CREAT);
  write_from(0, 1);
  for (int each = 0; each < kViews; ++each) {
    map(&views[each]);
  }
  take_steps_until(kSteps);
}
