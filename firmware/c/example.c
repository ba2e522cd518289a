/* A leaf in C, on a computer. It behaves as the firmware in ../qemu does.
 *
 * Run it as `example /dev/ttyUSB0` in a folder that has credentials.bin, and store.bin padded with 0xff. */
#define _DEFAULT_SOURCE
#include <fcntl.h>
#include <inttypes.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "embermesh_leaf.h"

enum { MESSAGES = 12, MESSAGES_APART_US = 100000, LIFETIME_S = 86400 };

static uint64_t now_us(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (uint64_t)now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static bool read_flash(void *file, uint32_t offset, uint8_t *data, size_t len) {
    return pread(*(int *)file, data, len, offset) == (ssize_t)len;
}

static bool write_flash(void *file, uint32_t offset, const uint8_t *data, size_t len) {
    return pwrite(*(int *)file, data, len, offset) == (ssize_t)len;
}

static bool erase_flash(void *file, uint32_t offset) {
    uint8_t page[4096];
    return write_flash(file, offset, memset(page, 0xff, sizeof page), sizeof page);
}

static void write_modem(void *modem, uint8_t byte) { fputc(byte, modem); }

static void print_id(const char *what, embermesh_id id) {
    static const char *kinds[] = {"task", "alert", "reading"};
    printf("%s %" PRIu32 "-%" PRIu32 "-%s-%012" PRIx64 "-%" PRIu64, what, id.source, id.destination,
           kinds[id.kind], id.epoch, id.seq);
}

static void send_message(embermesh_leaf *leaf, int number) {
    char body[40];
    embermesh_id id;
    size_t len = snprintf(body, sizeof body, "%d at %" PRIu64, number, now_us());
    if ((number + 1 == MESSAGES ? embermesh_send_alert : embermesh_send_reading)(
            leaf, now_us(), EMBERMESH_NEAREST_POST, LIFETIME_S, (uint8_t *)body, len, &id) == EMBERMESH_OK) {
        print_id("accepted", id);
        printf(" %s\n", body);
    } else {
        puts("refused");
    }
}

static void handle(embermesh_leaf *leaf, const embermesh_event *event) {
    static const char *names[] = {"task", "interrupted", "skipped", "delivered", "expired", "overdue", "in_doubt"};
    print_id(names[event->what], event->id);
    if (event->what == EMBERMESH_TASK) {
        char result[20];
        printf(" %.*s\n", (int)event->body_bytes, event->body);
        snprintf(result, sizeof result, "%zu bytes", event->body_bytes);
        if (embermesh_finish(leaf, now_us(), true, result) != EMBERMESH_OK) abort();
    } else {
        printf(" %" PRIu64 "\n", event->count);
    }
}

int main(int count, char **arguments) {
    uint8_t image[4096], received[256];
    int store = open("store.bin", O_RDWR), sent = 0;
    FILE *modem = count == 2 ? fdopen(open(arguments[1], O_RDWR | O_NOCTTY), "w") : NULL;
    ssize_t image_bytes = read(open("credentials.bin", O_RDONLY), image, sizeof image);
    embermesh_config config = {
        .image = image, .image_bytes = image_bytes, .period_s = 2,
        .rate_bps = 50000, .mtu = 240, .overhead_us = 2000, .jitter_us = 50000, .duty_cycle_ppm = 1000000,
        .flash = {&store, lseek(store, 0, SEEK_END), read_flash, write_flash, erase_flash},
    };
    embermesh_leaf *leaf;
    if (!modem || store < 0 || image_bytes < 0 || getentropy(config.seed, sizeof config.seed) != 0 ||
        embermesh_open(&leaf, &config, now_us()) != EMBERMESH_OK) {
        puts("failed to start");
        return 1;
    }
    setvbuf(stdout, NULL, _IOLBF, 0);

    for (uint64_t send_at = 0; !embermesh_is_broken(leaf);) {
        embermesh_event event;
        if (sent < MESSAGES && send_at <= now_us()) {
            send_message(leaf, sent++);
            send_at = now_us() + MESSAGES_APART_US;
        }
        while (embermesh_poll_event(leaf, now_us(), &event)) handle(leaf, &event);
        while (embermesh_kiss_transmit(leaf, now_us(), write_modem, modem)) fflush(modem);

        uint64_t now = now_us(), until = embermesh_poll_deadline_us(leaf);
        if (until > now + MESSAGES_APART_US) until = now + MESSAGES_APART_US;
        struct pollfd line = {fileno(modem), POLLIN, 0};
        if (poll(&line, 1, until > now ? (until - now) / 1000 + 1 : 0) > 0) {
            ssize_t len = read(line.fd, received, sizeof received);
            if (len <= 0) break;
            for (ssize_t index = 0; index < len; index++) embermesh_kiss_receive(leaf, now_us(), received[index]);
        }
    }
    embermesh_close(leaf);
    return 1;
}
