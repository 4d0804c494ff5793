// The bare round trip between machines, to tell a slow network from a slow Hopmail. Run one on each machine:
//   round-trip PORT PEER...
// It echoes on that port, and sends 100 TCP pings a second to the peers in turn. Each second it prints the time, the
// TCP segments that its machine received and sent, and every round trip in microseconds.
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static long micros(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void in_thread(void *(*work)(void *), long socket) {
    pthread_t thread;
    pthread_create(&thread, NULL, work, (void *)socket);
    pthread_detach(thread);
}

static int undelayed(int socket) {
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    return socket;
}

static void *echo(void *socket) {
    long sent;
    while (recv((long)socket, &sent, sizeof sent, MSG_WAITALL) == sizeof sent) {
        send((long)socket, &sent, sizeof sent, 0);
    }
    return NULL;
}

static void *accept_all(void *listener) {
    for (;;) {
        in_thread(echo, undelayed(accept((long)listener, NULL, NULL)));
    }
}

static void *time_answers(void *socket) {
    long sent;
    while (recv((long)socket, &sent, sizeof sent, MSG_WAITALL) == sizeof sent) {
        printf(" %ld", micros() - sent);
    }
    return NULL;
}

static int dial(const char *peer, const char *port) {
    struct addrinfo *found;
    if (getaddrinfo(peer, port, &(struct addrinfo){.ai_family = AF_INET}, &found) != 0) {
        fprintf(stderr, "%s is unknown\n", peer);
        exit(2);
    }
    for (;; sleep(1)) {
        int link = undelayed(socket(AF_INET, SOCK_STREAM, 0));
        if (connect(link, found->ai_addr, found->ai_addrlen) == 0) {
            in_thread(time_answers, link);
            return link;
        }
        close(link);
    }
}

static void begin_line(void) {
    char line[1024];
    long in = 0, out = 0;
    FILE *counters = fopen("/proc/net/snmp", "r");
    while (fgets(line, sizeof line, counters)) {
        sscanf(line, "Tcp: %*d %*d %*d %*d %*d %*d %*d %*d %*d %ld %ld", &in, &out);
    }
    fclose(counters);
    printf("\n%ld %ld %ld", time(NULL), in, out);
    fflush(stdout);
}

int main(int count, char **words) {
    signal(SIGPIPE, SIG_IGN);
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    struct sockaddr_in any = {.sin_family = AF_INET, .sin_port = htons(count > 2 ? atoi(words[1]) : 0)};
    if (count < 3 || bind(listener, (struct sockaddr *)&any, sizeof any) != 0 || listen(listener, 512) != 0) {
        fprintf(stderr, "usage: round-trip FREE_PORT PEER...\n");
        return 2;
    }
    in_thread(accept_all, listener);
    int peers = count - 2, links[peers];
    for (int i = 0; i < peers; i++) {
        links[i] = dial(words[i + 2], words[1]);
    }
    for (long ping = 0, second = 0;; ping++, usleep(10000)) {
        if (second != time(NULL)) {
            second = time(NULL);
            begin_line();
        }
        send(links[ping % peers], &(long){micros()}, sizeof(long), MSG_DONTWAIT);
    }
}
