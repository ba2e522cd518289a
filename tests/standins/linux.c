/* Preloaded into a node, this turns Linux's calls for SPI and GPIO into messages to a stand-in.
 *
 * A "device" is a Unix socket. Each message has a letter, and each but an edge gets one answer. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/gpio.h>
#include <linux/spi/spidev.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdio.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

static int dial(const struct sockaddr_un *address) {
    int line = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0);
    if (connect(line, (const struct sockaddr *)address, sizeof *address) == 0) return line;
    int cause = errno;
    close(line);
    errno = cause;
    return -1;
}

/* An answer begins with an errno. */
static int ask(int line, char letter, const void *data, size_t size, void *answer, size_t answer_size) {
    unsigned char message[512] = {letter};
    memcpy(message + 1, data, size);
    if (send(line, message, 1 + size, MSG_NOSIGNAL) < 0 || recv(line, message, sizeof message, 0) < 1) message[0] = EIO;
    memcpy(answer, message + 1, answer_size);
    errno = message[0];
    return errno ? -1 : 0;
}

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    if (!strstr(path, "/sx1262-")) return openat(AT_FDCWD, path, flags, mode);
    struct sockaddr_un address = {AF_UNIX};
    snprintf(address.sun_path, sizeof address.sun_path, "%s", path);
    return dial(&address);
}

int ioctl(int file, unsigned long request, ...) {
    va_list rest;
    va_start(rest, request);
    void *argument = va_arg(rest, void *);
    va_end(rest);
    struct spi_ioc_transfer *transfer = argument;
    struct gpio_v2_line_values *values = argument;
    struct gpio_v2_line_request *wish = argument;
    switch ((uint32_t)request) {
    case SPI_IOC_WR_MODE:
        return ask(file, 'M', argument, 1, argument, 0);
    case SPI_IOC_WR_BITS_PER_WORD:
        return ask(file, 'B', argument, 1, argument, 0);
    case SPI_IOC_WR_MAX_SPEED_HZ:
        return ask(file, 'H', argument, 4, argument, 0);
    case SPI_IOC_MESSAGE(1): {
        void *in = (void *)(uintptr_t)transfer->rx_buf, *out = (void *)(uintptr_t)transfer->tx_buf;
        return ask(file, 'T', out, transfer->len, in, transfer->len) ? -1 : (int)transfer->len;
    }
    case GPIO_V2_GET_LINE_IOCTL: {
        struct sockaddr_un address = {0};
        uint64_t line[] = {wish->offsets[0], wish->config.flags, wish->num_lines};
        if (getpeername(file, (struct sockaddr *)&address, &(socklen_t){sizeof address})) return -1;
        if ((wish->fd = dial(&address)) < 0) return -1;
        if (ask(wish->fd, 'L', line, sizeof line, line, 0) == 0) return 0;
        int cause = errno;
        close(wish->fd);
        errno = cause;
        return -1;
    }
    case GPIO_V2_LINE_GET_VALUES_IOCTL:
        return ask(file, 'G', values, 0, &values->bits, sizeof values->bits);
    case GPIO_V2_LINE_SET_VALUES_IOCTL:
        return ask(file, 'S', values, sizeof *values, values, 0);
    }
    return ((int (*)(int, unsigned long, ...))dlsym(RTLD_NEXT, "ioctl"))(file, request, argument);
}
