/* Preloaded into Valkey to set TCP_NODELAY on every socket. A replica's connection to its primary
 * lacks it, which delays the acknowledgments that WAIT needs. Accepted sockets inherit the option. */

#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

int socket(int domain, int type, int protocol) {
    const int enabled = 1;
    int descriptor = syscall(SYS_socket, domain, type, protocol);
    if (descriptor >= 0 && (domain == AF_INET || domain == AF_INET6)) {
        setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    }
    return descriptor;
}
