// Changes its own code in every way that Linux allows, and prints the name of each way after which it ran the new code.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

enum {
  kPage = 4096,
  kRun = PROT_READ | PROT_EXEC,
  kWrite = PROT_READ | PROT_WRITE,
  kPrivate = MAP_PRIVATE | MAP_ANONYMOUS
};

static int file;
static char* alias;

// mov eax, value; ret
static const char* returning(int value) {
  static char code[6] = "\xb8....\xc3";
  memcpy(code + 1, &value, sizeof value);
  return code;
}

static void store(char* code, int value) { memcpy(code, returning(value), 6); }
static void store_to_alias(char* code __attribute__((unused)), int value) { store(alias, value); }
static void write_file(char* code __attribute__((unused)), int value) { pwrite(file, returning(value), 6, 0); }

static void flip_last_page(char* code, int value) {
  char* page = (char*)((uintptr_t)(code + 5) & -kPage);
  const size_t skipped = page > code ? page - code : 0;
  mprotect(page, kPage, kWrite);
  memcpy(code + skipped, returning(value) + skipped, 6 - skipped);
  mprotect(page, kPage, kRun);
}

static void write_to(const char* path, off_t offset, int value) {
  const int opened = open(path, O_WRONLY);
  pwrite(opened, returning(value), 6, offset);
  close(opened);
}
static void reopen_file(char* code __attribute__((unused)), int value) { write_to("code", 0, value); }
static void write_proc(char* code, int value) { write_to("/proc/self/mem", (off_t)code, value); }

static void store_in_child(char* code __attribute__((unused)), int value) {
  if (fork() == 0) {
    store(alias, value);
    _exit(0);
  }
  wait(NULL);
}

static void try(const char* name, char* code, void (*change)(char*, int), int turns) {
  for (int value = 1; value <= turns; ++value) {
    change(code, value);
    if (((int (*)(void))code)() != value) {
      return;
    }
  }
  puts(name);
}

static char* map(int protection, int flags, int descriptor) {
  return mmap(NULL, 2 * kPage, protection, flags, descriptor, 0);
}

int main(void) {
  try("store", map(kRun | kWrite, kPrivate, -1), store, 100);
  try("store across pages", map(kRun | kWrite, kPrivate, -1) + kPage - 3, store, 100);
  try("mprotect", map(kRun, kPrivate, -1), flip_last_page, 100);
  try("more pages than there is room for", map(kRun, kPrivate, -1), flip_last_page, 9000);
  char* edge = map(kWrite, kPrivate, -1);
  store(edge + kPage - 1, 0);
  mprotect(edge, 2 * kPage, kRun);
  try("mprotect of the next page", edge + kPage - 1, flip_last_page, 100);
  try("/proc", map(kRun, kPrivate, -1), write_proc, 10);

  file = memfd_create("code", 0);
  ftruncate(file, kPage);
  alias = map(kWrite, MAP_SHARED, file);
  try("second mapping", map(kRun, MAP_SHARED, file), store_to_alias, 10);
  try("private view", map(kRun, MAP_PRIVATE, file), store_to_alias, 10);
  try("another process", map(kRun, MAP_SHARED, file), store_in_child, 10);

  file = open("code", O_WRONLY | O_CREAT, 0644);
  ftruncate(file, kPage);
  try("open file", map(kRun, MAP_PRIVATE, open("code", O_RDONLY)), write_file, 10);
  close(file);
  try("reopened file", map(kRun, MAP_PRIVATE, open("code", O_RDONLY)), reopen_file, 10);
}
