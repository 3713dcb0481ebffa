/* One read-only segment of two pages. The arena, which starts with the ClockPage, follows a gap (see layout.h). */
SECTIONS {
  PROVIDE_HIDDEN(meter = . + 0x1fe8);
  PROVIDE_HIDDEN(call_entry = . + 0x1ff0);
  PROVIDE_HIDDEN(clock_entry = . + 0x1ff8);
  PROVIDE_HIDDEN(clock_page = . + 0x2000 + 516M);
  . = SIZEOF_HEADERS;
  .hash : { *(.hash) } :text
  .gnu.hash : { *(.gnu.hash) }
  .dynsym : { *(.dynsym) }
  .dynstr : { *(.dynstr) }
  .gnu.version : { *(.gnu.version) }
  .gnu.version_d : { *(.gnu.version_d) }
  .dynamic : { *(.dynamic) } :text :dynamic
  .eh_frame_hdr : { *(.eh_frame_hdr) } :text :eh_frame_hdr
  .eh_frame : { KEEP(*(.eh_frame)) } :text
  .text : { *(.text) } :text
  . = 0x1000;
  .vsyscall : { *(.vsyscall) } :text
  /DISCARD/ : { *(.note.*) *(.data) *(.bss) }
}

PHDRS {
  text PT_LOAD FLAGS(5) FILEHDR PHDRS;
  dynamic PT_DYNAMIC FLAGS(4);
  eh_frame_hdr PT_GNU_EH_FRAME;
}

VERSION {
  LINUX_2.6 {
    global: __vdso_*;
    local: *;
  };
}
