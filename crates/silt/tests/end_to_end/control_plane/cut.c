// Preloaded into a node, it refuses new connections to the port in the file that CUT_PORT_FILE names.

#include <errno.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    const char *path = getenv("CUT_PORT_FILE");
    FILE *file = path && address->sa_family == AF_INET ? fopen(path, "re") : NULL;
    if (file) {
        int port = 0;
        int is_cut = fscanf(file, "%d", &port) == 1
            && ntohs(((const struct sockaddr_in *)address)->sin_port) == port;
        fclose(file);
        if (is_cut) {
            errno = EHOSTUNREACH;
            return -1;
        }
    }
    return syscall(SYS_connect, socket, address, length);
}
