// The witness: an ordinary program that says what it sent and got, and what its clocks showed.
//
// A line is "MONOTONIC REALTIME VOICE NUMBER WHAT VALUES...". Each thread or process is a voice, and numbers its lines.
#pragma once

#include <netinet/in.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

enum { kPort = 7000, kLargestMessage = 6000, kMicrosecond = 1000, kMillisecond = 1000000, kSecond = 1000000000 };

struct Voice {
  char name[32];
  long lines;
};

// The start of a TCP message. The rest is one letter, repeated.
struct Header {
  long client;
  long number;
  long size;
};

struct Message {
  struct Header header;
  char filling[kLargestMessage];
};

void say(struct Voice* voice, const char* format, ...) __attribute__((format(printf, 2, 3)));
void require(bool condition, const char* what);
long now(void);
void sleep_until(long due);
long random_between(long least, long most);
struct sockaddr_in address_of(const char* host);
void send_message(int socket, struct Header header);
struct Header receive_message(int socket);

void probe(const char* next);
void server(void);
void client(long index, long servers);
void burst(const char* peer, long datagrams);
void sink(void);
void hoard(long megabytes);
