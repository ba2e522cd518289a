/* A leaf for firmware in C. docs/leaf.md is the manual, and example.c shows the loop.
 *
 * Link libembermesh_leaf_c.a, which needs malloc, free and abort. Call a leaf from one thread, and from no interrupt.
 * Each `now_us` is from one clock that never goes back while the leaf is open. */
#ifndef EMBERMESH_LEAF_H
#define EMBERMESH_LEAF_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define EMBERMESH_MAX_BODY_BYTES 512
#define EMBERMESH_HEAP_BYTES 65536 /* What a leaf needs in a fleet of up to twelve posts. */
#define EMBERMESH_NEAREST_POST 0

typedef struct embermesh_leaf embermesh_leaf;

typedef int32_t embermesh_status;
enum {
    EMBERMESH_OK,
    EMBERMESH_FULL,
    EMBERMESH_RATE_LIMITED,
    EMBERMESH_TOO_LARGE,
    EMBERMESH_BAD_LIFETIME,
    EMBERMESH_NO_SUCH_POST,
    EMBERMESH_NOT_RUNNING,
    EMBERMESH_FLASH_FAILED, /* Close the leaf, and open it again. */
    EMBERMESH_BAD_IMAGE,
    EMBERMESH_BAD_CONFIG,
    EMBERMESH_FLASH_TOO_SMALL
};

/* Offsets count from the start of the store, and each function returns whether it succeeded.
 * A write is of whole words of 16 bytes, each once between erases. An erase is of one page of 4,096 bytes. */
typedef struct {
    void *context;
    size_t bytes;
    bool (*read)(void *context, uint32_t offset, uint8_t *data, size_t len);
    bool (*write)(void *context, uint32_t offset, const uint8_t *data, size_t len);
    bool (*erase)(void *context, uint32_t offset);
} embermesh_flash;

typedef struct {
    const uint8_t *image; /* credentials.bin, and anything after it */
    size_t image_bytes;
    uint8_t seed[32]; /* Secret, and new at every start. */
    uint32_t rate_bps, mtu, overhead_us, jitter_us;
    uint32_t duty_cycle_ppm; /* 1,000,000 is no limit. */
    uint32_t period_s;
    embermesh_flash flash;
} embermesh_config;

/* Messages in a row differ only in `seq`. */
typedef struct {
    uint64_t epoch, seq;
    uint32_t source, destination;
    uint32_t kind; /* 0 for a task, 1 for an alert, 2 for a reading */
} embermesh_id;

enum {
    EMBERMESH_TASK,        /* Run it, and finish it. */
    EMBERMESH_INTERRUPTED, /* A reset came as it ran. Finish it or disclaim it now, or it will be in doubt. */
    EMBERMESH_SKIPPED,
    EMBERMESH_DELIVERED,
    EMBERMESH_EXPIRED,
    EMBERMESH_OVERDUE,
    EMBERMESH_IN_DOUBT
};

typedef struct {
    embermesh_id id; /* The first of `count` in a row. */
    uint64_t count;
    uint32_t what;
    const uint8_t *body; /* A task's. It lasts until the next event is asked for. */
    size_t body_bytes;
} embermesh_event;

embermesh_status embermesh_open(embermesh_leaf **leaf, const embermesh_config *config, uint64_t now_us);
void embermesh_close(embermesh_leaf *leaf);

/* The message is in flash when these return EMBERMESH_OK. `id` may be NULL. */
embermesh_status embermesh_send_reading(embermesh_leaf *leaf, uint64_t now_us, uint32_t post, uint32_t lifetime_s,
                                        const uint8_t *body, size_t len, embermesh_id *id);
embermesh_status embermesh_send_alert(embermesh_leaf *leaf, uint64_t now_us, uint32_t post, uint32_t lifetime_s,
                                      const uint8_t *body, size_t len, embermesh_id *id);

/* These concern the task of the last EMBERMESH_TASK or EMBERMESH_INTERRUPTED. With no `result`, none is sent. */
embermesh_status embermesh_finish(embermesh_leaf *leaf, uint64_t now_us, bool succeeded, const char *result);
embermesh_status embermesh_disclaim(embermesh_leaf *leaf, uint64_t now_us);

/* It may change the datagram's bytes. */
void embermesh_handle_datagram(embermesh_leaf *leaf, uint64_t now_us, uint8_t *datagram, size_t len);
bool embermesh_poll_event(embermesh_leaf *leaf, uint64_t now_us, embermesh_event *event);
/* Writes a datagram of up to `mtu` bytes, and returns its length, or 0 if there is none to send. */
size_t embermesh_poll_transmit(embermesh_leaf *leaf, uint64_t now_us, uint8_t *datagram);
uint64_t embermesh_poll_deadline_us(const embermesh_leaf *leaf);
bool embermesh_is_listening(const embermesh_leaf *leaf);
bool embermesh_is_broken(const embermesh_leaf *leaf);

/* For a KISS modem, in place of embermesh_handle_datagram and embermesh_poll_transmit. */
void embermesh_kiss_receive(embermesh_leaf *leaf, uint64_t now_us, uint8_t byte);
bool embermesh_kiss_transmit(embermesh_leaf *leaf, uint64_t now_us, void (*write)(void *context, uint8_t byte), void *context);

/* The same for a radio chip that the firmware drives itself. A frame is one byte longer than its datagram. */
void embermesh_lora_receive(embermesh_leaf *leaf, uint64_t now_us, uint8_t *frame, size_t len);
size_t embermesh_lora_transmit(embermesh_leaf *leaf, uint64_t now_us, uint8_t *frame);

#ifdef __cplusplus
}
#endif

#endif
