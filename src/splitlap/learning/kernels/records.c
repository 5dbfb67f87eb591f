// Reads all the TLS records that have arrived. OpenSSL gives one a call, of 16 KiB at most.

#include <stddef.h>

typedef int Read(void *connection, void *into, size_t most, size_t *size);  // SSL_read_ex

// Returns how many bytes it has filled. It stops at the first failure, which is usually that the
// next record has yet to arrive.
size_t read_records(Read *read, void *connection, char *into, size_t most) {
    size_t filled = 0, size;
    while (filled < most && read(connection, into + filled, most - filled, &size)) filled += size;
    return filled;
}
