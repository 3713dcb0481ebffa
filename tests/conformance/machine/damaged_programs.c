// exec refuses a damaged program, and the caller lives on.
#include <elf.h>
#include <fcntl.h>
#include <sys/mman.h>

#include "check.h"

#define SIZE 8192

static void check_refused(size_t size, void (*damage)(Elf64_Ehdr*)) {
  Elf64_Ehdr* header = mmap(NULL, SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE, open("/proc/self/exe", O_RDONLY), 0);
  damage(header);
  const int copy = open("copy", O_WRONLY | O_CREAT | O_TRUNC, 0700);
  CHECK_EQ(write(copy, header, size), size);
  close(copy);
  CHECK_ERRNO(execl("./copy", "copy", NULL), ENOEXEC);
}

static void nothing(Elf64_Ehdr* header) { (void)header; }
static void other_machine(Elf64_Ehdr* header) { header->e_machine = EM_SPARCV9; }
static void object_file(Elf64_Ehdr* header) { header->e_type = ET_REL; }
static void odd_headers(Elf64_Ehdr* header) { header->e_phentsize = 7; }
static void no_headers(Elf64_Ehdr* header) { header->e_phnum = 0; }

int main(void) {
  check_refused(3, nothing);
  check_refused(SIZE, other_machine);
  check_refused(SIZE, object_file);
  check_refused(SIZE, odd_headers);
  check_refused(SIZE, no_headers);
  if (in_guest()) {  // Linux finds this one too late, and kills the process.
    check_refused(SIZE, nothing);
  }
  return 0;
}
