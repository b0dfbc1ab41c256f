#include "store/forgetful_card.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "core/base/require.h"

namespace emberline {
namespace {

// These avoid the calls that a FaultyDisk stands in for.
std::string cached(int descriptor) {
    std::string bytes(static_cast<std::size_t>(lseek(descriptor, 0, SEEK_END)), '\0');
    const iovec whole{bytes.data(), bytes.size()};
    require(preadv(descriptor, &whole, 1, 0) == std::ssize(bytes), "a scratch file can be read");
    return bytes;
}

void put_in_cache(int descriptor, std::string bytes) {
    const iovec whole{bytes.data(), bytes.size()};
    require(syscall(SYS_ftruncate, descriptor, bytes.size()) == 0 &&
                pwritev(descriptor, &whole, 1, 0) == std::ssize(bytes),
            "a scratch file can be written");
}

std::string as_if_synced(const auto& content) {
    const std::string newest = cached(content.descriptor);
    std::string bytes = content.saved;
    bytes.resize(newest.size());
    for (const auto& [offset, size] : content.unwritten) {
        if (offset < newest.size()) {
            newest.copy(&bytes[offset], size, offset);
        }
    }
    return bytes;
}

}  // namespace

ForgetfulCard::~ForgetfulCard() {
    for (const auto& [inode, content] : files_) {
        close(content.descriptor);
    }
}

ForgetfulCard::Content* ForgetfulCard::content_of(int descriptor) {
    struct stat facts {};
    if (fstat(descriptor, &facts) != 0 || !S_ISREG(facts.st_mode)) {
        return nullptr;
    }
    Content& content = files_[facts.st_ino];
    if (content.descriptor < 0) {
        const std::string path = "/proc/self/fd/" + std::to_string(descriptor);
        content.descriptor = openat(AT_FDCWD, path.c_str(), O_RDWR | O_CLOEXEC);
        content.saved = cached(content.descriptor);
    }
    return &content;
}

void ForgetfulCard::before_write(int descriptor, std::size_t offset, std::size_t size) {
    if (Content* const content = content_of(descriptor)) {
        content->unwritten.emplace_back(offset, size);
    }
}

void ForgetfulCard::before_truncation(int descriptor, std::size_t size) {
    before_write(descriptor, size, std::string::npos);
}

void ForgetfulCard::sync(int descriptor, bool works) {
    if (Content* const content = content_of(descriptor)) {
        if (works) {
            content->saved = as_if_synced(*content);
        }
        content->unwritten.clear();
    }
}

void ForgetfulCard::drop_from_cache(int descriptor) {
    if (const Content* const content = content_of(descriptor)) {
        put_in_cache(content->descriptor, as_if_synced(*content));
    }
}

void ForgetfulCard::cut_power() {
    for (auto& [inode, content] : files_) {
        content.unwritten.clear();
        put_in_cache(content.descriptor, content.saved);
    }
}

}  // namespace emberline
